package client

import (
	"container/heap"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

const (
	// Operations below minDeferredBytes never wait for the send window, because refusing them costs a node little.
	minDeferredBytes = 2 << 10
	// A connection whose oldest unsent operation has waited for maxSendDelay counts as overloaded.
	maxSendDelay = 250 * time.Millisecond
	// The attempts that a failed connection has lost are repeated at resendBytesPerSecond.
	resendBytesPerSecond = 128 << 20
	// A node gets no operations that another has refused for overloadMemory after a refusal of its own.
	overloadMemory = time.Second
	sheddingReason = "the client has been submitting more than the node can serve"
)

// errShedding is shared by all results, because it is the result of most calls while it occurs.
var errShedding = &cutlinev1.Error{
	Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
	Message:      sheddingReason,
	RetryAfterMs: 50,
	NodeWide:     true,
}

func (p *call) getSizeBytes() int {
	return flow.RequestOverheadBytes + len(p.operation.Key) + len(p.operation.Value)
}

// acquireWindow reports whether pending may be sent. Otherwise it has failed, or waits in Client.deferred.
func (c *Client) acquireWindow(pending *call, now time.Duration) bool {
	sizeBytes := pending.getSizeBytes()
	isShedding := c.sendWindow.IsShedding()
	switch {
	case !isShedding && sizeBytes < minDeferredBytes, c.sendWindow.CheckSpace(now):
		pending.windowBytes = sizeBytes
		c.sendWindow.AddUsedBytes(sizeBytes)
		return true
	case isShedding:
		c.shedCall(pending)
	default:
		c.deferred = append(c.deferred, pending)
	}
	return false
}

// releaseWindow does nothing if pending holds no part of the window.
func (c *Client) releaseWindow(pending *call) {
	c.sendWindow.AddUsedBytes(-pending.windowBytes)
	pending.windowBytes = 0
}

// shedCall fails pending, which is unfinished and has no attempt in flight.
func (c *Client) shedCall(pending *call) {
	failure := errShedding
	// Reporting a refusal would be wrong if an earlier attempt can still take effect.
	if pending.isUncertain {
		failure = newFinalFailure(sheddingReason, pending.lastFailure, true)
	}
	c.finishCall(pending, &cutlinev1.Result{Error: failure})
}

// canSpillOver reports whether pending, which source has refused as overloaded, may go to the other connection.
// The slowest machine of a region saturates while the others still have capacity. If all are overloaded,
// the other node refuses too, which ends the spilling.
func (c *Client) canSpillOver(pending *call, source *endpoint, now time.Duration) bool {
	other := c.selectConnection(source)
	return pending.failureCount == 0 && other != nil && now >= other.endpoint.overloadedUntil
}

// spillCall repeats pending at once, and outside the retry budget, because it adds no load to an overloaded node.
func (c *Client) spillCall(pending *call, failure *cutlinev1.Error, now time.Duration) {
	c.releaseWindow(pending)
	pending.failureCount++
	pending.lastFailure = failure
	c.routeCall(pending, now)
}

func (c *Client) routeDeferredCalls(now time.Duration) {
	for len(c.deferred) > 0 && c.sendWindow.CheckSpace(now) {
		pending := c.deferred[0]
		c.deferred[0] = nil
		c.deferred = c.deferred[1:]
		c.routeCall(pending, now)
	}
}

// checkOverload runs on each tick.
func (c *Client) checkOverload(now time.Duration) {
	late := c.listLateCalls(now)
	if len(late) > 0 {
		c.recordLateCalls(late)
	}
	c.sendWindow.AdvancePeriod(now)
	if c.sendWindow.IsShedding() {
		// The backlog would keep the node saturated long after the overload has ended.
		c.shedQueuedCalls(late)
		c.shedQueuedCalls(c.deferred)
	}
	c.deferred = c.expireCalls(c.deferred, now)
	c.routeDeferredCalls(now)
}

// listLateCalls returns the unsent calls of the primary connection if its node has stopped reading them.
func (c *Client) listLateCalls(now time.Duration) []*call {
	if c.primary == nil || len(c.primary.queue) == 0 || now-c.primary.queue[0].queuedAt < maxSendDelay {
		return nil
	}
	return c.primary.queue
}

// recordLateCalls limits the window to what the node has read.
func (c *Client) recordLateCalls(late []*call) {
	unsentBytes := 0
	for _, pending := range late {
		unsentBytes += pending.windowBytes
	}
	c.sendWindow.RecordBackpressure(unsentBytes)
}

// shedQueuedCalls fails calls, and leaves them in their queue.
func (c *Client) shedQueuedCalls(calls []*call) {
	for _, pending := range calls {
		if pending.result == nil {
			pending.isAbandoned = true
			c.shedCall(pending)
		}
	}
}

// retryLostAttempts repeats the attempts of a closed connection, within the retry budget. All at once, they could
// overload the next node, whose clients would then fail over too.
func (c *Client) retryLostAttempts(closed *connection, failure *cutlinev1.Error) {
	now := c.getElapsed()
	retryAt := now
	for pending := range closed.inFlight.iterateCalls() {
		pending.endAttempt(false)
		pending.lastFailure = failure
		c.releaseWindow(pending)
		switch {
		case c.isClosed:
			c.abandonCall(pending, closedReason)
		case !c.retryBudget.takeRetry(now):
			c.abandonCall(pending, "the retry budget is exhausted")
		default:
			pending.retryAt = min(retryAt, pending.sendBy)
			heap.Push(&c.delayed, pending)
			c.scheduleTimer(pending.retryAt, now)
			retryAt += time.Duration(pending.getSizeBytes()) * time.Second / resendBytesPerSecond
		}
	}
}
