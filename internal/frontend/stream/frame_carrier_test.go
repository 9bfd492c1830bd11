package stream

import (
	"errors"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/network/frames"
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

func TestInputOfWaitingConnectionsIsBounded(t *testing.T) {
	const readBytes = 4 * inputUnitBytes
	frame := append(frames.StartMessage(nil), make([]byte, cutlinev1.MaxBatchBytes)...)
	frames.FinishMessage(frame)
	input := slices.Concat([]byte(frames.Preface), frame[:readBytes])
	f := newFixture(t)
	var carriers []*frameCarrier
	for isEnded := false; !isEnded; {
		connection := new(slowStream)
		f.server.ServeFrames(connection, nil, func() {})
		f.runTurn(0)
		added := connection.handler.(*frameCarrier)
		added.HandleInput(input)
		carriers = append(carriers, added)
		if isEnded = errors.Is(added.session.endError, errInputExceedsShare); len(carriers)*readBytes > 2*flow.MaxClientBytes {
			t.Fatalf("%d connections hold %d bytes each", len(carriers), readBytes)
		}
	}
	if len(carriers)*readBytes < flow.MaxClientBytes {
		t.Errorf("connection %d was ended although it could wait", len(carriers))
	}
	for _, opened := range carriers {
		opened.closeConnection()
	}
	f.runTurn(heartbeatInterval)
	if heldBytes := f.server.config.Memory.FrameInput.GetHeldBytes() + f.server.config.Memory.ExcessInput.GetHeldBytes(); heldBytes != 0 {
		t.Errorf("the budgets hold %d bytes without a connection", heldBytes)
	}
}

func TestStalledFrameLosesReservationOnlyWhileAnotherWaits(t *testing.T) {
	frame := append(frames.StartMessage(nil), make([]byte, cutlinev1.MaxBatchBytes)...)
	frames.FinishMessage(frame)
	f := newFixture(t)
	startUpload := func() *frameCarrier {
		connection := new(slowStream)
		f.server.ServeFrames(connection, nil, func() {})
		f.runTurn(0)
		connection.handler.HandleInput(slices.Concat([]byte(frames.Preface), frame[:inputUnitBytes]))
		return connection.handler.(*frameCarrier)
	}
	slow, stalled := startUpload(), startUpload()
	receivedBytes := inputUnitBytes
	runSlowUpload := func() {
		for range 2 * maxInputStall / inputStallCheckInterval {
			receivedBytes++
			slow.HandleInput(frame[:receivedBytes])
			f.runTurn(inputStallCheckInterval)
		}
	}
	runSlowUpload()
	if stalled.isClosed {
		t.Fatal("the stalled connection is closed although no frame waits")
	}
	waiting := startUpload()
	for waiting.input.awaitedBytes == 0 {
		waiting = startUpload()
	}
	runSlowUpload()
	if !stalled.isClosed || slow.isClosed || waiting.isClosed || waiting.input.frameBytes != len(frame) {
		t.Fatalf("isClosed is %t for stalled, %t for slow and %t for waiting, which has reserved %d bytes",
			stalled.isClosed, slow.isClosed, waiting.isClosed, waiting.input.frameBytes)
	}
}
