package client

import (
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// responseWindow is the number of responses that a node may have in transit.
const responseWindow = 2

// journal/client-window.md has the measurements behind these values.
const (
	// A window delays an operation by up to one round trip, which is too long if the node is in another region.
	maxWindowRoundTrip = 20 * time.Millisecond
	// Without a window, batches are a third of the round trip apart, within these bounds.
	minSendInterval = time.Millisecond
	maxSendInterval = 4 * time.Millisecond
	// maxRequestInterval bounds the interval that a node can request.
	maxRequestInterval = executor.MaxClientInterval
	// That interval counts as at most maxIntervalPerCall for each operation that the last request has left in flight, so
	// a caller that forms no large batches does not wait for them.
	maxIntervalPerCall = 20 * time.Millisecond
	// Beyond maxIntervalPerCall, an interval takes at most 1/intervalTimeoutDivisor of the remaining time of a call.
	intervalTimeoutDivisor = 4
	// After minSequentialCount requests in a row whose operation was the only one in flight, the caller is taken to
	// be sequential. An interval would delay it without forming a batch.
	minSequentialCount = 8
	// With routes to pools, the requests of a connection are at least poolIntervalShare of the median latency apart.
	// Those connections can saturate the network of the Client's machine, which no node observes (journal/node-pools.md).
	poolIntervalShare = 0.4
)

// window limits the messages that are in transit on one connection, in both directions. Operations and results
// that arise meanwhile join the next message, so the packet rate falls as the round trip grows. Each side raises
// the other's limit when it has received messages, so a slow operation delays no other. Only messages
// with operations or results count.
type window struct {
	// sentCount requests have left, and the last response has allowed requestLimit. That is 0 for an older node.
	sentCount, requestLimit uint64
	// receivedCount responses have arrived, and the last request has allowed responseLimit, or any number if that is 0.
	receivedCount, responseLimit uint64
	// requestInterval is the time between requests that the last response has asked for.
	requestInterval time.Duration
	// sequentialCount is the number of requests since the last one that left several operations in flight.
	sequentialCount uint64
	// intervalLimit bounds requestInterval until the next request, but not below maxIntervalPerCall.
	intervalLimit time.Duration
}

// recordRequest counts a request with operations, after which inFlightCount operations await their results.
func (w *window) recordRequest(inFlightCount int) {
	w.sentCount++
	w.intervalLimit = time.Duration(inFlightCount) * maxIntervalPerCall
	w.sequentialCount++
	if inFlightCount > 1 {
		w.sequentialCount = 0
	}
}

// recordQueuedCall notes an operation of the next request, which must be sent within remainingTime.
func (w *window) recordQueuedCall(remainingTime time.Duration) {
	w.intervalLimit = min(w.intervalLimit, remainingTime/intervalTimeoutDivisor)
}

func (w *window) allowsRequest() bool { return w.sentCount < w.requestLimit }

// isNodeBlocked reports whether the node holds its further results until it gets a higher responseLimit.
func (w *window) isNodeBlocked() bool {
	return w.responseLimit != 0 && w.receivedCount >= w.responseLimit
}

// getSendInterval returns the time between the batches of carrier while it has operations in flight,
// or 0 if its window forms the batches.
func (c *Client) getSendInterval(carrier *connection) time.Duration {
	switch {
	case c.config.SendInterval != 0:
		return c.config.SendInterval
	case carrier.window.requestLimit != 0 && carrier.roundTrip <= maxWindowRoundTrip:
		return 0
	default:
		return min(max(carrier.roundTrip/3, minSendInterval), maxSendInterval)
	}
}

// getRequestedInterval returns the interval that the node of carrier has asked for, or 0 if it does not apply.
func (c *Client) getRequestedInterval(carrier *connection) time.Duration {
	return c.limitInterval(carrier, carrier.window.requestInterval)
}

// getPoolInterval returns the least time between the requests of carrier while routes name pools, and otherwise 0.
func (c *Client) getPoolInterval(carrier *connection) time.Duration {
	if !c.directRoutes.isActive || !c.directRoutes.namesPools {
		return 0
	}
	interval := time.Duration(poolIntervalShare * float64(c.baseline.GetMedianLatency()))
	return c.limitInterval(carrier, min(interval, maxRequestInterval))
}

// limitInterval returns as much of interval as the callers of carrier can use for batches.
func (c *Client) limitInterval(carrier *connection, interval time.Duration) time.Duration {
	if c.config.SendInterval != 0 || carrier.window.sequentialCount >= minSequentialCount {
		return 0
	}
	return min(interval, max(carrier.window.intervalLimit, maxIntervalPerCall))
}
