package transport

import (
	"context"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// certificateWatcher runs on a goroutine until ctx ends with the connection. An error ends the connection.
type certificateWatcher func(ctx context.Context, secured *socket.TLSConn) error

// securedStream is a TLS stream that ends once the peer's certificate no longer permits it.
type securedStream struct {
	*socket.Conn
	socket.Handler
	connector *TCP
	secured   *socket.TLSConn
	// source is the node that the dialer claims to be.
	source           directory.NodeID
	isSourceVerified bool
	watch            certificateWatcher
	stopWatching     context.CancelFunc
}

// Attach implements socket.Stream. It is called once, before any other method.
func (s *securedStream) Attach(loop executor.Loop, handler socket.Handler) error {
	ctx, cancel := context.WithCancel(s.connector.ctx)
	s.stopWatching = cancel
	s.Handler = handler
	s.isSourceVerified = s.source == s.connector.local.ID
	s.connector.startGoroutine(func() {
		err := s.watch(ctx, s.secured)
		loop.Post(func() {
			if err != nil && ctx.Err() == nil {
				handler.HandleEnd(err)
			}
		})
	})
	return s.Conn.Attach(loop, s)
}

// verifySource repeats the check of a source that was unknown at the handshake. It guards both
// directions: a node could otherwise claim a future ID, and later send or receive that node's messages.
func (s *securedStream) verifySource() error {
	if s.isSourceVerified {
		return nil
	}
	isFinal, err := s.connector.checkSource(s.secured, s.source)
	s.isSourceVerified = isFinal && err == nil
	return err
}

// HandleInput implements socket.Handler.
func (s *securedStream) HandleInput(data []byte) int {
	if err := s.verifySource(); err != nil {
		s.HandleEnd(err)
		return len(data)
	}
	return s.Handler.HandleInput(data)
}

// Write implements socket.Stream.
func (s *securedStream) Write(data []byte) error {
	if err := s.verifySource(); err != nil {
		return err
	}
	return s.Conn.Write(data)
}

// Close implements socket.Stream.
func (s *securedStream) Close() {
	s.stopWatching()
	s.Conn.Close()
}
