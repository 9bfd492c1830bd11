package stream

import "time"

// getPacketInterval returns the least time between two responses of a session that has running operations.
func (s *Server) getPacketInterval() time.Duration {
	if backend := s.store.Load(); backend != nil && backend.Cells != nil {
		return max(responseInterval, backend.Cells.GetPacketInterval())
	}
	return responseInterval
}
