package flow

import (
	"sync"
	"time"
)

// A Scheduler divides a node between requests and background work (journal/scheduler.md).
//
//  1. Each class of background work has a Queue, with a rate in bytes. Within a Queue, flows share that rate equally.
//  2. Each rate has a floor, which is a share of the cost of the requests. No delay can take that share away.
//  3. Above the floor, each adjustmentInterval multiplies the rate by a delay target, divided by the measured delay.
//     The target is the delay without background work, times the tolerance of the class. A class with a higher
//     tolerance therefore gets the spare capacity first.
//
// For example, requests take 10 ms without background work, and copies tolerate 15 ms. An interval with 10 ms raises
// their rate by half, and one with 20 ms lowers it by a quarter. Noise that the copies do not cause thus cancels out.

// RequestCostBytes is the cost of a request apart from its key and value. A scan of that many bytes takes as much CPU time.
const RequestCostBytes = 1 << 10

const (
	adjustmentInterval = 100 * time.Millisecond
	// unlimitedBytesPerSecond is above what any node can do.
	unlimitedBytesPerSecond = 64 << 30
	// These delays of requests and of pings are always acceptable.
	minRequestTarget   = 4 * time.Millisecond
	minRoundTripTarget = 50 * time.Millisecond
	// The floor is the cost of the requests divided by shareDivisor, or by congestedShareDivisor on a congested network.
	shareDivisor          = 4
	congestedShareDivisor = 20
	// maxRequestGap without a request shows that the requests have ended.
	maxRequestGap = 750 * time.Millisecond
	// maxRoundDuration bounds the time in which every waiting stream gets one page.
	maxRoundDuration = 100 * time.Millisecond
	// Scans may delay requests by 15%. Copies may do so by half, because they restore redundancy or relieve a node.
	scanTolerance = 1.15
	copyTolerance = 1.5
)

// SchedulerConfig holds the dependencies and the settings of a Scheduler.
type SchedulerConfig struct {
	// FloorBytesPerSecond is the least rate of each Queue under any load.
	FloorBytesPerSecond int
	// CopyFloorBytesPerSecond replaces FloorBytesPerSecond for Scheduler.Copies if it is higher.
	CopyFloorBytesPerSecond int
	// BusyCopyFloorBytesPerSecond does so too, unless pings miss their delay target.
	BusyCopyFloorBytesPerSecond int
	// GetElapsed reads a monotonic clock.
	GetElapsed func() time.Duration
	// PostAfter runs task after delay, and never inline.
	PostAfter func(delay time.Duration, task func())
}

// Scheduler paces the background work of one process. It is safe for concurrent use. Callers bound the work that waits.
type Scheduler struct {
	// Scans holds the pages of scans and feeds, and bulk writes. Copies holds transfers of files.
	Scans, Copies *Queue

	config SchedulerConfig

	// mutex also guards both queues.
	mutex sync.Mutex
	// roundTrips protects the liveness of a node that has few requests.
	requests, roundTrips delaySignal
	hasOverflowed        bool
	// requestBytes is the cost of the requests since adjustedAt, and requestRate the average of the earlier intervals.
	requestBytes                          int
	requestRate                           float64
	lastRequestAt, adjustedAt, refilledAt time.Duration
	totalBytes                            int64
	throttledTime                         time.Duration
}

// SchedulerStatus describes a Scheduler.
type SchedulerStatus struct {
	// BytesPerSecond is the current rate of Scheduler.Scans.
	BytesPerSecond float64
	// IsThrottling is set while work is waiting.
	IsThrottling bool
	// TotalBytes counts the work that has started, less what it returned.
	TotalBytes int64
	// ThrottledTime is the total time in which some work was waiting.
	ThrottledTime time.Duration
}

// NewScheduler returns a Scheduler that has no limit until it receives measurements.
func NewScheduler(config SchedulerConfig) *Scheduler {
	now := config.GetElapsed()
	s := &Scheduler{
		config:     config,
		requests:   delaySignal{quantile: 0.9, minTarget: minRequestTarget},
		roundTrips: delaySignal{quantile: 0.5, minTarget: minRoundTripTarget},
		adjustedAt: now,
		refilledAt: now - maxBurst,
	}
	copyFloor := max(config.FloorBytesPerSecond, config.CopyFloorBytesPerSecond)
	s.Scans = newQueue(s, scanTolerance, config.FloorBytesPerSecond, config.FloorBytesPerSecond)
	s.Copies = newQueue(s, copyTolerance, copyFloor, max(copyFloor, config.BusyCopyFloorBytesPerSecond))
	return s
}

// lockAndRefill locks the mutex, and brings the rates and the balances up to date.
func (s *Scheduler) lockAndRefill() {
	s.mutex.Lock()
	now := s.config.GetElapsed()
	elapsed := now - s.refilledAt
	s.refilledAt = now
	if s.hasWaitingWork() {
		s.throttledTime += elapsed
	}
	if now-s.adjustedAt >= adjustmentInterval {
		s.adjustRates(now)
	}
	s.Scans.refillBalance(elapsed)
	s.Copies.refillBalance(elapsed)
}

// adjustRates ends an interval. It requires the mutex.
func (s *Scheduler) adjustRates(now time.Duration) {
	elapsed := now - s.adjustedAt
	s.adjustedAt = now
	s.requestRate = averageRate(s.requestRate, s.requestBytes, elapsed)
	s.requestBytes = 0
	s.Scans.measureUse(elapsed)
	s.Copies.measureUse(elapsed)

	hadRequests := s.requests.isActive
	if now-s.lastRequestAt >= maxRequestGap {
		s.requests.restartSampling(now, false)
	}
	isAtFloor := s.Scans.isAtFloor() && s.Copies.isAtFloor()
	s.requests.measureDelay(now, isAtFloor)
	s.roundTrips.measureDelay(now, isAtFloor)

	share := s.requestRate / shareDivisor
	if s.roundTrips.baseline >= congestedRoundTrip {
		share = s.requestRate / congestedShareDivisor
	}
	for _, queue := range []*Queue{s.Scans, s.Copies} {
		// Pings are too rare for a measurement in each interval, so they restrain a rate only while they are late.
		networkFactor := maxRateFactor
		if s.hasOverflowed {
			networkFactor = 1 / maxRateFactor
		} else if s.roundTrips.isLate(queue.tolerance) {
			networkFactor = s.roundTrips.getRateFactor(queue.tolerance)
		}
		queue.setFloor(share, networkFactor <= 1)
		if hadRequests && !s.requests.isActive && networkFactor > 1 {
			// Doubling from the floor would take another second.
			queue.bytesPerSecond = unlimitedBytesPerSecond
		}
		queue.scaleRate(min(networkFactor, s.requests.getRateFactor(queue.tolerance)), s.requests.isActive)
	}
	s.hasOverflowed = false
}

// averageRate adds an interval with byteCount bytes to a moving average. One page can be the work of several intervals.
func averageRate(average float64, byteCount int, elapsed time.Duration) float64 {
	weight := min(1, elapsed.Seconds()/(4*adjustmentInterval).Seconds())
	return average + weight*(float64(byteCount)/elapsed.Seconds()-average)
}

// getRoundDuration returns about the time in which every waiting stream gets one page. A page is one burst of
// work, so beside requests it is no more than the allowance of the time that one of them takes. It requires the mutex.
func (s *Scheduler) getRoundDuration() time.Duration {
	if !s.requests.isActive {
		return maxRoundDuration
	}
	return min(max(s.requests.baseline, minRequestTarget), maxRoundDuration)
}

// hasWaitingWork requires the mutex.
func (s *Scheduler) hasWaitingWork() bool { return len(s.Scans.waiting)+len(s.Copies.waiting) > 0 }

// RecordRequest adds the latency of a request within the region. A sample of them suffices. costBytes is the size of
// the requests of clients that it stands for, each with RequestCostBytes, and may be 0.
func (s *Scheduler) RecordRequest(latency time.Duration, costBytes int) {
	s.lockAndRefill()
	defer s.mutex.Unlock()
	s.requests.addSample(latency)
	s.lastRequestAt = s.refilledAt
	s.requestBytes += costBytes
}

// RecordRoundTrip adds the round trip of a ping within the region.
func (s *Scheduler) RecordRoundTrip(roundTrip time.Duration) {
	s.lockAndRefill()
	defer s.mutex.Unlock()
	s.roundTrips.addSample(roundTrip)
}

// RecordOverflow reports that the output of background work did not fit a queue.
func (s *Scheduler) RecordOverflow() {
	s.lockAndRefill()
	defer s.mutex.Unlock()
	s.hasOverflowed = true
}

// GetStatus returns the current state and the totals.
func (s *Scheduler) GetStatus() SchedulerStatus {
	s.lockAndRefill()
	defer s.mutex.Unlock()
	return SchedulerStatus{
		BytesPerSecond: s.Scans.bytesPerSecond,
		IsThrottling:   s.hasWaitingWork(),
		TotalBytes:     s.totalBytes,
		ThrottledTime:  s.throttledTime,
	}
}
