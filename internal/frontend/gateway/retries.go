package gateway

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	retryInterval      = 4 * time.Millisecond
	maxRetryDelay      = 48 * time.Millisecond
	largeRetryInterval = 16 * time.Millisecond
	// maxRetryBytes bounds the calls of a loop that wait for a retry, so that an unavailable cell does
	// not use up what its streams admit.
	maxRetryBytes = 8 << 20
)

// retryQueue holds the calls of one FrontEnd between two attempts. It has one timer for all of them.
type retryQueue struct {
	waiting   []waitingRetry
	sizeBytes int
	timer     executor.Timer
}

type waitingRetry struct {
	call *call
	// dueAt is an elapsed time.
	dueAt time.Duration
}

func getRetryDelay(failureCount int) time.Duration {
	return min(time.Duration(failureCount)*retryInterval, maxRetryDelay)
}

// scheduleRetry returns false if c has no time for another attempt, or the queue is full.
func (c *call) scheduleRetry() bool {
	retries := &c.front.retries
	now := c.front.config.Clock.GetElapsed()
	dueAt := now + getRetryDelay(int(c.failureCount))
	c.failureCount++
	if c.credit.IsHeld() {
		admission, _ := c.selectAdmission()
		admission.RecordFailure(&c.credit, now)
	}
	isExpired := c.operation.Deadline != 0 && c.front.gateway.GetClusterTime() > c.operation.Deadline
	if dueAt+retryInterval >= c.deadline || isExpired || retries.sizeBytes > maxRetryBytes {
		return false
	}
	c.enterStage(tracing.StageBackoff, now)
	retries.waiting = append(retries.waiting, waitingRetry{call: c, dueAt: dueAt})
	retries.sizeBytes += c.getSizeBytes()
	if !retries.timer.IsSet() {
		retries.timer.Reset(retryInterval)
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
	dueAt := windows.nextLargeRetryAt.Load()
	return int64(now) >= dueAt && windows.nextLargeRetryAt.CompareAndSwap(dueAt, int64(now+largeRetryInterval))
}

func (f *FrontEnd) runRetries() {
	f.openTurn()
	var due []*call
	f.retries.waiting = slices.DeleteFunc(f.retries.waiting, func(waiting waitingRetry) bool {
		if waiting.dueAt > f.now || !waiting.call.acquireRetryToken(f.now) {
			return false
		}
		due = append(due, waiting.call)
		f.retries.sizeBytes -= waiting.call.getSizeBytes()
		return true
	})
	if len(f.retries.waiting) > 0 {
		f.retries.timer.Reset(retryInterval)
	}
	for _, c := range due {
		c.route = f.routes.findRoute(c.key)
		// The paired node resolves the routes of another pool or region.
		isPaired := c.route.usesPairedNode() && !c.route.spansRegions
		if !isPaired || c.scope != scopeOrigin || c.requiredNode != 0 {
			f.gateway.lookUpRoute(c.route, c.key)
		}
		f.startAttempt(c)
	}
}
