package flow

import "time"

const (
	// A SendWindow grows by 1/sendGrowthDivisor of each served request, and shrinks by each refused one. About that
	// share of what is sent to an overloaded node is therefore refused.
	sendGrowthDivisor  = 16
	minSendWindowBytes = 16 << 10
	// A round is the time in which a window of requests is answered. A node refuses whole batches, so refusals of small
	// requests shrink a window by at most 1/maxShrinkDivisor in a round. It also grows by roundGrowthBytes in each, which
	// lets the windows of several clients converge.
	maxShrinkDivisor = 4
	roundGrowthBytes = 2 << 10
	// After an outage, a SendWindow starts at initialSendWindowBytes, and grows by each served request until the first refusal.
	initialSendWindowBytes = 64 << 10
	// maxSendPause bounds the pause of a window that is smaller than one request.
	maxSendPause = 250 * time.Millisecond
	// Overload is sustained once the backlog has grown for sustainedPeriodCount periods of sendPeriod, and would take
	// as many to serve. Neither a finite burst nor a closed loop makes it grow for that long.
	sendPeriod           = 500 * time.Millisecond
	sustainedPeriodCount = 4
	// Each period in which waiting requests get no service postpones shedding by drainFactor periods, up to
	// maxDrainPeriodCount. Nodes at 75% of their capacity need that long for the backlogs of all clients. Meanwhile the
	// backlogs of the clients with the smallest windows grow, although the nodes can serve them afterwards.
	drainFactor         = 3
	maxDrainPeriodCount = 20
)

// SendWindow bounds the bytes that a client has in progress while its node is overloaded, because a node pays for
// receiving a request even if it refuses it. The zero value bounds nothing. It is not safe for concurrent use.
type SendWindow struct {
	usedBytes int
	// limitBytes is 0 while there is no limit.
	limitBytes int
	// The current round lasts for another roundBytes of answers, and may shrink the window by another shrinkableBytes.
	roundBytes, shrinkableBytes int
	pausedUntil                 time.Duration
	isShedding                  bool
	// isStarting is set from an outage until the next overload.
	isStarting bool
	// No shedding starts in the next drainPeriodCount periods.
	drainPeriodCount int

	// These describe the period that ends at periodEndAt.
	submittedCount, servedCount int
	hasOverload, wasFull        bool
	periodEndAt                 time.Duration
	// The backlog has grown by excessCount requests in the last growingPeriodCount periods, which served totalServedCount.
	excessCount, growingPeriodCount, totalServedCount int
}

// IsShedding reports sustained overload. A request without space should then fail instead of waiting.
func (w *SendWindow) IsShedding() bool { return w.isShedding }

// CheckSpace reports whether another request may be sent.
func (w *SendWindow) CheckSpace(now time.Duration) bool {
	if w.limitBytes == 0 || w.usedBytes < w.limitBytes && now >= w.pausedUntil {
		return true
	}
	w.wasFull = true
	return false
}

// AddUsedBytes counts an attempt, or ends it if byteCount is negative.
func (w *SendWindow) AddUsedBytes(byteCount int) { w.usedBytes += byteCount }

// RecordSubmission counts a new request, whether it is sent or not.
func (w *SendWindow) RecordSubmission() { w.submittedCount++ }

// RecordService counts a request that a cell has evaluated.
func (w *SendWindow) RecordService(sizeBytes int) {
	w.servedCount++
	w.roundBytes -= sizeBytes
	switch {
	case w.limitBytes == 0 || w.usedBytes < w.limitBytes/2:
	case w.isStarting:
		w.limitBytes += sizeBytes
	default:
		w.limitBytes += sizeBytes/sendGrowthDivisor + min(sizeBytes, w.limitBytes)*roundGrowthBytes/w.limitBytes
	}
}

// RecordOutage states that requests wait because no node is ready. Sent all at once, they would overload the first
// node that returns.
func (w *SendWindow) RecordOutage() {
	w.limitBytes = initialSendWindowBytes
	w.isStarting = true
	w.isShedding = false
	w.wasFull = true
}

// RecordFailover states that a connection has lost its attempts. Their repetition is a finite burst, and the backlog
// that the silent node has caused says nothing about the next one, so the evidence for shedding starts anew.
func (w *SendWindow) RecordFailover() {
	w.resetBacklogGrowth()
	w.drainPeriodCount = max(w.drainPeriodCount, sustainedPeriodCount+drainFactor)
}

func (w *SendWindow) resetBacklogGrowth() {
	w.excessCount = 0
	w.growingPeriodCount = 0
	w.totalServedCount = 0
}

// RecordOverload states that the node cannot take excessBytes of the used bytes. If that leaves no window,
// nothing is sent for retryAfter.
func (w *SendWindow) RecordOverload(excessBytes int, retryAfter, now time.Duration) {
	w.hasOverload = true
	w.isStarting = false
	if w.limitBytes == 0 {
		w.limitBytes = w.usedBytes
	}
	if w.roundBytes <= 0 {
		w.roundBytes = w.limitBytes
		w.shrinkableBytes = w.limitBytes / maxShrinkDivisor
	}
	w.roundBytes -= excessBytes
	if excessBytes < minSendWindowBytes {
		excessBytes = min(excessBytes, w.shrinkableBytes)
		w.shrinkableBytes -= excessBytes
	}
	w.limitBytes -= excessBytes
	if w.limitBytes <= 0 && excessBytes >= minSendWindowBytes {
		w.pausedUntil = now + min(retryAfter, maxSendPause)
	}
	w.limitBytes = max(w.limitBytes, minSendWindowBytes)
}

// RecordBackpressure states that the node has stopped reading, with unsentBytes of the used bytes still in the client.
func (w *SendWindow) RecordBackpressure(unsentBytes int) {
	w.hasOverload = true
	w.isStarting = false
	readBytes := max(w.usedBytes-unsentBytes, minSendWindowBytes)
	if w.limitBytes == 0 || readBytes < w.limitBytes {
		w.limitBytes = readBytes
	}
}

// AdvancePeriod must run several times per sendPeriod while requests are in progress.
func (w *SendWindow) AdvancePeriod(now time.Duration) {
	if now < w.periodEndAt {
		return
	}
	isLimited := w.hasOverload || w.wasFull
	excessCount := w.submittedCount - w.servedCount
	// A node that serves nothing is unavailable rather than overloaded, and requests wait for its recovery.
	if isLimited && w.servedCount > 0 && excessCount > w.servedCount/8+2 {
		w.excessCount += excessCount
		w.growingPeriodCount++
		w.totalServedCount += w.servedCount
	} else {
		w.resetBacklogGrowth()
	}
	// Without a refusal, only the window limits the rate, and it is still doubling.
	isSustained := w.hasOverload && w.growingPeriodCount >= sustainedPeriodCount &&
		w.excessCount*w.growingPeriodCount > sustainedPeriodCount*w.totalServedCount
	switch {
	case !isLimited:
		w.drainPeriodCount = 0
	case w.servedCount == 0:
		w.drainPeriodCount = min(w.drainPeriodCount+drainFactor, maxDrainPeriodCount)
	case w.drainPeriodCount > 0:
		w.drainPeriodCount--
		isSustained = false
	}
	w.isShedding = isLimited && (w.isShedding || isSustained)
	if !isLimited {
		w.limitBytes = 0
	} else if !w.hasOverload {
		// The node has refused nothing, so the window is too small, or requests for a stalled cell fill it.
		w.limitBytes *= 2
	}
	w.submittedCount = 0
	w.servedCount = 0
	w.hasOverload = false
	w.wasFull = false
	w.periodEndAt = now + sendPeriod
}
