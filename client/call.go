package client

import (
	"cmp"
	"container/heap"
	"context"
	"encoding/binary"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	// deadlineSlack is added to the deadline of a write, so that the clock offset
	// between nodes does not expire it before its timeout.
	deadlineSlack = time.Second
	// maxOperationTimeout keeps deadlines within MaxTimeout on a node whose clock is behind.
	maxOperationTimeout = cutlinev1.MaxTimeout - 5*deadlineSlack
	timeoutReason       = "timed out"
)

// call is one operation on keys, across all its attempts. Until it is finished, it
// is in exactly one of Client.unrouted, Client.delayed, Client.deferred, Client.throttled,
// connection.queue and connection.inFlight. A finished call may remain in the first five.
type call struct {
	// operation has the ID and the timeout of the current attempt.
	operation cutlinev1.Operation
	requestID [cutlinev1.RequestIDBytes]byte
	callerID  uint64
	done      func(*cutlinev1.Result)
	// isBorrowing is set if done does not retain the result, and nothing else references the call.
	isBorrowing bool

	// No attempt starts after sendBy, and the call fails at expiresAt.
	sendBy, expiresAt time.Duration
	retryAt           time.Duration
	// attemptExpiresAt is when the attempt in flight counts as lost.
	attemptExpiresAt time.Duration
	attemptSentAt    time.Duration
	queuedAt         time.Duration
	// windowBytes is the share of Client.sendWindow that the queued or running attempt holds.
	windowBytes int
	// connection carries the attempt in flight; it is nil if there is none.
	connection *connection

	failureCount int
	lastFailure  *cutlinev1.Error
	// avoidedEndpoint is not used for the next attempt if there is an alternative.
	avoidedEndpoint *endpoint
	failedEndpoints endpointSet
	// isUncertain is set once an attempt of a write has ended without a refusal.
	isUncertain bool

	// result is set when the call is finished.
	result       *cutlinev1.Result
	nextFinished *call
	// isAbandoned is set if the call may still be in a queue although it is finished.
	isAbandoned bool
}

var callPool = sync.Pool{New: func() any { return new(call) }}

// Submit starts operation without waiting, and without a goroutine or a timer of its
// own. A timeout of 0 means Config.Timeout; the maximum is 55 s.
//
// done runs exactly once, on any goroutine and possibly before Submit returns. It
// must not block, but may call Submit. It owns the result, whose Id is that of
// operation and whose Error is set on failure. The get of an absent key succeeds
// without a row.
//
// Submit neither modifies nor retains operation, but the memory that its fields
// reference must not change until done runs.
func (c *Client) Submit(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	c.startCall(operation, cmp.Or(timeout, c.config.Timeout), done, false)
}

// SubmitBorrowing is Submit without allocations: the result, and all memory that it
// references other than its Error, is valid only until done returns.
func (c *Client) SubmitBorrowing(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	c.startCall(operation, cmp.Or(timeout, c.config.Timeout), done, true)
}

// startCall implements Submit. It returns nil if operation is invalid.
func (c *Client) startCall(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result), isBorrowing bool) *call {
	if failure := operation.Validate(); failure != nil {
		c.runImmediateCallbacks(&call{done: done, result: &cutlinev1.Result{Id: operation.GetId(), Error: failure}})
		return nil
	}
	now := c.getElapsed()
	timeout = min(timeout, maxOperationTimeout)
	pending := callPool.Get().(*call)
	*pending = call{
		operation: cutlinev1.Operation{
			Type: operation.Type, Key: operation.Key, Value: operation.Value, IfRevision: operation.IfRevision,
			RequestId: operation.RequestId, Deadline: operation.Deadline, Delta: operation.Delta,
			Min: operation.Min, Max: operation.Max, End: operation.End, Limit: operation.Limit,
		},
		callerID: operation.Id, done: done, isBorrowing: isBorrowing,
		sendBy: now + timeout - getResponseMargin(timeout), expiresAt: now + timeout,
	}
	if operation.Type.IsWrite() {
		pending.operation.AfterRevision = max(operation.AfterRevision, c.GetHighestRevision())
	}

	c.mutex.Lock()
	defer c.finishSubmission()
	c.outstandingCount++
	c.sendWindow.RecordSubmission()
	if c.outstandingCount > c.config.MaxOutstanding {
		c.finishCall(pending, &cutlinev1.Result{Error: cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
			"the client has reached its limit of %d outstanding operations", c.config.MaxOutstanding)})
		return pending
	}
	c.routeCall(pending, now)
	c.requestTicks(now)
	return pending
}

// executeOperation runs operation until it finishes or ctx ends.
func (c *Client) executeOperation(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	if err := ctx.Err(); err != nil {
		return nil, &Error{Detail: newUnavailable("%v", err), cause: err}
	}
	results := make(chan *cutlinev1.Result, 1)
	pending := c.startCall(operation, c.getTimeout(ctx), func(result *cutlinev1.Result) { results <- result }, false)
	var result *cutlinev1.Result
	var cause error
	select {
	case result = <-results:
	case <-ctx.Done():
		c.mutex.Lock()
		if pending != nil && pending.result == nil {
			cause = ctx.Err()
			c.abandonCall(pending, cause.Error())
		}
		c.unlockAndFlush()
		result = <-results
	}
	if result.Error != nil {
		return nil, &Error{Detail: result.Error, cause: cause}
	}
	return result, nil
}

// routeCall queues the next attempt of pending.
func (c *Client) routeCall(pending *call, now time.Duration) {
	c.releaseWindow(pending)
	selected := c.selectUntriedConnection(pending.failedEndpoints, pending.avoidedEndpoint)
	switch {
	case pending.result != nil:
	case c.isClosed:
		c.abandonCall(pending, closedReason)
	case c.comparison.conflict != nil:
		c.finishCall(pending, &cutlinev1.Result{Error: c.findRejection()})
	case selected == nil || c.comparison.isPending:
		c.unrouted = append(c.unrouted, pending)
	case c.acquireWindow(pending, now):
		pending.queuedAt = now
		selected.queue = append(selected.queue, pending)
		selected.queuedBytes += pending.windowBytes
		c.requestSend(selected, now)
	}
}

// startAttempt registers an attempt of pending on carrier, and fills in its operation.
func (c *Client) startAttempt(pending *call, carrier *connection, now time.Duration) {
	operation := &pending.operation
	if operation.Type.IsWrite() && operation.Deadline == 0 {
		binary.LittleEndian.PutUint64(pending.requestID[:8], c.random.Uint64())
		binary.LittleEndian.PutUint64(pending.requestID[8:], c.random.Uint64())
		operation.RequestId = pending.requestID[:]
		operation.Deadline = carrier.clock.convertElapsed(pending.expiresAt + deadlineSlack)
	}
	timeout := min(pending.sendBy-now, getAttemptTimeout(pending.failureCount))
	operation.TimeoutMs = convertTimeout(timeout)
	pending.attemptSentAt, pending.attemptExpiresAt = now, now+timeout+attemptGracePeriod
	pending.connection = carrier
	carrier.nextExpiryAt = min(carrier.nextExpiryAt, pending.expiresAt, pending.attemptExpiresAt)
	carrier.inFlight.addCall(pending)
}

// endAttempt unregisters the attempt in flight. Unless isDefinite, the attempt may
// take effect.
func (p *call) endAttempt(isDefinite bool) {
	p.connection.inFlight.removeCall(p)
	p.connection = nil
	p.isUncertain = p.isUncertain || (!isDefinite && p.operation.Type.IsWrite())
}

// handleResult finishes or retries pending, whose attempt has ended with result.
func (c *Client) handleResult(pending *call, result *cutlinev1.Result, now time.Duration) {
	source, failure := pending.connection.endpoint, result.Error
	pending.connection.roundTrip = min(pending.connection.roundTrip, now-pending.attemptSentAt)
	code := failure.GetCode()
	// Only these results come from the log of the cell, which deduplicates attempts.
	isApplied := failure == nil || code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND ||
		code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED ||
		(code == cutlinev1.ErrorCode_ERROR_CODE_INVALID && result.Revision != 0)
	pending.endAttempt(isApplied || code.IsRefusal() || code == cutlinev1.ErrorCode_ERROR_CODE_INVALID ||
		code == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	if failure.GetNodeWide() {
		source.overloadedUntil = now + overloadMemory
		c.sendWindow.RecordOverload(pending.windowBytes, time.Duration(failure.RetryAfterMs)*time.Millisecond, now)
	}
	switch {
	case isApplied:
		c.sendWindow.RecordService(pending.windowBytes)
		source.recordSuccess(now)
		pending.sampleLatency(now)
		c.retryBudget.recordSuccess()
		c.replaceServedCall(pending, now)
		c.finishCall(pending, result)
	case failure.GetNodeWide() && c.sendWindow.IsShedding() && !pending.isUncertain:
		c.finishCall(pending, result)
	case failure.GetNodeWide() && c.canSpillOver(pending, source, now):
		pending.avoidedEndpoint = source
		c.spillCall(pending, failure, now)
	case isRetryable(code) && (code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED || c.retryBudget.takeRetry(now)):
		c.retryCall(pending, source, failure, now)
	case c.canThrottle(failure):
		c.throttleCall(pending, source, failure, now)
	case pending.isUncertain:
		c.finishCall(pending, &cutlinev1.Result{Error: newFinalFailure("an attempt may have taken effect", failure, true)})
	default:
		c.finishCall(pending, result)
	}
}

// prepareRetry sets the time of the next attempt of pending after a failure on source. If that attempt could not
// finish in time, it fails pending and returns false.
func (c *Client) prepareRetry(pending *call, source *endpoint, failure *cutlinev1.Error, now time.Duration) bool {
	pending.avoidedEndpoint = c.recordFailure(source, failure, now)
	c.addFailedEndpoint(&pending.failedEndpoints, pending.avoidedEndpoint, now)
	c.releaseWindow(pending)
	pending.failureCount++
	pending.lastFailure = failure
	pending.retryAt = now + getBackoff(c.random, pending.failureCount, failure)
	if pending.retryAt > pending.sendBy {
		c.abandonCall(pending, timeoutReason)
		return false
	}
	return true
}

// hasMaxWaitingCalls reports whether the calls that wait for a retry take half of Config.MaxOutstanding.
func (c *Client) hasMaxWaitingCalls() bool {
	return len(c.delayed)+len(c.throttled) > c.config.MaxOutstanding/2
}

// retryCall schedules the next attempt of pending after a failure on source, or fails it.
func (c *Client) retryCall(pending *call, source *endpoint, failure *cutlinev1.Error, now time.Duration) {
	if !c.prepareRetry(pending, source, failure, now) {
		return
	}
	// Only the refusal for an unreachable region has this code with a delay. Such calls must leave room for others.
	isUnreachable := failure.Code == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && failure.RetryAfterMs > 0
	if isUnreachable && c.hasMaxWaitingCalls() {
		c.abandonCall(pending, "too many operations are waiting for a retry")
		return
	}
	heap.Push(&c.delayed, pending)
	c.scheduleTimer(pending.retryAt, now)
}

// abandonCall fails pending for reason, unless it is finished.
func (c *Client) abandonCall(pending *call, reason string) {
	if pending.result != nil {
		return
	}
	pending.isAbandoned = true
	lastFailure := pending.lastFailure
	if pending.connection != nil {
		lastFailure = cmp.Or(lastFailure, newUnavailable("no response from %s", pending.connection.endpoint.address))
		pending.endAttempt(false)
	} else if lastFailure == nil && c.primary == nil && !c.isClosed {
		lastFailure = c.describeConnectionFailure()
	}
	c.finishCall(pending, &cutlinev1.Result{Error: newFinalFailure(reason, lastFailure, pending.isUncertain)})
}

// prefetchCallback prepares runCallback, since a callback usually reads its key. p may be nil.
func (p *call) prefetchCallback() {
	if p != nil {
		cpucache.PrefetchClosure(p.done)
		cpucache.PrefetchSlice(p.operation.Key, cpucache.LineBytes)
	}
}

// runCallback passes on the result, which may be in the buffer of a connection. It does
// not need the mutex.
func (p *call) runCallback() {
	if !p.isBorrowing {
		p.done(p.result.Clone())
		return
	}
	p.done(p.result)
	if !p.isAbandoned {
		*p = call{}
		callPool.Put(p)
	}
}

func (c *Client) finishCall(pending *call, result *cutlinev1.Result) {
	c.releaseWindow(pending)
	result.Id = pending.callerID
	pending.result = result
	if c.firstFinished == nil {
		c.firstFinished = pending
	} else {
		c.lastFinished.nextFinished = pending
	}
	c.lastFinished = pending
	c.outstandingCount--
}
