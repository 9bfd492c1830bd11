package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	success         = cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED
	invalid         = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	unavailable     = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	overloaded      = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	noSpace         = cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE
	outcomeUnknown  = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	internal        = cutlinev1.ErrorCode_ERROR_CODE_INTERNAL
)

func checkSameRequest(t *testing.T, attempts []*cutlinev1.Operation) {
	t.Helper()
	for index, attempt := range attempts {
		first := attempts[0]
		if len(attempt.RequestId) != cutlinev1.RequestIDBytes || !bytes.Equal(attempt.RequestId, first.RequestId) ||
			attempt.Deadline != first.Deadline || attempt.AfterRevision != first.AfterRevision {
			t.Fatalf("attempt %d is %v; the first is %v", index, attempt, first)
		}
	}
}

func TestWriteOutcomeFollowsFromAllAttempts(t *testing.T) {
	for _, test := range []struct {
		codes    []cutlinev1.ErrorCode
		expected error
		timeout  time.Duration
	}{
		{[]cutlinev1.ErrorCode{unavailable, overloaded, success}, nil, longTimeout},
		{[]cutlinev1.ErrorCode{outcomeUnknown, success}, nil, longTimeout},
		{[]cutlinev1.ErrorCode{outcomeUnknown, conditionFailed}, ErrConditionFailed, longTimeout},
		{[]cutlinev1.ErrorCode{unavailable, invalid}, ErrInvalid, longTimeout},
		{[]cutlinev1.ErrorCode{noSpace}, ErrRefused, longTimeout},
		{[]cutlinev1.ErrorCode{outcomeUnknown, noSpace}, ErrOutcomeUnknown, longTimeout},
		{[]cutlinev1.ErrorCode{outcomeUnknown, invalid}, ErrOutcomeUnknown, longTimeout},
		{[]cutlinev1.ErrorCode{internal}, ErrOutcomeUnknown, longTimeout},
		{[]cutlinev1.ErrorCode{unavailable, overloaded}, ErrRefused, 2 * time.Second},
		{[]cutlinev1.ErrorCode{outcomeUnknown, unavailable}, ErrOutcomeUnknown, 2 * time.Second},
	} {
		t.Run(fmt.Sprint(test.codes), func(t *testing.T) {
			t.Parallel()
			node := startNode(t, &fakeNode{handleOperation: respondInSequence(test.codes...)})
			_, err := connectClient(t, node).Put(limitTime(t, test.timeout), "key", nil)
			checkError(t, err, test.expected)
			attempts := node.getAttempts()
			if len(attempts) < len(test.codes) || (test.timeout == longTimeout && len(attempts) != len(test.codes)) {
				t.Fatalf("the node received %d attempts", len(attempts))
			}
			checkSameRequest(t, attempts)
		})
	}
}

func TestWriteToLeaderlessCellIsRefused(t *testing.T) {
	t.Parallel()
	node := startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		time.Sleep(min(cutlinev1.GetTimeout(operation.TimeoutMs), 300*time.Millisecond))
		return newFailure(unavailable)
	}})
	_, err := connectClient(t, node).Put(limitTime(t, 2*time.Second), "key", nil)
	checkError(t, err, ErrRefused)
}

func TestUnansweredOperation(t *testing.T) {
	t.Parallel()
	node := startNode(t, &fakeNode{handleOperation: ignoreOperation})
	c := connectClient(t, node)

	_, err := c.Get(limitTime(t, 100*time.Millisecond), "key")
	checkError(t, err, ErrRefused)

	ctx, cancel := context.WithCancel(t.Context())
	isSent := func(key string) func() bool {
		return func() bool {
			return slices.ContainsFunc(node.getAttempts(), func(o *cutlinev1.Operation) bool { return string(o.Key) == key })
		}
	}
	errs := make(chan error)
	putKey := func(ctx context.Context, key string) {
		_, err := c.Put(ctx, key, nil)
		errs <- err
	}
	go putKey(ctx, "canceled")
	waitUntil(t, isSent("canceled"))
	cancel()
	err = <-errs
	checkError(t, err, ErrOutcomeUnknown)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error %v does not wrap context.Canceled", err)
	}
	_, err = c.Put(ctx, "unsent", nil)
	checkError(t, err, ErrRefused)

	go putKey(t.Context(), "closed")
	waitUntil(t, isSent("closed"))
	checkError(t, c.Close(), nil)
	checkError(t, <-errs, ErrOutcomeUnknown)
	_, err = c.Put(t.Context(), "unsent", nil)
	checkError(t, err, ErrRefused)
	_, err = c.GetLatestCut(t.Context())
	checkError(t, err, ErrRefused)
}

func TestSubmitTimesOutWithoutContext(t *testing.T) {
	t.Parallel()
	c := connectClient(t, startNode(t, &fakeNode{handleOperation: ignoreOperation}))
	results := make(chan *cutlinev1.Result, 1)
	c.Submit(&cutlinev1.Operation{Id: 9, Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key")}, time.Second,
		func(result *cutlinev1.Result) { results <- result })
	if result := <-results; result.Id != 9 || result.Error.GetCode() != outcomeUnknown {
		t.Fatalf("result is %v", result)
	}
}

func TestDeadlineIsInClusterTime(t *testing.T) {
	node := startNode(t, &fakeNode{})
	c := connectClient(t, node)
	for _, timeout := range []time.Duration{20 * time.Second, time.Hour} {
		_, err := c.Put(limitTime(t, timeout), "key", nil)
		checkError(t, err, nil)
	}
	attempts := node.getAttempts()
	for _, attempt := range attempts {
		if lead := time.Duration(attempt.Deadline-fakeClusterTime) * time.Microsecond; lead < 20*time.Second || lead > cutlinev1.MaxTimeout {
			t.Errorf("the deadline is %v ahead of cluster time", lead)
		}
	}
	if bytes.Equal(attempts[0].RequestId, attempts[1].RequestId) {
		t.Error("two writes have the same request ID")
	}
}

func TestClockIgnoresBriefRunOfLateSamples(t *testing.T) {
	var clock clusterClock
	for _, step := range []struct{ now, sample, expected time.Duration }{
		{time.Second, 101 * time.Second, 101 * time.Second},
		{21 * time.Second, 102 * time.Second, 121 * time.Second}, // After a pause.
		{22 * time.Second, 122 * time.Second, 122 * time.Second},
		{23 * time.Second, 113 * time.Second, 123 * time.Second}, // Cluster time is corrected.
		{25 * time.Second, 115 * time.Second, 115 * time.Second},
	} {
		clock.addSample(step.sample.Microseconds(), step.now)
		if actual := clock.convertElapsed(step.now); actual != step.expected.Microseconds() {
			t.Fatalf("estimate is %d at %+v", actual, step)
		}
	}
}

func TestBackoffHonorsRetryDelay(t *testing.T) {
	for failureCount := 1; failureCount < 100; failureCount++ {
		if backoff := getBackoff(processRandom, failureCount, nil); backoff <= 0 || backoff > maxBackoff {
			t.Fatalf("backoff is %v after %d failures", backoff, failureCount)
		}
		if backoff := getBackoff(processRandom, failureCount, &cutlinev1.Error{RetryAfterMs: 900}); backoff < 900*time.Millisecond {
			t.Fatalf("backoff is %v with retry_after_ms 900", backoff)
		}
	}
}

func TestWritesFollowHighestRevision(t *testing.T) {
	node := startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		switch string(operation.Key) {
		case "absent":
			return &cutlinev1.Result{Revision: 50}
		case "conflict":
			return &cutlinev1.Result{Error: &cutlinev1.Error{Code: conditionFailed, Revision: 70}}
		}
		return &cutlinev1.Result{Revision: 1}
	}})
	c := connectClient(t, node)
	_, err := c.Get(t.Context(), "absent")
	checkError(t, err, ErrNotFound)
	_, err = c.Put(t.Context(), "conflict", nil, IfAbsent())
	checkError(t, err, ErrConditionFailed)
	_, err = c.Put(t.Context(), "key", nil, AfterRevision(60))
	checkError(t, err, nil)
	_, err = c.Put(t.Context(), "key", nil, AfterRevision(80))
	checkError(t, err, nil)
	for index, expected := range []int64{0, 50, 70, 80} {
		if actual := node.getAttempts()[index].AfterRevision; actual != expected {
			t.Errorf("operation %d has after_revision %d; expected %d", index, actual, expected)
		}
	}
}

func TestInvalidInputFailsLocally(t *testing.T) {
	for _, endpoints := range [][]string{nil, {"host"}, {"host:"}, {""}} {
		_, err := New(Config{Endpoints: endpoints})
		checkError(t, err, ErrInvalid)
	}
	c := newTestClient(t, Config{Endpoints: []string{listenOnLoopback(t).Addr().String()}})
	ctx, longKey := t.Context(), strings.Repeat("k", 5000)
	getError := func(_ any, err error) error { return err }
	for _, err := range []error{
		getError(c.Put(ctx, "", nil)),
		getError(c.Put(ctx, "key", make([]byte, cutlinev1.MaxValueBytes+1))),
		getError(c.Put(ctx, "key", nil, WithMax(1))),
		getError(c.Delete(ctx, "key", IfRevision(-1))),
		getError(c.Get(ctx, longKey)),
		getError(c.Get(ctx, longKey, AtSnapshot(AtCut(1)))),
		getError(c.Digest(ctx, Prefix(longKey), LatestCut())),
		getError(c.WaitForCut(ctx, "", 1)),
		getError(c.CreatePin(ctx, "name", LatestCut(), -time.Second)),
		getError(collectRows(c.List(ctx, Range{}, -1))),
		c.DeletePin(ctx, ""),
	} {
		checkError(t, err, ErrInvalid)
	}
}

func TestOutstandingOperationsAreBounded(t *testing.T) {
	c := newTestClient(t, Config{Endpoints: []string{listenOnLoopback(t).Addr().String()}, MaxOutstanding: 2})
	var doneCount atomic.Int64
	for range 2 {
		c.Submit(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("key")}, 0,
			func(*cutlinev1.Result) { doneCount.Add(1) })
	}
	_, err := c.Put(t.Context(), "key", nil)
	if cutlinev1.FindError(err).GetCode() != overloaded || doneCount.Load() != 0 {
		t.Fatalf("error is %v, and %d operations are done", err, doneCount.Load())
	}
	checkError(t, c.Close(), nil)
	if doneCount.Load() != 2 {
		t.Fatalf("%d operations are done after Close; expected 2", doneCount.Load())
	}
}

func TestBurstIsBatchedWithinLimits(t *testing.T) {
	const operationCount = 20000
	node := startNode(t, &fakeNode{isUnrecorded: true, handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		return &cutlinev1.Result{Counter: operation.Delta}
	}})
	c := connectClient(t, node)
	largeValue := make([]byte, cutlinev1.MaxValueBytes)
	var group sync.WaitGroup
	group.Add(operationCount)
	// One Operation is reused, because Submit does not retain it.
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key")}
	for index := range int64(operationCount) {
		operation.Id, operation.Delta, operation.Value = uint64(index), index, nil
		if index < 10 {
			operation.Value = largeValue
		}
		c.Submit(operation, 0, func(result *cutlinev1.Result) {
			if result.Error != nil || result.Id != uint64(index) || result.Counter != index {
				t.Errorf("operation %d has the result %v", index, result)
			}
			group.Done()
		})
	}
	group.Wait()
	if batchCount := node.batchCount.Load(); batchCount > operationCount/2 {
		t.Fatalf("%d operations took %d batches", operationCount, batchCount)
	}
}

// The race detector fails this test if a value is read after Put has returned.
func TestValueIsReusableAfterCancellation(t *testing.T) {
	c := connectClient(t, startNode(t, &fakeNode{isUnrecorded: true}))
	value := make([]byte, 4096)
	for index := range 200 {
		_, _ = c.Put(limitTime(t, time.Duration(index)*2*time.Microsecond), "key", value)
		value[0]++
	}
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.outstandingCount != 0 {
		t.Fatalf("outstandingCount is %d", c.outstandingCount)
	}
}

func BenchmarkSubmit(b *testing.B) {
	c := connectClient(b, startNode(b, &fakeNode{isUnrecorded: true}))
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: make([]byte, 32), Value: make([]byte, 200)}
	slots := make(chan struct{}, 4096)
	releaseSlot := func(*cutlinev1.Result) { <-slots }
	b.ReportAllocs()
	for b.Loop() {
		slots <- struct{}{}
		c.Submit(operation, 0, releaseSlot)
	}
}

func TestExhaustedRetryBudgetKeepsOutcomeUnknown(t *testing.T) {
	for firstCode, expected := range map[cutlinev1.ErrorCode]error{unavailable: ErrRefused, outcomeUnknown: ErrOutcomeUnknown} {
		node := startNode(t, &fakeNode{handleOperation: respondInSequence(firstCode, overloaded, success)})
		c := connectClient(t, node)
		c.mutex.Lock()
		c.retryBudget.debt = 1 << 40
		c.mutex.Unlock()
		_, err := c.Put(limitTime(t, longTimeout), "key", nil)
		checkError(t, err, expected)
		if attemptCount := len(node.getAttempts()); attemptCount != 2 {
			t.Fatalf("the node received %d attempts after %v; expected 2", attemptCount, firstCode)
		}
	}
}

func TestRetryBudgetRefillsWithSuccessesAndTime(t *testing.T) {
	var budget retryBudget
	countRetries := func(now time.Duration) (retryCount int) {
		for budget.takeRetry(now) {
			retryCount++
		}
		return retryCount
	}
	burstCount := countRetries(0)
	for range 3 * retryCost {
		budget.recordSuccess()
	}
	if counts, expected := []int{burstCount, countRetries(0), countRetries(time.Second)}, []int{65536, 3, 100}; !slices.Equal(counts, expected) {
		t.Fatalf("retries at first, after 30 successes and after 1s are %v, expected %v", counts, expected)
	}
}
