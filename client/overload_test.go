package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// startLimitedNode serves one put per 5 ms, and refuses the others as a whole node.
func startLimitedNode(t *testing.T, attemptCount *atomic.Int64) *fakeNode {
	var nextServiceAt time.Time
	return startNode(t, &fakeNode{isUnrecorded: true, handleOperation: func(*cutlinev1.Operation) *cutlinev1.Result {
		attemptCount.Add(1)
		if time.Now().After(nextServiceAt) {
			nextServiceAt = time.Now().Add(5 * time.Millisecond)
			return &cutlinev1.Result{Revision: 1}
		}
		refusal := newFailure(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
		refusal.Error.NodeWide = true
		refusal.Error.RetryAfterMs = 5
		return refusal
	}})
}

func newLargePut() *cutlinev1.Operation {
	value := make([]byte, 64<<10)
	return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key"), Value: value}
}

func TestSustainedOverloadIsRefusedWithoutSending(t *testing.T) {
	t.Parallel()
	var attemptCount, shedCount atomic.Int64
	c := connectClient(t, startLimitedNode(t, &attemptCount))
	put := newLargePut()
	var submittedCount int64
	waitUntil(t, func() bool {
		submittedCount++
		c.Submit(put, 0, func(result *cutlinev1.Result) {
			if result.Error.GetMessage() == sheddingReason {
				shedCount.Add(1)
			}
		})
		return shedCount.Load() > 0
	})
	if attemptCount.Load() >= submittedCount {
		t.Fatalf("%d puts caused %d attempts", submittedCount, attemptCount.Load())
	}
}

func TestFiniteBurstWaitsForOverloadedNode(t *testing.T) {
	t.Parallel()
	c := connectClient(t, startLimitedNode(t, new(atomic.Int64)))
	var pending sync.WaitGroup
	for range 60 {
		pending.Add(1)
		c.Submit(newLargePut(), 0, func(result *cutlinev1.Result) {
			defer pending.Done()
			if result.Error != nil {
				t.Errorf("a put failed: %v", result.Error)
			}
		})
	}
	pending.Wait()
}

func TestFailoverUsesRetryBudget(t *testing.T) {
	const putCount = 20
	failing := startNode(t, &fakeNode{handleOperation: ignoreOperation})
	standby := startNode(t, &fakeNode{handleOperation: ignoreOperation})
	c := connectClient(t, failing, standby)
	for range putCount {
		c.Submit(newLargePut(), 0, func(*cutlinev1.Result) {})
	}
	waitUntil(t, func() bool { return len(failing.getAttempts()) >= putCount })
	failing.stopServer()
	waitUntil(t, func() bool { return len(standby.getAttempts()) >= putCount })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.retryBudget.debt != putCount*retryCost {
		t.Fatalf("the retry debt is %d; expected %d", c.retryBudget.debt, putCount*retryCost)
	}
}

func TestRefusedOperationSpillsToStandbyUntilThatRefuses(t *testing.T) {
	refuseOperation := func(*cutlinev1.Operation) *cutlinev1.Result {
		return &cutlinev1.Result{Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, NodeWide: true}}
	}
	primary := startNode(t, &fakeNode{handleOperation: refuseOperation})
	var isStandbyOverloaded atomic.Bool
	standby := startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		if isStandbyOverloaded.Load() {
			return refuseOperation(operation)
		}
		return &cutlinev1.Result{Revision: 1}
	}})
	c := connectClient(t, primary, standby)
	if _, err := c.Put(t.Context(), "key", nil); err != nil || len(standby.getAttempts()) != 1 {
		t.Fatalf("the put has error %v, after %d attempts on the standby", err, len(standby.getAttempts()))
	}

	isStandbyOverloaded.Store(true)
	c.Submit(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")}, 0, func(*cutlinev1.Result) {})
	waitUntil(t, func() bool { return len(primary.getAttempts()) >= 5 })
	if attemptCount := len(standby.getAttempts()); attemptCount != 2 {
		t.Fatalf("the overloaded standby had %d attempts, expected 2", attemptCount)
	}
}
