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
	// GetElapsed reads a monotonic clock.
	GetElapsed func() time.Duration
	// PostAfter runs task after delay, and never inline.
	PostAfter func(delay time.Duration, task func())
}

// Throttle paces the background work of one process, in the order of its arrival, at the highest rate
// that leaves foreground latency normal. It is safe for concurrent use. Callers bound the work that waits.
type Throttle struct {
	config ThrottleConfig

	mutex sync.Mutex
	rate  backgroundRate
	// balanceBytes is the allowance at refilledAt. Work starts unless it is negative, and may leave a deficit.
	balanceBytes float64
	refilledAt   time.Duration
	// While waiting is not empty, a call of startDueWork is posted.
	waiting       []waitingWork
	waitingBytes  int
	totalBytes    int64
	throttledTime time.Duration
}

type waitingWork struct {
	byteCount int
	start     func()
}

// ThrottleStatus describes a Throttle.
type ThrottleStatus struct {
	// BytesPerSecond is the current limit.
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
	return &Throttle{
		config:     config,
		rate:       newBackgroundRate(float64(config.FloorBytesPerSecond), now),
		refilledAt: now - maxBurst,
	}
}

// lockAndRefill locks the mutex, and brings the rate and the balance up to date.
func (t *Throttle) lockAndRefill() {
	t.mutex.Lock()
	now := t.config.GetElapsed()
	elapsed := now - t.refilledAt
	t.refilledAt = now
	if len(t.waiting) > 0 {
		t.throttledTime += elapsed
	}
	t.rate.adjustRate(now)
	rate := t.rate.bytesPerSecond
	burst := min(maxBurst, t.rate.getRoundDuration())
	t.balanceBytes = min(t.balanceBytes+rate*elapsed.Seconds(), rate*burst.Seconds())
}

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

// GetDelay returns about how long new work would wait.
func (t *Throttle) GetDelay() time.Duration {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	return t.getTimeUntilBalance(t.waitingBytes)
}

// getTimeUntilBalance requires the mutex.
func (t *Throttle) getTimeUntilBalance(byteCount int) time.Duration {
	deficit := max(0, float64(byteCount)-t.balanceBytes)
	return time.Duration(deficit / t.rate.bytesPerSecond * float64(time.Second))
}

// AdmitWork calls start once work of byteCount bytes is due, which may be inline. start must not block.
func (t *Throttle) AdmitWork(byteCount int, start func()) {
	t.lockAndRefill()
	if len(t.waiting) == 0 && t.balanceBytes >= 0 {
		t.chargeBytes(byteCount)
		t.mutex.Unlock()
		start()
		return
	}
	defer t.mutex.Unlock()
	t.waiting = append(t.waiting, waitingWork{byteCount: byteCount, start: start})
	t.waitingBytes += byteCount
	if len(t.waiting) == 1 {
		t.scheduleDueWork()
	}
}

// ReturnBytes corrects the size of admitted work that was smaller by byteCount, or larger if that is negative.
func (t *Throttle) ReturnBytes(byteCount int) {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	t.chargeBytes(-byteCount)
}

// chargeBytes requires the mutex.
func (t *Throttle) chargeBytes(byteCount int) {
	t.balanceBytes -= float64(byteCount)
	t.rate.usedBytes += byteCount
	t.totalBytes += int64(byteCount)
}

// scheduleDueWork requires the mutex. The delay is short even for a large deficit, because the
// rate may rise, or bytes be returned.
func (t *Throttle) scheduleDueWork() {
	delay := min(t.getTimeUntilBalance(0)+time.Microsecond, maxBurst/2)
	t.config.PostAfter(delay, t.startDueWork)
}

func (t *Throttle) startDueWork() {
	t.lockAndRefill()
	var due []func()
	for len(t.waiting) > 0 && t.balanceBytes >= 0 {
		work := t.waiting[0]
		t.waiting[0] = waitingWork{}
		t.waiting = t.waiting[1:]
		t.waitingBytes -= work.byteCount
		t.chargeBytes(work.byteCount)
		due = append(due, work.start)
	}
	if len(t.waiting) > 0 {
		t.scheduleDueWork()
	}
	t.mutex.Unlock()
	for _, start := range due {
		start()
	}
}

// GetStatus returns the current state and the totals.
func (t *Throttle) GetStatus() ThrottleStatus {
	t.lockAndRefill()
	defer t.mutex.Unlock()
	return ThrottleStatus{
		BytesPerSecond: t.rate.bytesPerSecond,
		IsThrottling:   len(t.waiting) > 0,
		TotalBytes:     t.totalBytes,
		ThrottledTime:  t.throttledTime,
	}
}
