package client

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// maxRetainedFrameBytes bounds the buffer that a connection keeps while it has nothing in flight.
const maxRetainedFrameBytes = 2 * frames.SplitBytes

// prefetchedCallCount calls fit into the first-level cache.
const prefetchedCallCount = 32

// requestSend makes unlockAndFlush start the transport of carrier if a request is due. Otherwise a
// response or the interval timer calls it again.
func (c *Client) requestSend(carrier *connection, now time.Duration) {
	if !carrier.isSending && c.checkSendDue(carrier, now) {
		c.claimSending(carrier)
	}
}

func (c *Client) claimSending(carrier *connection) {
	if !carrier.isSending {
		carrier.isSending = true
		c.due = append(c.due, carrier)
	}
}

// checkSendDue reports whether carrier has something to send at now. It sets the interval
// timer if operations must wait for it.
func (c *Client) checkSendDue(carrier *connection, now time.Duration) bool {
	switch {
	case carrier.isClosed:
		return false
	case carrier.isPingDue, carrier.inFlight.count > 0 && carrier.window.isNodeBlocked():
		return true
	case len(carrier.queue)+len(carrier.hedges) == 0:
		return false
	case carrier.queuedBytes >= frames.FullBatchBytes:
		return true
	}
	interval := max(c.getRequestedInterval(carrier), c.getPoolInterval(carrier))
	if carrier.inFlight.count > 0 {
		sendInterval := c.getSendInterval(carrier)
		if sendInterval == 0 && !carrier.window.allowsRequest() {
			return false
		}
		interval = max(interval, sendInterval)
	}
	if interval == 0 {
		return true
	}
	delay := carrier.lastSendAt + interval - now
	// A call with a short timeout may need a much earlier timer.
	if delay > 0 && (!carrier.intervalTimer.isSet || now+delay < carrier.intervalTimer.dueAt-maxIntervalPerCall/2) {
		c.setConnectionTimer(carrier, &carrier.intervalTimer, delay, now, (*Client).requestSend)
	}
	return delay <= 0
}

// takeFrame returns the next request of carrier, which is valid until the next call. If none is due, it returns
// nil and ends the sending. It locks the mutex.
func (c *Client) takeFrame(carrier *connection) []byte {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	now := c.getElapsed()
	carrier.isSending = c.checkSendDue(carrier, now)
	if !carrier.isSending {
		return nil
	}
	frame := frames.StartMessage(carrier.frame)
	window := &carrier.window
	window.responseLimit = 0
	if !carrier.isPingDue {
		frame = c.appendQueuedCalls(frame, carrier, now)
		if c.getSendInterval(carrier) == 0 {
			window.responseLimit = window.receivedCount + responseWindow
			frame = cutlinev1.AppendResponseLimit(frame, window.responseLimit)
		}
	}
	frames.FinishMessage(frame)
	carrier.frame = frame
	carrier.isPingDue = false
	return frame
}

// appendQueuedCalls starts the attempts of the next batch. It runs under the mutex, so the memory of a
// finished call is never read.
func (c *Client) appendQueuedCalls(frame []byte, carrier *connection, now time.Duration) []byte {
	firstID := carrier.inFlight.lastID + 1
	frame, hedgeCount := c.appendHedges(frame, carrier, now)
	maxCount := cutlinev1.MaxBatchOperations - hedgeCount
	takenCount := 0
	for takenCount < min(len(carrier.queue), maxCount) && len(frame) < frames.SplitBytes {
		if takenCount%prefetchedCallCount == 0 {
			prefetchCalls(carrier.queue[takenCount:min(takenCount+prefetchedCallCount, len(carrier.queue))])
		}
		pending := carrier.queue[takenCount]
		takenCount++
		if pending.isFinished() || now > pending.sendBy {
			c.expireCall(pending)
			continue
		}
		timeout := c.startAttempt(pending, carrier, now)
		frame = pending.operation.AppendAttempt(frame, convertTimeout(timeout))
	}
	if len(frame) > frames.HeaderBytes {
		carrier.window.recordRequest(carrier.inFlight.count)
		c.scoreRequest(carrier, firstID, now)
	}
	clear(carrier.queue[:takenCount])
	if takenCount < len(carrier.queue) {
		carrier.queue = carrier.queue[takenCount:]
		return frame
	}
	carrier.queue = carrier.queue[:0]
	if takenCount+hedgeCount > 0 && len(carrier.hedges) == 0 {
		carrier.queuedBytes = 0
		carrier.lastSendAt = now
	}
	return frame
}

// prefetchCalls overlaps the cache misses of encoding calls, which may have waited for a whole interval.
func prefetchCalls(calls []*call) {
	for _, pending := range calls {
		cpucache.PrefetchValueForWrite(pending)
	}
	for _, pending := range calls {
		cpucache.PrefetchSlice(pending.operation.Key, cpucache.LineBytes)
		cpucache.PrefetchSlice(pending.operation.Value, 4*cpucache.LineBytes)
	}
}

// releaseLargeFrame runs on each tick.
func (n *connection) releaseLargeFrame() {
	if n.inFlight.count == 0 && cap(n.frame) > maxRetainedFrameBytes {
		n.frame = nil
	}
}
