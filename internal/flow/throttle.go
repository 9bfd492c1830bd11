package flow

import (
	"sync"
	"time"
)

const (
	// maxBurst is the longest idle time whose allowance later work may use.
	maxBurst = 20 * time.Millisecond
	// maxRoundDuration bounds the time in which every waiting stream gets one page.
	maxRoundDuration = 100 * time.Millisecond
	// maxPageRoundTrip keeps the queue of a congested link from enlarging the pages that fill it.
	maxPageRoundTrip = 250 * time.Millisecond
	// minPageBytes keeps the fixed cost of a page small beside that of its rows.
	minPageBytes = 16 << 10
)

// ThrottleConfig holds the dependencies and the setting of a Throttle.
type ThrottleConfig struct {
	// FloorBytesPerSecond is the least rate that background work gets under any load.
	FloorBytesPerSecond int
	// MoveFloorBytesPerSecond replaces FloorBytesPerSecond for Throttle.Moves if it is higher.
	MoveFloorBytesPerSecond int
	// BusyMoveFloorBytesPerSecond does so too, unless the network is congested. A busy node is the one that moves relieve.
	BusyMoveFloorBytesPerSecond int
	// GetElapsed reads a monotonic clock.
	GetElapsed func() time.Duration
	// PostAfter runs task after delay, and never inline.
	PostAfter func(delay time.Duration, task func())
}

// Throttle paces the background work of one process at the highest rate that leaves foreground latency normal.
// It is safe for concurrent use. Callers bound the work that waits.
type Throttle struct {
	// WorkQueue paces all work but replica moves.
	*WorkQueue
	// Moves has an allowance of its own. A copy has one batch in flight, so behind the pages of many scans it would get
	// only a small part of the rate.
	Moves *WorkQueue

	config ThrottleConfig

	// mutex also guards both queues.
	mutex         sync.Mutex
	rate          backgroundRate
	refilledAt    time.Duration
	totalBytes    int64
	throttledTime time.Duration
}

// ThrottleStatus describes a Throttle.
type ThrottleStatus struct {
	// BytesPerSecond is the current limit of each WorkQueue. That of Moves is at least MoveFloorBytesPerSecond.
	BytesPerSecond float64
	// IsThrottling is set while the limit restrains work.
	IsThrottling bool
	// TotalBytes counts the work that has started, less what it returned.
	TotalBytes int64
	// ThrottledTime is the total time in which some work was waiting.
	ThrottledTime time.Duration
}

// NewThrottle returns a Throttle that has no limit until it receives measurements.
func NewThrottle(config ThrottleConfig) *Throttle {
	now := config.GetElapsed()
	t := &Throttle{
		config:     config,
		rate:       newBackgroundRate(float64(config.FloorBytesPerSecond), now),
		refilledAt: now - maxBurst,
	}
	t.WorkQueue = &WorkQueue{throttle: t}
	t.Moves = &WorkQueue{
		throttle: t, minBytesPerSecond: float64(config.MoveFloorBytesPerSecond),
		minBusyBytesPerSecond: float64(config.BusyMoveFloorBytesPerSecond),
	}
	return t
}

// lockAndRefill locks the mutex, and brings the rate and the balances up to date.
func (t *Throttle) lockAndRefill() {
	t.mutex.Lock()
	now := t.config.GetElapsed()
	elapsed := now - t.refilledAt
	t.refilledAt = now
	if t.hasWaitingWork() {
		t.throttledTime += elapsed
	}
	t.rate.adjustRate(now)
	t.refillBalance(elapsed)
	t.Moves.refillBalance(elapsed)
}

// hasWaitingWork requires the mutex.
func (t *Throttle) hasWaitingWork() bool { return len(t.waiting) > 0 || len(t.Moves.waiting) > 0 }

// RecordRequest adds the latency of a foreground request within the region. A sample of them suffices.
// It stands for requestCount requests that clients sent to this process, which may be 0.
func (t *Throttle) RecordRequest(latency time.Duration, requestCount int) {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	t.rate.requests.addSample(latency)
	t.rate.lastRequestAt = t.refilledAt
	t.rate.requestCount += requestCount
}

// RecordRoundTrip adds the round trip of a ping within the region.
func (t *Throttle) RecordRoundTrip(roundTrip time.Duration) {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	t.rate.roundTrips.addSample(roundTrip)
}

// RecordOverflow reports that the output of background work did not fit a queue.
func (t *Throttle) RecordOverflow() {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	t.rate.hasOverflowed = true
}

// GetPageBytes returns the size for the next page of a stream, which is at most maxBytes. Pages shrink
// while many streams wait, so that each makes progress within its timeout. A stream has one page in flight, so a page
// also covers roundTrip, the time of its request in the network. Otherwise a remote stream could not use the rate.
func (t *Throttle) GetPageBytes(maxBytes int, roundTrip time.Duration) int {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	share := t.rate.bytesPerSecond * (t.rate.getRoundDuration() + min(roundTrip, maxPageRoundTrip)).Seconds() / float64(len(t.waiting)+1)
	return min(max(int(share), minPageBytes), maxBytes)
}

// GetStatus returns the current state and the totals.
func (t *Throttle) GetStatus() ThrottleStatus {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	return ThrottleStatus{
		BytesPerSecond: t.rate.bytesPerSecond,
		IsThrottling:   t.hasWaitingWork(),
		TotalBytes:     t.totalBytes,
		ThrottledTime:  t.throttledTime,
	}
}
