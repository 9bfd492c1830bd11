package flow

import "time"

const (
	// A peer may be silent for roundTripFactor times its slowest recent round trip.
	roundTripFactor = 4
	// MaxSilenceTimeout bounds the result of SilenceTimeout.GetTimeout.
	MaxSilenceTimeout = time.Second
	// peakDecayTime is the time in which a round trip of the longest counted duration is forgotten.
	peakDecayTime = 2 * time.Second
)

// SilenceTimeout adapts the silence after which one peer counts as down. With a fixed timeout, a peer
// that is merely slow would be declared down, and the elections and retries would slow it further.
// The zero value is ready for use. It is not safe for concurrent use.
type SilenceTimeout struct {
	// peak was the timeout at peakAt, and falls linearly from then on.
	peak, peakAt time.Duration
}

// RecordRoundTrip adds a measurement that ended at now.
func (s *SilenceTimeout) RecordRoundTrip(roundTrip, now time.Duration) {
	s.peak = s.GetTimeout(min(roundTripFactor*roundTrip, MaxSilenceTimeout), now)
	s.peakAt = now
}

// GetTimeout returns the timeout at now, which is at least minimum.
func (s *SilenceTimeout) GetTimeout(minimum, now time.Duration) time.Duration {
	decay := (now - s.peakAt) / (peakDecayTime / MaxSilenceTimeout)
	return max(minimum, s.peak-decay)
}
