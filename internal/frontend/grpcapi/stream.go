package grpcapi

import (
	"context"
	"net"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Stream serves a session over gRPC.
func (s *storeService) Stream(call cutlinev1.Store_StreamServer) error {
	return s.server.ServeCall(call, s.server.getCaller(call.Context()))
}

// serveFrames serves a session over frames, and closes connection.
func (s *Server) serveFrames(connection net.Conn) {
	// A client learns of a failure to write or close from the end of the connection.
	defer func() { _ = connection.Close() }()
	if !s.registerFrameConnection() {
		return
	}
	defer s.frameConnections.Done()
	ctx, cancel := context.WithCancel(s.closing)
	defer cancel()
	if caller, err := s.openCaller(ctx, connection); err == nil {
		s.ServeFrames(connection, caller)
	}
}
