package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// Calls are canceled before their admission, in flight and while they wait for a retry.
func TestCanceledCallsDoNotAffectLaterOnes(t *testing.T) {
	t.Parallel()
	echoKey := func(operation *cutlinev1.Operation) *cutlinev1.Result {
		if operation.Id%8 == 0 {
			return newFailure(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
		}
		return &cutlinev1.Result{Row: &cutlinev1.Row{Value: operation.Key}}
	}
	c := connectClient(t, startNode(t, &fakeNode{isUnrecorded: true, handleOperation: echoKey}))
	var callers sync.WaitGroup
	var canceledCount atomic.Int64
	for callerIndex := range 64 {
		callers.Go(func() {
			var rows []Row
			for callIndex := range 200 {
				ctx, cancel := context.WithTimeout(context.Background(), longTimeout)
				isCanceled := callIndex%2 == 0
				if isCanceled {
					time.AfterFunc(rand.N(500*time.Microsecond), cancel)
				}
				row, err := c.Get(ctx, fmt.Sprint(callerIndex, "/", callIndex))
				cancel()
				switch {
				case err == nil:
					rows = append(rows, row)
				case isCanceled && errors.Is(err, context.Canceled):
					canceledCount.Add(1)
				default:
					t.Errorf("call %d of caller %d failed: %v", callIndex, callerIndex, err)
				}
			}
			for _, row := range rows {
				if string(row.Value) != row.Key {
					t.Errorf("key %q has the value of key %q", row.Key, row.Value)
				}
			}
		})
	}
	callers.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if canceledCount.Load() == 0 || c.outstandingCount != 0 {
		t.Fatalf("%d calls were canceled, and %d are outstanding", canceledCount.Load(), c.outstandingCount)
	}
}

func TestCancellationBeforeAdmissionKeepsOtherCalls(t *testing.T) {
	t.Parallel()
	c := connectClient(t, startNode(t, new(fakeNode)))
	// The goroutine of earlier has not locked the mutex yet.
	earlier, canceled := blockingCallPool.New().(*blockingCall), blockingCallPool.New().(*blockingCall)
	for _, blocking := range []*blockingCall{earlier, canceled} {
		blocking.pending.kind = blockingKind
		c.prepareCall(&blocking.pending, newSmallPut(), longTimeout)
	}
	c.submitted.Store(&earlier.pending)
	c.combineSubmission(&canceled.pending)
	checkError(t, c.cancelCall(&canceled.pending, context.Canceled), context.Canceled)
	waitUntil(t, func() bool { return len(earlier.finished) == 1 && len(canceled.finished) == 1 })
	<-earlier.finished
	<-canceled.finished
	checkError(t, ConvertError(earlier.result.Error), nil)
	checkError(t, ConvertError(canceled.result.Error), ErrRefused)
}
