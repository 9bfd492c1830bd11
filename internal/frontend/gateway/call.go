package gateway

import (
	"bytes"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	retryInterval      = 4 * time.Millisecond
	maxRetryDelay      = 48 * time.Millisecond
	largeRetryInterval = 16 * time.Millisecond
	// maxRetryBytes bounds the calls that wait for a retry, so that an unavailable cell does
	// not use up what the front end admits.
	maxRetryBytes     = 8 << 20
	callOverheadBytes = 1 << 10
)

// callScope is how much of an operation's handling falls to this node. The values
// are part of the peer protocol.
type callScope uint8

const (
	// scopeOrigin: the operation came from a client.
	scopeOrigin callScope = iota
	// scopeRegion: it came from another region, and is routed and retried within this one.
	scopeRegion
	// scopeReplica: it gets one attempt on the local replica.
	scopeReplica
)

// call is one operation in progress. It has one attempt at a time, whose owner may modify it.
type call struct {
	gateway   *Gateway
	operation *cutlinev1.Operation
	id        uint64
	// The result goes to done, or to the process with originStartID behind origin.
	done          func(*cutlinev1.Result)
	origin        *link
	originStartID uint64
	route         *route
	// deadline and dueAt are elapsed times. dueAt is when a forwarded attempt times
	// out, or when the next attempt starts.
	deadline, dueAt time.Duration
	// sampledAt is the start of a call whose latency is measured, and otherwise 0.
	sampledAt time.Duration
	// listed holds the rows of the cells that a list has passed.
	listed *cutlinev1.Result

	requiredNode     directory.NodeID
	failureCount     int32
	scope            callScope
	isOutcomeUnknown bool
	// reservedBytes is the share of Gateway.largeWrites.
	reservedBytes int32
	// peerQuotaBytes is the quota that the forwarding node has given the cell, or 0.
	peerQuotaBytes int32
	credit         flow.Credit
}

// getSizeBytes returns what c counts towards the limits of a link or the retry queue.
func (c *call) getSizeBytes() int {
	return callOverheadBytes + len(c.operation.Key) + len(c.operation.End) + len(c.operation.Value)
}

// Prefetch implements replica.Attempt.Done.
func (c *call) Prefetch() { cpucache.PrefetchValue(c) }

// FinishAttempt ends the call or continues it with another attempt.
func (c *call) FinishAttempt(result *cutlinev1.Result) {
	switch code := result.Error.GetCode(); {
	case c.scope == scopeReplica:
	case code == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE || code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		c.isOutcomeUnknown = c.isOutcomeUnknown || code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
		if c.scheduleRetry() {
			return
		}
	case result.Error == errLinkBacklogged && c.isOutcomeUnknown:
		// Only another attempt can settle the outcome, so the call waits for a credit.
		if c.scheduleRetry() {
			return
		}
	case result.Error == nil && c.scope == scopeOrigin && c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST:
		if c.continueList(result) {
			return
		}
	}
	c.finishCall(result)
}

func (c *call) finishCall(result *cutlinev1.Result) {
	// Only the cell can settle an earlier attempt, and its errors carry a revision.
	if err := result.Error; c.isOutcomeUnknown && err != nil && result.Revision == 0 && err.Code != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		result = newFailure(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "an attempt may have taken effect; the last one failed: %s", err.Message)
	}
	c.releaseCredits(result)
	if c.sampledAt != 0 {
		c.recordLatency(result)
	}
	result.Id = c.id
	if c.origin != nil {
		c.origin.addReply(c.originStartID, c.route, result)
		return
	}
	if result.Error != nil && result.Revision == 0 {
		c.gateway.statistics.countFailure(result.Error.Code)
	}
	c.done(result)
}

// continueList prepends the earlier rows to result, and reports whether the list
// goes on in the next cell.
func (c *call) continueList(result *cutlinev1.Result) bool {
	remainingCount := int(c.operation.Limit) - len(result.Rows)
	if c.listed != nil {
		result.Counter = c.listed.Counter + 1
		result.Rows, result.Revision = append(c.listed.Rows, result.Rows...), max(result.Revision, c.listed.Revision)
	}
	if remainingCount <= 0 || len(result.NextKey) == 0 || !bytes.Equal(result.NextKey, c.route.cell.Range.End) || result.SizeVT() >= cutlinev1.PageBytes {
		return false
	}
	// After half of the timeout the page ends here, so that a list over many cells progresses.
	if c.deadline-c.gateway.config.Clock.GetElapsed() < cutlinev1.GetTimeout(c.operation.TimeoutMs)/2 {
		return false
	}
	batch, result := c.gateway.newBatch(), result.CloneVT()
	c.listed, c.route, c.failureCount = result, batch.routes.findRoute(result.NextKey), 0
	c.operation = &cutlinev1.Operation{Type: c.operation.Type, Key: result.NextKey, End: c.operation.End, Limit: uint32(remainingCount), TimeoutMs: c.operation.TimeoutMs}
	batch.startAttempt(c)
	batch.submitAttempts()
	return true
}

// retryQueue holds the calls between two attempts. It has one timer for all of them.
type retryQueue struct {
	mutex     sync.Mutex
	calls     []*call
	sizeBytes int
}

func getRetryDelay(failureCount int) time.Duration {
	return min(time.Duration(failureCount)*retryInterval, maxRetryDelay)
}

func (c *call) scheduleRetry() bool {
	g := c.gateway
	c.dueAt = g.config.Clock.GetElapsed() + getRetryDelay(int(c.failureCount))
	c.failureCount++
	if c.credit.IsHeld() {
		admission, _ := c.selectAdmission()
		admission.RecordFailure(&c.credit, g.config.Clock.GetElapsed())
	}
	isExpired := c.operation.Deadline != 0 && g.GetClusterTime() > c.operation.Deadline
	g.retries.mutex.Lock()
	defer g.retries.mutex.Unlock()
	if c.dueAt+retryInterval >= c.deadline || isExpired || g.retries.sizeBytes > maxRetryBytes {
		return false
	}
	g.retries.calls, g.retries.sizeBytes = append(g.retries.calls, c), g.retries.sizeBytes+c.getSizeBytes()
	if len(g.retries.calls) == 1 {
		g.config.Loop.PostAfter(retryInterval, g.runRetries)
	}
	return true
}

// acquireRetryToken reports whether c may make its next attempt now. While a cell serves nothing, only one large write
// per largeRetryInterval tries it. All of them together would saturate the links to its nodes.
func (c *call) acquireRetryToken(now time.Duration) bool {
	if len(c.operation.Value) < flow.MinCountedBytes || !c.credit.IsHeld() || c.failureCount == 1 {
		return true
	}
	windows := c.route.windows
	if now-windows.writes.GetLastServiceTime() <= maxRetryDelay || now+2*retryInterval >= c.deadline {
		return true
	}
	if now < windows.nextLargeRetryAt {
		return false
	}
	windows.nextLargeRetryAt = now + largeRetryInterval
	return true
}

func (g *Gateway) runRetries() {
	batch := g.newBatch()
	var due []*call
	g.retries.mutex.Lock()
	g.retries.calls = slices.DeleteFunc(g.retries.calls, func(c *call) bool {
		if c.dueAt > batch.now || !c.acquireRetryToken(batch.now) {
			return false
		}
		due, g.retries.sizeBytes = append(due, c), g.retries.sizeBytes-c.getSizeBytes()
		return true
	})
	if len(g.retries.calls) > 0 {
		g.config.Loop.PostAfter(retryInterval, g.runRetries)
	}
	g.retries.mutex.Unlock()
	for _, c := range due {
		// The paired node resolves the routes of another region.
		if c.route = batch.routes.findRoute(c.operation.Key); c.route.remoteNodes == nil || c.scope != scopeOrigin || c.requiredNode != 0 {
			g.lookUpRoute(c.route, c.operation.Key)
		}
		batch.startAttempt(c)
	}
	batch.submitAttempts()
}
