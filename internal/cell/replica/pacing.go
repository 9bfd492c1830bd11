package replica

import "time"

// pacingWindow is the time over which the rate of attempts is measured.
const pacingWindow = 10 * time.Millisecond

// Pacing makes a busy event loop take attempts in larger batches. Each batch costs
// wake-ups, peer messages, an fsync and a Raft entry or read round per cell, however
// few attempts it has (journal/pacing.md).
type Pacing struct {
	// Interval separates the batches of a loop whose rate is at least MinRate
	// attempts per second. A slower loop takes each attempt at once.
	Interval time.Duration
	MinRate  int
}

// pacer measures the rate of one inbox.
type pacer struct {
	pacing       Pacing
	windowStart  time.Duration
	attemptCount int
	isBusy       bool
	// getMinInterval, if set, raises the interval of pacing to its result.
	getMinInterval func() time.Duration
}

// recordBatch counts a batch, and returns the interval until the next one.
func (p *pacer) recordBatch(now time.Duration, attemptCount int) time.Duration {
	p.attemptCount += attemptCount
	if elapsed := now - p.windowStart; elapsed >= pacingWindow {
		p.isBusy = float64(p.attemptCount) >= float64(p.pacing.MinRate)*elapsed.Seconds()
		p.windowStart, p.attemptCount = now, 0
	}
	switch {
	case !p.isBusy:
		return 0
	case p.getMinInterval == nil:
		return p.pacing.Interval
	default:
		return max(p.pacing.Interval, p.getMinInterval())
	}
}
