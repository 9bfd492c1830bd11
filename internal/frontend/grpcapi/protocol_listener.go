package grpcapi

import (
	"context"
	"io"
	"net"
	"strings"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
)

// http2PrefaceStart begins every HTTP/2 connection, and no method of HTTP/1.
const http2PrefaceStart = "PRI"

// queueListener accepts the connections of addConnection.
type queueListener struct {
	address     net.Addr
	connections chan net.Conn
	// closeSource stops the source of the connections.
	closeSource func() error
	// open ends when the listener is closed.
	open   context.Context
	cancel context.CancelFunc
}

func newQueueListener(address net.Addr, closeSource func() error) *queueListener {
	open, cancel := context.WithCancel(context.Background())
	return &queueListener{
		address: address, connections: make(chan net.Conn), closeSource: closeSource, open: open, cancel: cancel,
	}
}

// addConnection waits for Accept. It closes connection if l is closed.
func (l *queueListener) addConnection(connection net.Conn) {
	select {
	case l.connections <- connection:
	case <-l.open.Done():
		_ = connection.Close() // No request was read from it.
	}
}

func (l *queueListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *queueListener) Close() error {
	l.cancel()
	return l.closeSource()
}

func (l *queueListener) Addr() net.Addr { return l.address }

// clientConn carries the requests of the client of accepted, which identifies the caller. Conn is accepted itself, or
// the pipe of the HTTP gateway.
type clientConn struct {
	net.Conn
	accepted net.Conn
	// unread precedes the input of Conn.
	unread []byte
}

func (c *clientConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

func (c *clientConn) RemoteAddr() net.Addr { return c.accepted.RemoteAddr() }

// detectProtocol reports whether accepted starts like a method of HTTP/1. gRPC rejects any other invalid input.
func detectProtocol(stopping context.Context, accepted net.Conn) (_ *clientConn, isHTTP1 bool, _ error) {
	connection := &clientConn{Conn: accepted, accepted: accepted}
	if secured, isTLS := accepted.(*socket.TLSConn); isTLS && secured.GetState().NegotiatedProtocol == "h2" {
		return connection, false, nil
	}
	waiting, cancel := context.WithTimeout(stopping, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(waiting, func() { _ = accepted.SetReadDeadline(time.Now()) })()
	connection.unread = make([]byte, len(http2PrefaceStart))
	_, err := io.ReadFull(accepted, connection.unread)
	start := string(connection.unread)
	return connection, start != http2PrefaceStart && strings.Trim(start, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") == "", err
}

// routeConnections passes each connection of listener to grpcListener or to the HTTP gateway, until listener is
// closed.
func (s *Server) routeConnections(listener net.Listener, grpcListener *queueListener) {
	gateway := s.startHTTPGateway(grpcListener)
	for {
		accepted, err := listener.Accept()
		if err != nil {
			grpcListener.cancel()
			return
		}
		go func() {
			switch connection, isHTTP1, err := detectProtocol(s.stopping, accepted); {
			case err != nil:
				_ = accepted.Close() // No request was read from it.
			case isHTTP1:
				gateway.serveConnection(connection)
			default:
				grpcListener.addConnection(connection)
			}
		}()
	}
}
