package client

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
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

// shedCall fails pending, which is unfinished and has no attempt in flight.
func (c *Client) shedCall(pending *call) {
	failure := errShedding
	// Reporting a refusal would be wrong if an earlier attempt can still take effect.
	if pending.isUncertain {
		failure = c.failures.getFinalFailure(sheddingReason, pending.lastFailure, true)
	}
	c.failCall(pending, failure)
}

// canSpillOver reports whether pending, which source has refused as overloaded, may go to the other connection.
// The slowest machine of a region saturates while the others still have capacity. If all are overloaded,
// the other node refuses too, which ends the spilling.
func (c *Client) canSpillOver(pending *call, source *endpoint, now time.Duration) bool {
	other := c.bypassLateConnection(c.selectConnection(source), nil, pending.failedEndpoints, now)
	// With routes, a retry that one of many nodes refuses must not shrink the window of all.
	maySpill := pending.failureCount == 0 || c.directRoutes.isActive && pending.failureCount < len(c.directRoutes.nearest)
	return maySpill && other != nil && now >= other.endpoint.overloadedUntil
}

// spillCall repeats pending at once, and outside the retry budget, because it adds no load to an overloaded node.
func (c *Client) spillCall(pending *call, failure *cutlinev1.Error, now time.Duration) {
	pending.releaseWindow()
	pending.failureCount++
	pending.lastFailure = failure
	c.routeCall(pending, now)
}

// hasLateCall reports whether the oldest unsent operation of n has waited for maxSendDelay. n may be nil.
func (n *connection) hasLateCall(now time.Duration) bool {
	return n != nil && len(n.queue) > 0 && now-n.queue[0].queuedAt >= maxSendDelay
}

// checkOverload runs on each tick.
func (c *Client) checkOverload(now time.Duration) {
	isNodeLate := c.primary.hasLateCall(now)
	for index := range c.backlogs {
		waiting := &c.backlogs[index]
		if isNodeLate {
			c.recordLateCalls(waiting)
		} else if c.primary == nil && waiting.countCalls() > 0 {
			waiting.window.RecordOutage()
		}
		waiting.window.AdvancePeriod(now)
		if waiting.window.IsShedding() {
			// The backlog would keep the node saturated long after the overload has ended.
			waiting.removeCalls(endOfTime, c.shedCall)
		}
	}
	if isNodeLate {
		c.primary.queue = slices.DeleteFunc(c.primary.queue, func(pending *call) bool {
			if !pending.isFinished() && pending.backlog.window.IsShedding() {
				c.shedCall(pending)
			}
			return pending.isFinished()
		})
	}
	c.routeBacklogs(now)
}

// recordLateCalls limits the window of waiting to what the node of the primary connection has read.
func (c *Client) recordLateCalls(waiting *backlog) {
	unsentBytes := 0
	for _, pending := range c.primary.queue {
		if pending.backlog == waiting {
			unsentBytes += pending.windowBytes
		}
	}
	if unsentBytes > 0 {
		waiting.window.RecordBackpressure(unsentBytes)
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
		pending.releaseWindow()
		pending.backlog.window.RecordFailover()
		switch {
		case c.isClosed:
			c.abandonCall(pending, closedReason)
		case !c.retryBudget.takeRetry(now):
			c.abandonCall(pending, "the retry budget is exhausted")
		default:
			pending.retryAt = min(retryAt, pending.sendBy)
			c.delayCall(pending, now)
			retryAt += time.Duration(pending.getSizeBytes()) * time.Second / resendBytesPerSecond
		}
	}
}
