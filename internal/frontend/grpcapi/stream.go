package grpcapi

import (
	"context"
	"net"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
)

// This file passes authenticated calls and connections to package stream.

// Stream serves a session over gRPC.
func (s *storeService) Stream(call cutlinev1.Store_StreamServer) error {
	if failure := RefuseTokenHeaders(call.Context()); failure != nil {
		return failure
	}
	backend, err := s.server.getBackend()
	if err != nil {
		return err
	}
	return backend.streams.ServeCall(call, s.server.getCaller(call.Context()), getRestoreAttempt(call.Context()))
}

// serveFrames serves a session over frames, and returns once connection is closed.
func (s *Server) serveFrames(connection net.Conn) {
	// A client learns of a failure to write or close from the end of the connection.
	defer func() { _ = connection.Close() }()
	if !s.registerDirectConnection() {
		return
	}
	defer s.directConnections.Done()
	ctx, cancel := context.WithCancel(s.closing)
	defer cancel()
	caller, err := s.openCaller(ctx, connection)
	if err != nil {
		return
	}
	if err := s.startFrameSession(connection, caller, cancel); err != nil {
		_, _ = connection.Write(frames.EncodeError(err))
		socket.DiscardInput(socket.GetSocket(connection))
		return
	}
	<-ctx.Done()
}

// startFrameSession moves connection to a loop, which calls done when it has ended.
func (s *Server) startFrameSession(connection net.Conn, caller *access.Caller, done func()) error {
	backend, err := s.getBackend()
	if err != nil {
		return err
	}
	taken, err := socket.Take(connection)
	if err != nil {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "accept the connection: %v", err)
	}
	backend.streams.ServeFrames(taken, caller, done)
	return nil
}

// GetShedCount is stream.Server.GetShedCount. It requires SetStore.
func (s *Server) GetShedCount() uint64 { return s.store.Load().streams.GetShedCount() }
