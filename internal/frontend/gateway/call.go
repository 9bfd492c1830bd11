package gateway

import (
	"bytes"
	"time"
	"unsafe"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	codeUnavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	codeUnknown     = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN

	callOverheadBytes = 1 << 10
	// A key of up to shortKeyBytes is stored in its call. With its index in the freeList, a call fills five cache lines.
	shortKeyBytes = 5*cpucache.LineBytes - unsafe.Sizeof(indexedValue[callState]{})
)

// callScope is how much of an operation's handling falls to this node. The values
// are part of the peer protocol.
type callScope uint8

const (
	// scopeOrigin: the operation came from a client.
	scopeOrigin callScope = iota
	// scopeRegion: it came from another region or pool, or is relayed, and is routed and retried within this region.
	scopeRegion
	// scopeReplica: it gets one attempt on the local replica.
	scopeReplica
)

// call is one operation in progress on a FrontEnd. It has one attempt at a time, and is reused after finishCall.
type call struct {
	callState
	shortKey [shortKeyBytes]byte
}

// callState is zero in a spare call.
type callState struct {
	front *FrontEnd
	// operation is sharedGet, or that of copied.
	operation *cutlinev1.Operation
	copied    *copiedOperation
	key       []byte
	route     *route
	id        uint64
	// The result goes to origin if a peer has forwarded the operation, and otherwise to caller.
	caller Caller
	origin *origin
	// queriedCell is the cell whose claim origin can check, or 0.
	queriedCell directory.GroupID
	// deadline and startedAt are elapsed times.
	deadline  time.Duration
	startedAt time.Duration
	credit    flow.Credit

	requiredNode directory.NodeID
	// forwardedTo is the peer that has the current attempt, or 0.
	forwardedTo  directory.NodeID
	failureCount int32
	// reservedBytes is the share of Gateway.largeWrites.
	reservedBytes int32
	scope         callScope
	// random is uniformly distributed.
	random           uint8
	isStreamed       bool
	isOutcomeUnknown bool
	// needsQuorumRound is set once a claim for the read has been rejected.
	needsQuorumRound bool
	boundedStage     boundedStage
	// stage is tracing.StageNone until enterStage is called.
	stage tracing.Stage
	// isThrottleSample is set if the throttle of background work receives the latency of the call.
	isThrottleSample bool
}

// newCall returns a call that the caller passes to startCall.
func (f *FrontEnd) newCall(id uint64, timeout time.Duration) *call {
	f.sharing.recordCall()
	f.openTurn()
	f.callCount++
	c := f.memory.calls.takeValue()
	c.front = f
	c.id = id
	c.deadline = f.now + timeout
	c.random = hashCall(f.now, f.callCount)
	c.startedAt = f.now
	c.isThrottleSample = c.random == 0 || f.gateway.isExtraSample(f.now)
	return c
}

// getSizeBytes returns what c counts towards the limits of a link or the retry queue.
func (c *call) getSizeBytes() int {
	return callOverheadBytes + len(c.key) + len(c.operation.End) + len(c.operation.Value)
}

// isReroutable reports whether the current attempt of c may be abandoned for one on another replica if it is late.
func (c *call) isReroutable() bool {
	isGet := c.operation == sharedGet || c.isSnapshotGet()
	// By the measure of one region, every read that needs another one is late.
	hasFasterReplica := c.requiredNode == 0 && c.scope != scopeReplica && !c.route.spansRegions
	return isGet && c.failureCount == 0 && hasFasterReplica
}

// Prefetch implements replica.ReadHandler.
func (c *call) Prefetch(batch *cpucache.Batch) {
	cpucache.AddPrefix(batch, c, unsafe.Sizeof(callState{}))
}

// FinishRead implements replica.ReadHandler.
func (c *call) FinishRead(result *cutlinev1.Result, claim multiraft.LeaderClaim) {
	if c.scope == scopeReplica {
		c.finishCall(result, claim)
	} else {
		c.FinishAttempt(result)
	}
}

// FinishAttempt ends the call or continues it with another attempt.
func (c *call) FinishAttempt(result *cutlinev1.Result) {
	if c.scope == scopeReplica || !c.continueCall(result) {
		c.finishCall(result, multiraft.LeaderClaim{})
	}
}

func (c *call) failAttempt(code cutlinev1.ErrorCode, format string, arguments ...any) {
	c.FinishAttempt(newFailure(code, format, arguments...))
}

// continueCall reports whether it has arranged a further attempt after result.
func (c *call) continueCall(result *cutlinev1.Result) bool {
	if c.boundedStage != stageUnbounded && c.continueBoundedRead(result) {
		return true
	}
	if result.Error == nil {
		c.operation.LimitCellEnd(result)
		isList := c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST
		// A page with bounds ends with its cell, so that it has one revision.
		mayContinue := c.scope == scopeOrigin && c.boundedStage == stageUnbounded
		return isList && mayContinue && c.continueList(result)
	}
	switch code := result.Error.Code; {
	case c.isSnapshotGet():
		c.front.repeatSnapshotGet(c)
		return true
	case code == codeUnknown:
		c.isOutcomeUnknown = true
		// A cell that has applied a renewal answers each further attempt alike, and the other leases of its request would wait.
		isFinal := result.Revision != 0 && c.operation.Type == cutlinev1.OperationRenewLease
		return !isFinal && c.scheduleRetry()
	case code == codeUnavailable:
		return c.repeatThroughLog(result.Error) || !isVoteAhead(result.Error) && c.scheduleRetry()
	case c.isOutcomeUnknown && result.Error.Message == errLinkBacklogged.Message:
		// Only another attempt can settle the outcome, so the call waits for a credit. The error of a relay is a decoded copy.
		return c.scheduleRetry()
	default:
		return c.coordinateRefusedTxn(result)
	}
}

// failCall ends c without a further attempt.
func (c *call) failCall(err *cutlinev1.Error) {
	refusal := &c.front.memory.refusal
	*refusal = cutlinev1.Result{Error: err}
	c.finishCall(refusal, multiraft.LeaderClaim{})
}

func (c *call) finishCall(result *cutlinev1.Result, claim multiraft.LeaderClaim) {
	f := c.front
	if result.Error != nil && c.scope == scopeOrigin {
		c.explainRefusal(result)
	}
	// Only the cell can settle an earlier attempt, and its errors carry a revision.
	if err := result.Error; c.isOutcomeUnknown && err != nil && result.Revision == 0 && err.Code != codeUnknown {
		result = newFailure(codeUnknown, "an attempt may have taken effect; the last one failed: %s", err.Message)
	}
	if c.isOutcomeUnknown {
		f.gateway.failedRetries.recordRetry(c.operation, result)
	}
	c.recordOutcome(result.Revision, result.Error.GetCode())
	result.Id = c.id
	if c.origin != nil {
		f.addReply(c.origin, c.route, result, claim)
	} else {
		if result.Error != nil && result.Revision == 0 && !c.isFreshnessProbe() {
			f.gateway.statistics.countFailure(result.Error.Code)
		}
		c.caller.Receiver.FinishOperation(c.caller.Tag, result)
	}
	f.memory.releaseCall(c)
}

// recordOutcome precedes the release of c. revision is 0 unless the result is from a cell.
func (c *call) recordOutcome(revision int64, code cutlinev1.ErrorCode) {
	c.releaseCredits(revision != 0)
	t := &c.front.tracer
	if !t.isTurnOpen {
		c.front.openTracerTurn()
	}
	isSample := c.isThrottleSample || t.recorder.Samples.IsSelected(c.random) && c.origin == nil
	if isSlow := c.countLatency(code); isSlow || isSample || c.stage != tracing.StageNone {
		c.traceCall(revision, code)
	}
}

// continueList prepends the earlier rows to result, and reports whether the list
// goes on in the next cell.
func (c *call) continueList(result *cutlinev1.Result) bool {
	remainingCount := int(c.operation.Limit) - len(result.Rows)
	if listed := c.copied.listed; listed != nil {
		result.Counter = listed.Counter + 1
		result.Rows = append(listed.Rows, result.Rows...)
		result.Revision = max(result.Revision, listed.Revision)
		if trimListPage(result) {
			return false
		}
	}
	endsWithCell := len(result.NextKey) > 0 && bytes.Equal(result.NextKey, c.route.cell.Range.End)
	if remainingCount <= 0 || !endsWithCell || result.SizeVT() >= cutlinev1.PageBytes {
		return false
	}
	// After half of the timeout the page ends here, so that a list over many cells progresses.
	if c.deadline-c.front.config.Clock.GetElapsed() < cutlinev1.GetTimeout(c.operation.TimeoutMs)/2 {
		return false
	}
	c.copied.listed = result.CloneVT()
	c.key = c.copied.listed.NextKey
	c.operation.Key = c.key
	c.operation.Limit = uint32(remainingCount)
	c.failureCount = 0
	c.front.restartCall(c)
	return true
}

// trimListPage ends page after the row with which it reaches PageBytes, and reports whether that has removed rows.
func trimListPage(page *cutlinev1.Result) bool {
	sizeBytes := 0
	for index, row := range page.Rows {
		if sizeBytes >= cutlinev1.PageBytes {
			page.Rows, page.NextKey = page.Rows[:index], row.Key
			return true
		}
		sizeBytes += len(row.Key) + len(row.Value)
	}
	return false
}

func newFailure(code cutlinev1.ErrorCode, format string, arguments ...any) *cutlinev1.Result {
	return &cutlinev1.Result{Error: cutlinev1.Errorf(code, format, arguments...)}
}
