package stream

import (
	"testing"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// slowStream is a connection whose output stays unsent until the test lowers unsentBytes.
type slowStream struct {
	socket.Stream
	handler     socket.Handler
	unsentBytes int
	isClosed    bool
}

func (s *slowStream) Attach(_ executor.Loop, handler socket.Handler) error {
	s.handler = handler
	return nil
}

func (s *slowStream) Write(data []byte) error {
	s.unsentBytes += len(data)
	return nil
}

func (s *slowStream) GetUnsentBytes() int { return s.unsentBytes }
func (s *slowStream) SetReading(bool)     {}
func (s *slowStream) Close()              { s.isClosed = true }

func TestConnectionLingersWhileClientReceivesOutput(t *testing.T) {
	f, connection := newFixture(t), new(slowStream)
	f.server.ServeFrames(connection, nil, func() {})
	f.runTurn(0)
	connection.unsentBytes = 0
	connection.handler.HandleInput([]byte("malformed"))
	f.runTurn(0)
	for range 2 * maxLingerStall / lingerTimeout {
		connection.unsentBytes--
		f.runTurn(lingerTimeout)
	}
	if connection.isClosed || connection.unsentBytes <= 0 {
		t.Fatalf("isClosed is %t with %d unsent bytes of the error frame", connection.isClosed, connection.unsentBytes)
	}
	for range maxLingerStall / lingerTimeout {
		f.runTurn(lingerTimeout)
	}
	if !connection.isClosed {
		t.Fatalf("the connection is open although the client has received nothing for %v", maxLingerStall)
	}
}
