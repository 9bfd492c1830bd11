package client

import (
	"cmp"
	"container/heap"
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

// callKind determines who owns a call and its result.
type callKind uint8

const (
	// The callback of an owningKind call gets a copy of the result. The call then returns to callPool.
	owningKind callKind = iota
	// borrowingKind is owningKind without the copy.
	borrowingKind
	// A blockingKind call is part of a blockingCall, whose goroutine may reuse it while the callback still runs.
	blockingKind
)

// call is one operation on keys, across all its attempts. From admitCall until it is finished, it
// is in exactly one of Client.backlogs, Client.delayed, Client.throttled, connection.queue and
// connection.inFlight. A call that its context has ended may remain in the first four.
type call struct {
	operation cutlinev1.PreparedOperation
	callerID  uint64
	done      func(*cutlinev1.Result)
	// callbackState is memory that done reads. It may be empty.
	callbackState cpucache.Range

	// No attempt starts after sendBy, and the call fails at expiresAt.
	sendBy, expiresAt time.Duration
	retryAt           time.Duration
	// attemptExpiresAt is when the attempt in flight counts as lost.
	attemptExpiresAt time.Duration
	attemptSentAt    time.Duration
	queuedAt         time.Duration
	// windowBytes is the share of the window of backlog that the queued or running attempt holds.
	backlog     *backlog
	windowBytes int
	// connection carries the attempt in flight; it is nil if there is none.
	connection *connection
	// hedge is set while a second attempt is queued or in flight. That has original instead (hedges.go).
	hedge, original *call

	failureCount int
	lastFailure  *cutlinev1.Error
	// avoidedEndpoint is not used for the next attempt if there is an alternative.
	avoidedEndpoint *endpoint
	failedEndpoints endpointSet
	// isUncertain is set once an attempt of a write has ended without a refusal.
	isUncertain bool
	// wasRouted is set once the call has been in the queue of a connection.
	wasRouted bool
	// isThrottled is set if the call moves to Client.throttled at retryAt.
	isThrottled bool
	// isRegional is set if a direct route shows that the key is in the region of the Client.
	isRegional bool
	wasHedged  bool
	kind       callKind

	// A finished call has either the result of a node, or a failure of the Client.
	result  *cutlinev1.Result
	failure *cutlinev1.Error
	// next links Client.submitted, and later the finished calls.
	next *call
}

func (p *call) isFinished() bool { return p.result != nil || p.failure != nil }

// isNearTimeout reports whether an attempt would get less time than a fifth of the response margin.
func (p *call) isNearTimeout(now time.Duration) bool { return p.sendBy-now < (p.expiresAt-p.sendBy)/5 }

var (
	callPool          = sync.Pool{New: func() any { return newPooledCall() }}
	failureResultPool = sync.Pool{New: func() any { return new(cutlinev1.Result) }}
)

// newPooledCall returns a call that shares its allocation, and so its page, with the buffer for a short key.
func newPooledCall() *call {
	allocated := new(struct {
		call   call
		buffer [120]byte
	})
	allocated.call.operation.SetBuffer(allocated.buffer[:])
	return &allocated.call
}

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
	c.startCall(operation, cmp.Or(timeout, c.config.Timeout), done, owningKind, cpucache.Range{})
}

// SubmitBorrowing is Submit without allocations: the result, and all memory that it
// references other than its Error, is valid only until done returns. Results may share
// an Error, so done must not modify it.
func (c *Client) SubmitBorrowing(operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result)) {
	c.startCall(operation, cmp.Or(timeout, c.config.Timeout), done, borrowingKind, cpucache.Range{})
}

// startCall implements Submit.
func (c *Client) startCall(
	operation *cutlinev1.Operation, timeout time.Duration, done func(*cutlinev1.Result), kind callKind,
	callbackState cpucache.Range,
) {
	pending := callPool.Get().(*call)
	pending.done = done
	pending.kind = kind
	pending.callbackState = callbackState
	pending.callerID = operation.GetId()
	pending.failure = operation.Validate()
	if pending.failure != nil {
		c.runImmediateCallbacks(pending)
		return
	}
	now := c.prepareCall(pending, operation, timeout)
	c.mutex.Lock()
	defer c.finishSubmission()
	c.admitCall(pending, now)
}

// prepareCall stores operation, which is valid, in pending, which is unused. It does not need the mutex.
func (c *Client) prepareCall(pending *call, operation *cutlinev1.Operation, timeout time.Duration) (now time.Duration) {
	now = c.getElapsed()
	timeout = min(timeout, maxOperationTimeout)
	if operation.HasReadBounds() {
		pending.operation.Prepare(operation, c.findOwnRevision(operation))
	} else {
		pending.operation.Prepare(operation, c.GetHighestRevision())
	}
	pending.expiresAt = now + timeout
	pending.sendBy = pending.expiresAt - getResponseMargin(timeout)
	pending.backlog = c.selectBacklog(pending)
	return now
}

// admitCall routes pending, which is prepared, or fails it if Config.MaxOutstanding is exceeded.
func (c *Client) admitCall(pending *call, now time.Duration) {
	c.outstandingCount++
	pending.backlog.window.RecordSubmission()
	c.directRoutes.operationCount++
	c.hedgeBudget.RecordRequest()
	if c.outstandingCount > c.config.MaxOutstanding {
		c.failCall(pending, c.limitFailure)
		return
	}
	c.routeCall(pending, now)
	c.requestTicks(now)
}

// resetCall makes p unused.
func (p *call) resetCall() {
	p.operation.Reset()
	*p = call{operation: p.operation}
}

// startAttempt registers an attempt of pending on carrier, and returns its timeout.
func (c *Client) startAttempt(pending *call, carrier *connection, now time.Duration) time.Duration {
	operation := &pending.operation
	if operation.Type.IsWrite() && !operation.HasRequestID {
		var requestID [cutlinev1.RequestIDBytes]byte
		binary.LittleEndian.PutUint64(requestID[:8], c.random.Uint64())
		binary.LittleEndian.PutUint64(requestID[8:], c.random.Uint64())
		operation.SetRequestID(requestID[:], carrier.clock.convertElapsed(pending.expiresAt+deadlineSlack))
	}
	timeout := min(pending.sendBy-now, getAttemptTimeout(pending.failureCount))
	pending.attemptSentAt, pending.attemptExpiresAt = now, now+timeout+attemptGracePeriod
	pending.connection = carrier
	carrier.nextExpiryAt = min(carrier.nextExpiryAt, pending.expiresAt, pending.attemptExpiresAt)
	carrier.inFlight.addCall(pending)
	return timeout
}

// endAttempt unregisters the attempt in flight. Unless isDefinite, the attempt may
// take effect.
func (p *call) endAttempt(isDefinite bool) {
	p.connection.inFlight.removeCall(p)
	p.connection = nil
	p.isUncertain = p.isUncertain || (!isDefinite && p.operation.Type.IsWrite())
	if p.hedge != nil {
		p.cancelHedge(false)
	}
}

// handleResult finishes or retries pending, whose attempt has ended with result.
func (c *Client) handleResult(pending *call, result *cutlinev1.Result, now time.Duration) {
	source, failure := pending.connection.endpoint, result.Error
	mayBeStale := pending.mayBeFromBeforeFreeze(source)
	pending.connection.roundTrip = min(pending.connection.roundTrip, now-pending.attemptSentAt)
	code, window := failure.GetCode(), &pending.backlog.window
	// Only these results come from the log of the cell, which deduplicates attempts.
	isApplied := failure == nil || code == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND ||
		code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED ||
		(code == cutlinev1.ErrorCode_ERROR_CODE_INVALID && result.Revision != 0)
	isDefinite := isApplied || code.IsRefusal() || code == cutlinev1.ErrorCode_ERROR_CODE_INVALID ||
		code == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	if failure.GetNodeWide() {
		source.overloadedUntil = now + overloadMemory
	}
	if pending.hedge != nil || pending.original != nil {
		if pending = pending.resolveHedge(isApplied, isDefinite); pending == nil {
			return
		}
	}
	pending.endAttempt(isDefinite)
	isSpilling := false
	if failure.GetNodeWide() {
		isSpilling = c.canSpillOver(pending, source, now)
		// The window covers both connections, and refusing a small call costs a node little.
		if !isSpilling || pending.windowBytes >= minLargeBytes {
			window.RecordOverload(pending.windowBytes, time.Duration(failure.RetryAfterMs)*time.Millisecond, now)
		}
	}
	switch {
	case isApplied && mayBeStale:
		c.repeatWithMinStaleness(pending, now)
	case isApplied:
		window.RecordService(pending.windowBytes)
		source.recordSuccess(now)
		c.retryBudget.recordSuccess()
		c.replaceServedCall(pending, now)
		if pending.operation.Type.IsWrite() {
			c.ownWrites.recordOperation(&pending.operation, result.Revision)
		}
		c.finishCall(pending, result)
	case isSpilling && (pending.windowBytes < minLargeBytes || !window.IsShedding()):
		pending.avoidedEndpoint = source
		c.spillCall(pending, failure, now)
	case failure.GetNodeWide() && window.IsShedding() && !pending.isUncertain:
		c.finishCall(pending, result)
	case isRetryable(code) && (code != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED || c.retryBudget.takeRetry(now)):
		c.retryCall(pending, source, failure, now)
	case c.canThrottle(failure):
		c.throttleCall(pending, source, failure, now)
	case pending.isUncertain:
		c.failCall(pending, c.failures.getFinalFailure("an attempt may have taken effect", failure, true))
	default:
		c.finishCall(pending, result)
	}
}

// prepareRetry sets the time of the next attempt of pending after a failure on source. If that attempt could not
// finish in time, it fails pending and returns false.
func (c *Client) prepareRetry(pending *call, source *endpoint, failure *cutlinev1.Error, now time.Duration) bool {
	pending.avoidedEndpoint = c.recordFailure(source, failure, now)
	c.addFailedEndpoint(&pending.failedEndpoints, pending.avoidedEndpoint, now)
	pending.releaseWindow()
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
	return len(c.delayed)+c.throttled.count > c.config.MaxOutstanding/2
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
	c.delayCall(pending, now)
}

// delayCall keeps pending until its retryAt.
func (c *Client) delayCall(pending *call, now time.Duration) {
	heap.Push(&c.delayed, pending)
	c.scheduleTimer(pending.retryAt, now)
}

func (c *Client) expireCall(pending *call) { c.abandonCall(pending, timeoutReason) }

// abandonCall fails pending for reason, unless it is finished.
func (c *Client) abandonCall(pending *call, reason string) {
	if pending.isFinished() {
		return
	}
	lastFailure := pending.lastFailure
	if pending.connection != nil {
		lastFailure = cmp.Or(lastFailure, pending.connection.silenceFailure)
		pending.endAttempt(false)
	} else if lastFailure == nil && c.primary == nil && !c.isClosed {
		lastFailure = c.getConnectionFailure()
	}
	c.failCall(pending, c.failures.getFinalFailure(reason, lastFailure, pending.isUncertain))
}

// runCallback passes on the result, which may be in the buffer of a connection. It does
// not need the mutex.
func (p *call) runCallback() {
	result := p.result
	if result == nil {
		result = failureResultPool.Get().(*cutlinev1.Result)
		defer failureResultPool.Put(result)
		*result = cutlinev1.Result{Error: p.failure}
	}
	result.Id = p.callerID
	switch p.kind {
	case blockingKind:
		p.done(result)
		return
	case owningKind:
		p.done(result.Clone())
	case borrowingKind:
		p.done(result)
	}
	// The next user of p writes this buffer, which has been unused since the last attempt.
	cpucache.PrefetchSlice(p.operation.Key, cpucache.LineBytes)
	p.resetCall()
	callPool.Put(p)
}

// finishCall ends pending with the result of a node.
func (c *Client) finishCall(pending *call, result *cutlinev1.Result) {
	pending.result = result
	c.scheduleCallback(pending)
}

// failCall ends pending with failure, which other calls may share.
func (c *Client) failCall(pending *call, failure *cutlinev1.Error) {
	pending.failure = failure
	c.scheduleCallback(pending)
}

func (c *Client) scheduleCallback(pending *call) {
	cpucache.PrefetchClosure(pending.done)
	pending.callbackState.PrefetchLines()
	pending.releaseWindow()
	if c.firstFinished == nil {
		c.firstFinished = pending
	} else {
		c.lastFinished.next = pending
	}
	c.lastFinished = pending
	c.outstandingCount--
}
