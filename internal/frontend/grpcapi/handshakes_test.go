package grpcapi

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"
	"weak"
)

func TestStopClosesConnectionInHandshake(t *testing.T) {
	f := startServer(t, &fakeBackend{})
	connection, err := net.Dial("tcp", f.address)
	checkSuccess(t, err)
	defer func() { _ = connection.Close() }()
	_, err = io.WriteString(connection, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	checkSuccess(t, err)
	// The SETTINGS frame of the server shows that the handshake has begun.
	_, err = connection.Read(make([]byte, 1))
	checkSuccess(t, err)
	startTime := time.Now()
	f.Stop(0)
	if duration := time.Since(startTime); duration > handshakeTimeout/2 {
		t.Errorf("Stop took %v, so it waited for the handshake", duration)
	}
}

type trackedConn struct{ net.Conn }

// pipeListener keeps only a weak pointer to the connection that it has accepted last.
type pipeListener struct {
	net.Listener
	accepted weak.Pointer[trackedConn]
}

func (l *pipeListener) Accept() (net.Conn, error) {
	pipe, _ := net.Pipe()
	connection := &trackedConn{pipe}
	l.accepted = weak.Make(connection)
	return connection, nil
}

func TestClosedConnectionIsReleased(t *testing.T) {
	listener := new(pipeListener)
	connection, err := handshakeListener{listener, t.Context()}.Accept()
	checkSuccess(t, err)
	checkSuccess(t, connection.Close())
	runtime.GC()
	if listener.accepted.Value() != nil {
		t.Error("the closed connection is still reachable")
	}
}
