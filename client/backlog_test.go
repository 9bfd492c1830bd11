package client

import (
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func newSmallPut() *cutlinev1.Operation {
	return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key")}
}

func TestBacklogOfOutageIsSentGradually(t *testing.T) {
	t.Parallel()
	const putCount = 20_000
	var attemptCount, servedCount atomic.Int64
	node := &fakeNode{isUnrecorded: true, handleOperation: func(*cutlinev1.Operation) *cutlinev1.Result {
		attemptCount.Add(1)
		return &cutlinev1.Result{Revision: 1}
	}}
	node.hasNoTime.Store(true)
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, node).address}})
	var firstWindowCount int
	for range putCount {
		c.Submit(newSmallPut(), 0, func(result *cutlinev1.Result) {
			if result.Error != nil {
				t.Errorf("a put failed: %v", result.Error)
			}
			if servedCount.Load() == 0 {
				c.mutex.Lock()
				firstWindowCount = putCount - c.backlogs[0].countCalls()
				c.mutex.Unlock()
			}
			servedCount.Add(1)
		})
	}
	submittedAt := c.getElapsed()
	waitUntil(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.lastTickAt > submittedAt
	})
	node.hasNoTime.Store(false)
	waitUntil(t, func() bool { return servedCount.Load() == putCount })
	if firstWindowCount > putCount/10 || attemptCount.Load() != putCount {
		t.Fatalf("%d of %d puts had left the backlog at the first result, and there were %d attempts",
			firstWindowCount, putCount, attemptCount.Load())
	}
}

func TestFailedCallsShareErrorsOfTheirOwnClass(t *testing.T) {
	t.Parallel()
	const pairCount = 100
	c := connectClient(t, startNode(t, &fakeNode{isUnrecorded: true, handleOperation: ignoreOperation}))
	putFailures := make(chan *cutlinev1.Error, pairCount)
	getFailures := make(chan *cutlinev1.Error, pairCount)
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")}
	for range pairCount {
		c.SubmitBorrowing(newSmallPut(), 2*time.Second, func(result *cutlinev1.Result) { putFailures <- result.Error })
		c.SubmitBorrowing(get, 2*time.Second, func(result *cutlinev1.Result) { getFailures <- result.Error })
	}
	distinct := map[*cutlinev1.Error]bool{}
	for range pairCount {
		putFailure, getFailure := <-putFailures, <-getFailures
		checkError(t, ConvertError(putFailure), ErrOutcomeUnknown)
		checkError(t, ConvertError(getFailure), ErrRefused)
		distinct[putFailure] = true
		distinct[getFailure] = true
	}
	if len(distinct) > pairCount/10 {
		t.Fatalf("%d timeouts have %d distinct errors", 2*pairCount, len(distinct))
	}
}
