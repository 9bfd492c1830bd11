package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func newCellRefusal() *cutlinev1.Result {
	refusal := newFailure(overloaded)
	refusal.Error.RetryAfterMs = 20
	return refusal
}

func setRetryDebt(c *Client, debt int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retryBudget = retryBudget{debt: debt, refilledAt: c.getElapsed()}
}

func TestClosedLoopSlowsDownForOverloadedCell(t *testing.T) {
	t.Parallel()
	const workerCount, putsPerWorker = 200, 5
	var attemptCount atomic.Int64
	// The cell alternates between refusing 300 attempts and serving 400.
	c := connectClient(t, startNode(t, &fakeNode{isUnrecorded: true, handleOperation: func(*cutlinev1.Operation) *cutlinev1.Result {
		if (attemptCount.Add(1)+100)%700 < 300 {
			return newCellRefusal()
		}
		return &cutlinev1.Result{Revision: 1}
	}}))
	setRetryDebt(c, maxRetryDebt)
	var workers sync.WaitGroup
	var failureCount atomic.Int64
	for range workerCount {
		workers.Go(func() {
			for range putsPerWorker {
				if _, err := c.Put(limitTime(t, longTimeout), "key", nil); err != nil {
					failureCount.Add(1)
				}
			}
		})
	}
	if workers.Wait(); failureCount.Load() > 0 {
		t.Fatalf("%d of %d puts failed", failureCount.Load(), workerCount*putsPerWorker)
	}
}

func TestThrottledCallsAreBoundedAndExpire(t *testing.T) {
	t.Parallel()
	const putCount = 20
	node := startNode(t, &fakeNode{handleOperation: func(*cutlinev1.Operation) *cutlinev1.Result { return newCellRefusal() }})
	c := connectConfiguredClient(t, Config{MaxOutstanding: putCount}, node)
	setRetryDebt(c, 1<<40)
	var refusalCount, throttledCount atomic.Int64
	for range putCount {
		c.Submit(newLargePut(), 3*time.Second, func(result *cutlinev1.Result) {
			if result.Error.GetCode().IsRefusal() {
				refusalCount.Add(1)
			}
			if result.Error.GetMessage() != newCellRefusal().Error.Message {
				throttledCount.Add(1)
			}
		})
	}
	waitUntil(t, func() bool { return refusalCount.Load() == putCount })
	waitUntil(t, func() bool { return throttledCount.Load() >= putCount/2+1 })
	if attemptCount := len(node.getAttempts()); attemptCount != putCount || throttledCount.Load() != putCount/2+1 {
		t.Fatalf("%d puts caused %d attempts, and %d waited", putCount, attemptCount, throttledCount.Load())
	}
}

// The calls of a stalled cell are at both ends of the queue: some are about to time out, and the others keep returning.
func TestThrottledCallsAreReleasedInOrder(t *testing.T) {
	c := connectClient(t, startNode(t, &fakeNode{handleOperation: ignoreOperation}))
	c.mutex.Lock()
	defer c.unlockAndFlush()
	now := c.getElapsed()
	var calls []*call
	for _, remainingTime := range []time.Duration{maxResponseMargin / 2, longTimeout, longTimeout} {
		pending := &call{
			backlog: &c.backlogs[0], done: func(*cutlinev1.Result) {},
			sendBy: now + remainingTime, expiresAt: now + remainingTime + maxResponseMargin,
		}
		calls = append(calls, pending)
		c.outstandingCount++
		c.throttled.addCall(pending)
	}
	for index, expected := range calls {
		c.replaceServedCall(new(call), now)
		if !expected.wasRouted {
			t.Fatalf("%d served calls have not released the throttled call with index %d", index+1, index)
		}
	}
}
