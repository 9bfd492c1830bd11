package client

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

// A hedge is a second attempt that runs beside a late one, on another connection. It has the request ID of its
// original, so a write still takes effect once. The first result from the log of the cell finishes the call, and an
// attempt that fails leaves the call to the other one.
//
// A hedge exists only while the attempt of its original is in flight. It is a call without a callback, in
// connection.hedges or connection.inFlight. The original owns the memory of the operation, so a hedge whose original
// is nil must not be sent.

// hedgeLateGets hedges the old gets of source that need no other region. The age of other calls says nothing, because
// they may wait for another region or for a leader. It returns the time until the next get can be late.
func (c *Client) hedgeLateGets(source *connection, now time.Duration) time.Duration {
	hedgeDelay := c.baseline.GetHedgeDelay()
	// The IDs of attempts rise with their send times.
	for checkedID := &source.lateness.checkedID; *checkedID < source.inFlight.lastID; *checkedID++ {
		pending := source.inFlight.findCall(*checkedID + 1)
		if pending == nil {
			continue
		}
		if remaining := pending.attemptSentAt + hedgeDelay - now; remaining > 0 {
			return remaining
		}
		if pending.isRegional && pending.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
			c.hedgeCall(pending, now)
		}
	}
	return hedgeDelay
}

func (c *Client) hedgeStalledCalls(stalled *connection, now time.Duration) {
	for pending := range stalled.inFlight.iterateCalls() {
		c.hedgeCall(pending, now)
	}
}

// isHedgeable excludes the operations whose repetition is expensive.
func (p *call) isHedgeable() bool {
	if p.wasHedged || p.getSizeBytes() >= minLargeBytes {
		return false
	}
	switch p.operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_GET, cutlinev1.OperationType_OPERATION_TYPE_LIST,
		cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_DELETE,
		cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		return true
	default:
		return false
	}
}

// hedgeCall queues a hedge of pending, which is in flight, if a connection and the budget allow that.
func (c *Client) hedgeCall(pending *call, now time.Duration) {
	// A backlog shows that the nodes are overloaded.
	if !pending.isHedgeable() || now > pending.sendBy || pending.backlog.countCalls() > 0 {
		return
	}
	var excludedBuffer [4]*endpoint
	excluded := append(append(excludedBuffer[:0], pending.connection.endpoint), pending.failedEndpoints...)
	carrier := c.selectBypass(pending.connection, c.directRoutes.findRoute(pending.operation.Key).replicas, excluded, now)
	if carrier == nil || !c.hedgeBudget.AdmitHedge(now) {
		return
	}
	pending.wasHedged = true
	pending.hedge = &call{
		original: pending, operation: pending.operation, backlog: pending.backlog, wasHedged: true,
		sendBy: pending.sendBy, expiresAt: pending.expiresAt, failureCount: pending.failureCount,
	}
	carrier.hedges = append(carrier.hedges, pending.hedge)
	carrier.queuedBytes += pending.getSizeBytes()
	c.requestSend(carrier, now)
}

// appendHedges starts the hedges of the next batch, and returns how many it has taken from carrier.hedges.
func (c *Client) appendHedges(frame []byte, carrier *connection, now time.Duration) (extended []byte, takenCount int) {
	for ; takenCount < min(len(carrier.hedges), cutlinev1.MaxBatchOperations) && len(frame) < frames.SplitBytes; takenCount++ {
		if hedge := carrier.hedges[takenCount]; hedge.original != nil && now <= hedge.sendBy {
			timeout := c.startAttempt(hedge, carrier, now)
			frame = hedge.operation.AppendAttempt(frame, convertTimeout(timeout))
		}
	}
	clear(carrier.hedges[:takenCount])
	carrier.hedges = carrier.hedges[takenCount:]
	return frame, takenCount
}

// cancelHedge ends the hedge of p. Unless isDefinite, a hedge that was sent may still take effect.
func (p *call) cancelHedge(isDefinite bool) {
	hedge := p.hedge
	p.hedge, hedge.original = nil, nil
	if hedge.connection != nil {
		hedge.endAttempt(isDefinite)
		p.isUncertain = p.isUncertain || hedge.isUncertain
	}
}

// adoptHedge ends the own attempt of p, and makes its hedge, which is in flight, the attempt of p.
func (p *call) adoptHedge(isDefinite bool) {
	hedge := p.hedge
	p.hedge, hedge.original = nil, nil
	p.endAttempt(isDefinite)
	p.connection = hedge.connection
	p.attemptSentAt, p.attemptExpiresAt = hedge.attemptSentAt, hedge.attemptExpiresAt
	p.connection.inFlight.replaceCall(hedge, p)
	p.connection.nextExpiryAt = min(p.connection.nextExpiryAt, p.expiresAt, p.attemptExpiresAt)
}

// resolveHedge takes a result for p, which is a hedge or has one. It returns the call whose attempt in flight has that
// result, or nil if the call waits for its other attempt.
func (p *call) resolveHedge(isApplied, isDefinite bool) *call {
	original := p.original
	switch {
	case original != nil && isApplied:
		original.adoptHedge(false)
		return original
	case original != nil:
		original.cancelHedge(isDefinite)
		return nil
	case !isApplied && p.hedge.connection != nil && !p.hedge.connection.isClosed:
		p.adoptHedge(isDefinite)
		return nil
	default:
		return p
	}
}
