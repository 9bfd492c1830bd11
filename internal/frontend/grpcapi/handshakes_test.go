package grpcapi

import (
	"io"
	"net"
	"testing"
	"time"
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
