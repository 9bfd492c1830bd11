package stream

const (
	// Beyond maxNodeUnsentBytes in all sessions together, those that have unsent results get refusals instead
	// of further rows. The limit of each session alone would let many slow clients exhaust the memory.
	maxNodeUnsentBytes = 8 * MaxUnsentBytes
	// Sessions count in steps of accountStepBytes, so that ordinary ones share no counter.
	accountStepBytes = 1 << 20
)

// GetUnsentBytes returns the size of the results that wait for their clients, rounded down for each session.
func (s *Server) GetUnsentBytes() int64 { return s.unsentBytes.Load() }

// accountUnsentBytes requires the mutex.
func (s *session) accountUnsentBytes(unsentBytes int) {
	roundedBytes := unsentBytes &^ (accountStepBytes - 1)
	if roundedBytes != s.accountedBytes {
		s.server.unsentBytes.Add(int64(roundedBytes - s.accountedBytes))
		s.accountedBytes = roundedBytes
	}
}
