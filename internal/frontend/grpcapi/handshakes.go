package grpcapi

import (
	"context"
	"net"
	"time"
)

// handshakeTimeout bounds the HTTP/2 handshake of a connection.
const handshakeTimeout = 20 * time.Second

// handshakeListener closes its open connections once closing ends. A stopping gRPC server waits for every
// connection that is still in its handshake, but closes only the others.
type handshakeListener struct {
	net.Listener
	closing context.Context
}

func (l handshakeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	cancelClose := context.AfterFunc(l.closing, func() { _ = connection.Close() }) // It may be closed already.
	return cancelingConn{connection, func() { cancelClose() }}, nil
}
