package flow

import (
	"sync/atomic"
	"time"
)

const (
	// A queue is excessive if it holds more than was served in maxQueueDelay. By Little's law, a new request would
	// then wait for longer than that. Unlike a measured latency, this is known before the late results arrive.
	maxQueueDelay = 300 * time.Millisecond
	// Queues shrink in proportion while the median WAL of the region takes more than maxSyncLatency.
	maxSyncLatency = maxQueueDelay / 2
	// A window is slow for slowDuration after it has served a request in more than slowLatency and the transit delay.
	slowLatency  = 50 * time.Millisecond
	slowDuration = time.Second
	// A window is shedding until it has not been congested for sheddingDuration. The second half of its queue
	// then fills at pacingPercent of its service rate. Results arrive in batches, and if each batch were replaced
	// at once, the stages of the write path would take turns instead of working in parallel.
	sheddingDuration = time.Second
	pacingPercent    = 150
	pacingTolerance  = 20 * time.Millisecond
	// The first half fills at burstPacingPercent, once it has minBurstLength requests. Admitting a request costs more
	// than refusing it, so at the rate of the arrivals, refusals would wait behind that work.
	burstPacingPercent = 250
	minBurstLength     = 64
	// A queue that is shorter than either of these is never congested, so a light load waits for a failover.
	defaultMinQueueBytes = 256 << 10
	minQueueLength       = 8
)

// queueLimit holds what limits a queue apart from its own service rate.
type queueLimit struct {
	minBytes    int64
	syncLatency time.Duration
}

func (l queueLimit) getBytes(servedBytes int64) int64 {
	limitBytes := max(servedBytes, l.minBytes, defaultMinQueueBytes)
	if l.syncLatency <= maxSyncLatency {
		return limitBytes
	}
	// A write is served once the faster follower has it, so the service rate hides the backlog of the other.
	// If most nodes have such a backlog, it would grow until their disks count as stalled.
	return limitBytes * int64(maxSyncLatency) / int64(l.syncLatency)
}

// excessState tracks whether a queue is over a limit.
type excessState struct {
	// activeFrom is 0 while the queue is within the limit.
	activeFrom atomic.Int64
}

func (e *excessState) isActive(now time.Duration) bool {
	from := e.activeFrom.Load()
	return from != 0 && int64(now) >= from
}

func (e *excessState) compareQueue(queuedBytes, limitBytes int64, now time.Duration) {
	if queuedBytes <= limitBytes {
		e.activeFrom.Store(0)
	} else if e.activeFrom.Load() == 0 {
		// The requests of a batch have the same time, so the batch that reaches the limit is admitted whole.
		e.activeFrom.Store(int64(now) + 1)
	}
}

// Window measures the requests in progress for one cell, or for a whole node. Its zero value is empty.
// The mutex of its Admission guards the fields that are not atomic.
type Window struct {
	// backlog is an excessive queue of any length, and congestion one that is long enough for refusals.
	backlog, congestion excessState
	// slowUntil, pausedUntil and servedAt are elapsed times, or 0.
	slowUntil, pausedUntil, servedAt atomic.Int64
	byteCount                        atomic.Int64
	// nextMinimumAt is the elapsed time from which admitAtMinimumRate succeeds again.
	nextMinimumAt atomic.Int64
	// isSaturated is set from half of the limit on, and while the window is shedding.
	isSaturated atomic.Bool
	// nodeBytes is the part of the queue of a cell that also counts for its node.
	nodeBytes    atomic.Int64
	requestCount int64

	// servedBytes covers the period of maxQueueDelay that ends at periodEndAt.
	servedBytes, previousServedBytes int64
	periodEndAt                      time.Duration
	sheddingUntil                    time.Duration
	// waitingSince is the time of the last result, or of the first request in the queue if that is later.
	waitingSince time.Duration
	// hasLateResult is set if a request of the current period took more than half of maxQueueDelay, and hadLateResult
	// if one of the previous period did.
	hasLateResult, hadLateResult bool
}

// GetLastServiceTime returns when a counted request was last served, or 0.
func (w *Window) GetLastServiceTime() time.Duration { return time.Duration(w.servedAt.Load()) }

func (w *Window) isSlow(now time.Duration) bool { return int64(now) < w.slowUntil.Load() }

// admitAtMinimumRate succeeds once per maxQueueDelay, unless the cell itself is congested. A node that has
// become slower would otherwise refuse all writes of the cell until its earlier queue has drained.
func (w *Window) admitAtMinimumRate(now time.Duration) bool {
	dueAt := w.nextMinimumAt.Load()
	return int64(now) >= dueAt && !w.isCongested(now) && w.nextMinimumAt.CompareAndSwap(dueAt, int64(now+maxQueueDelay))
}

func (w *Window) advancePeriod(now time.Duration) {
	if now < w.periodEndAt {
		return
	}
	if w.hasLateResult {
		// The rate has fallen. A queue of the earlier length would take seconds to serve.
		w.previousServedBytes /= 2
	}
	w.hadLateResult, w.hasLateResult = w.hasLateResult, false
	// Otherwise the estimate falls by a quarter per period at most, so that it outlasts a short stall.
	w.previousServedBytes = max(w.servedBytes, w.previousServedBytes*3/4)
	for idle := now - w.periodEndAt; idle >= maxQueueDelay && w.previousServedBytes > 0; idle -= maxQueueDelay {
		w.previousServedBytes = w.previousServedBytes * 3 / 4
	}
	w.servedBytes = 0
	w.periodEndAt = now + maxQueueDelay
}

func (w *Window) recordService(byteCount int64, latency time.Duration, isSlow bool, now time.Duration) {
	w.advancePeriod(now)
	w.servedBytes += byteCount
	if latency > maxQueueDelay/2 {
		w.recordLateResult()
	}
	w.waitingSince = now
	w.servedAt.Store(int64(now))
	if isSlow {
		w.slowUntil.Store(int64(now + slowDuration))
	} else {
		w.slowUntil.Store(0)
	}
}

func (w *Window) recordLateResult() {
	if !w.hasLateResult && !w.hadLateResult {
		// The rate may just have fallen, and the queue must not refill to its earlier length for the rest of the period.
		// If results are always late, as on a congested network, the previous period has measured the present rate.
		w.previousServedBytes /= 2
	}
	w.hasLateResult = true
}

// getServedBytes returns what was served in about the last maxQueueDelay.
func (w *Window) getServedBytes() int64 { return max(w.servedBytes, w.previousServedBytes) }

func (w *Window) isCongested(now time.Duration) bool {
	return w.congestion.isActive(now) || int64(now) < w.pausedUntil.Load()
}

// changeQueue adds requests, or removes them if the counts are negative.
func (w *Window) changeQueue(requestCount, byteCount int64, limit queueLimit, now time.Duration) {
	w.advancePeriod(now)
	// A paced window may be empty during each of its pauses, so the end of a pause counts too.
	if w.isCongested(now) || int64(now-pacingTolerance/4) < w.pausedUntil.Load() {
		w.sheddingUntil = now + sheddingDuration
	}
	if w.requestCount == 0 {
		w.waitingSince = now
	} else if now-w.waitingSince > maxQueueDelay {
		// The next result will be late. At a constant load, the queue has reached its limit by now in any case.
		w.recordLateResult()
	}
	w.requestCount += requestCount
	queuedBytes := w.byteCount.Add(byteCount)
	limitBytes := limit.getBytes(w.getServedBytes())
	isShedding := now < w.sheddingUntil
	isHalfFull := queuedBytes > limitBytes/2 && w.requestCount >= minQueueLength/2
	w.isSaturated.Store(isShedding || isHalfFull)
	switch {
	case isShedding && isHalfFull:
		w.paceRequest(byteCount, limitBytes*pacingPercent/100, now)
	case isShedding && w.requestCount >= minBurstLength:
		w.paceRequest(byteCount, limitBytes*burstPacingPercent/100, now)
	default:
		w.pausedUntil.Store(0)
	}
	w.backlog.compareQueue(queuedBytes, w.getServedBytes(), now)
	if w.requestCount < minQueueLength {
		limitBytes = max(limitBytes, queuedBytes)
	}
	w.congestion.compareQueue(queuedBytes, limitBytes, now)
}

// paceRequest spreads the admitted requests evenly, at periodBytes per maxQueueDelay.
func (w *Window) paceRequest(byteCount, periodBytes int64, now time.Duration) {
	if byteCount > 0 {
		interval := int64(maxQueueDelay) * byteCount / periodBytes
		w.pausedUntil.Store(max(w.pausedUntil.Load(), int64(now-pacingTolerance)) + interval)
	}
}
