package client

import (
	"math"
	"time"
)

// The default interval between the batches of a busy connection follows the delay that all of
// its operations share. That delay means that the network or the node is congested, and fewer
// packets relieve both (journal/forwarding.md).
const (
	minSendInterval = time.Millisecond
	maxSendInterval = 4 * time.Millisecond
	// The interval is the queueing delay divided by queueingDelayDivisor.
	queueingDelayDivisor = 3
	latencyWindow        = 50 * time.Millisecond
)

// recentLatency is the lowest latency of the last two windows that had results.
type recentLatency struct {
	previous, current time.Duration
	windowEndAt       time.Duration
}

func (r *recentLatency) addSample(latency, now time.Duration) {
	if now >= r.windowEndAt {
		r.previous, r.current, r.windowEndAt = r.current, math.MaxInt64, now+latencyWindow
	}
	r.current = min(r.current, latency)
}

// getSendInterval returns configured unless that is 0.
func (n *connection) getSendInterval(configured time.Duration) time.Duration {
	if configured != 0 {
		return configured
	}
	queueingDelay := min(n.latency.previous, n.latency.current) - n.roundTrip
	ownInterval := min(max(queueingDelay/queueingDelayDivisor, minSendInterval), maxSendInterval)
	return max(ownInterval, n.suggestedInterval)
}
