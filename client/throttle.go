package client

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// The send window does not react to the refusals of one cell, because it would delay the calls for all others. Once the
// retry budget is exhausted, such calls wait in Client.throttled. Each served call releases as many bytes of them as it
// had, so a closed loop slows down to the rate of its cell, and its retries at most double the served load. The oldest
// call always goes first: those of a stalled cell keep returning to the end of the queue, and would take every turn.

// canThrottle reports whether a call that the retry budget does not cover may wait after failure.
func (c *Client) canThrottle(failure *cutlinev1.Error) bool {
	return failure.Code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED && !failure.NodeWide && failure.RetryAfterMs > 0 &&
		!c.hasMaxWaitingCalls()
}

func (c *Client) throttleCall(pending *call, source *endpoint, failure *cutlinev1.Error, now time.Duration) {
	if c.prepareRetry(pending, source, failure, now) {
		pending.isThrottled = true
		c.delayCall(pending, now)
	}
}

// resumeCall follows the backoff of pending.
func (c *Client) resumeCall(pending *call, now time.Duration) {
	if pending.isThrottled {
		pending.isThrottled = false
		c.throttled.addCall(pending)
	} else {
		c.routeCall(pending, now)
	}
}

// replaceServedCall releases throttled calls for the size of served.
func (c *Client) replaceServedCall(served *call, now time.Duration) {
	c.throttleDebtBytes -= served.getSizeBytes()
	for c.throttleDebtBytes < 0 && c.throttled.count > 0 {
		released := c.throttled.takeOldestCall()
		c.throttleDebtBytes += released.getSizeBytes()
		c.routeCall(released, now)
	}
	c.throttleDebtBytes = max(c.throttleDebtBytes, 0)
}

// checkThrottledCalls runs on each tick. The retry budget refills with time, so calls resume without any success.
func (c *Client) checkThrottledCalls(now time.Duration) {
	c.throttled.removeCalls(now, c.expireCall)
	for c.throttled.count > 0 && c.retryBudget.takeRetry(now) {
		c.routeCall(c.throttled.takeOldestCall(), now)
	}
}
