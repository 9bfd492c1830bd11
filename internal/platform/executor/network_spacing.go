package executor

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// journal/cost-of-packets.md has the measurements behind these values.
const (
	// The distance between zones explains a round trip of up to maxUnqueuedRoundTrip.
	maxUnqueuedRoundTrip = 3 * time.Millisecond
	// A round trip counts as a queue delay of at most maxQueueDelay.
	maxQueueDelay = 16 * time.Millisecond
	// The interval of clients is the queue delay for up to unscaledClientCount busy ones, and at most MaxClientInterval.
	unscaledClientCount = 16
	// MaxClientInterval is far below the timeouts of clients.
	MaxClientInterval = 128 * time.Millisecond
	// A request crosses the links between peers about four times, and passes about sixteen turns of loops.
	peerIntervalDivisor = 4
	turnIntervalDivisor = 16
	// minTurnPause is above the timer slack of a thread.
	minTurnPause = 100 * time.Microsecond
	// A loop that has had no event for idleIntervalCount turn intervals has nothing to batch. Its next burstTurnCount
	// turns have no pause, because one large message takes many turns.
	idleIntervalCount = 8
	burstTurnCount    = 32
)

// NetworkSpacing derives the least intervals of a loop from the time that packets wait in the network of its region.
// The real and the simulated Loop both embed it. It is safe for concurrent use.
//
// A frameBudget sees only the time of the loop. Where a hypervisor or a tunnel is the bottleneck, each packet and each
// wake-up is paid for elsewhere, and shows only as a longer round trip. Each kind of interval adds about half of that
// queue delay to a request, and the larger batches shorten the queues by more.
type NetworkSpacing struct {
	queueDelay atomic.Int64
	// excessClientCount is the number of busy clients beyond unscaledClientCount.
	excessClientCount atomic.Int64
}

// SetRoundTrip implements Loop.
func (s *NetworkSpacing) SetRoundTrip(roundTrip time.Duration) {
	s.queueDelay.Store(int64(min(max(roundTrip-maxUnqueuedRoundTrip, 0), maxQueueDelay)))
}

// SetClientCount implements Loop.
func (s *NetworkSpacing) SetClientCount(busyCount int) {
	if excessCount := int64(max(busyCount-unscaledClientCount, 0)); excessCount != s.excessClientCount.Load() {
		s.excessClientCount.Store(excessCount)
	}
}

// GetMinFrameInterval returns the lower bound of Loop.GetFrameInterval.
//
// A request waits for about one interval, and for a few round trips that grow with the packets of all clients. With n
// clients, that sum is lowest at an interval that is proportional to the round trip and to the square root of n.
func (s *NetworkSpacing) GetMinFrameInterval(traffic Traffic) time.Duration {
	interval := time.Duration(s.queueDelay.Load())
	if traffic == PeerTraffic {
		return interval / peerIntervalDivisor
	}
	scale := math.Sqrt(1 + float64(s.excessClientCount.Load())/unscaledClientCount)
	return min(time.Duration(float64(interval)*scale), MaxClientInterval)
}

func (s *NetworkSpacing) getTurnInterval() time.Duration {
	return time.Duration(s.queueDelay.Load()) / turnIntervalDivisor
}

// getTurnPause returns how long a loop ignores all events after a turn that took turnDuration.
func (s *NetworkSpacing) getTurnPause(turnDuration time.Duration) time.Duration {
	pause := s.getTurnInterval() - turnDuration
	if pause < minTurnPause {
		return 0
	}
	return pause
}

// turnBurst counts the turns of a loop that remain without a pause.
type turnBurst struct{ remainingCount int }

// recordWait precedes each turn, for which the loop has waited for waitDuration after any pause.
func (b *turnBurst) recordWait(waitDuration time.Duration, spacing *NetworkSpacing) {
	b.remainingCount = max(b.remainingCount-1, 0)
	if waitDuration >= idleIntervalCount*spacing.getTurnInterval() {
		b.remainingCount = burstTurnCount
	}
}

// SleepThread sleeps for less than a millisecond, which time.Sleep rounds up in an idle process.
func SleepThread(delay time.Duration) {
	if delay > 0 {
		timeout := unix.NsecToTimeval(int64(delay))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // A signal only shortens the sleep.
	}
}
