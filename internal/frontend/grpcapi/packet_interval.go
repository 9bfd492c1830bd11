package grpcapi

import "time"

// getPacketInterval returns the least time between two responses of a session that has running operations.
func (s *Server) getPacketInterval() time.Duration {
	if backend := s.store.Load(); backend != nil && backend.cells != nil {
		return max(responseInterval, backend.cells.GetPacketInterval())
	}
	return responseInterval
}
