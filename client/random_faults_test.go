package client

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// writeRecord is what the nodes and the caller have seen of one write, whose key is its index.
type writeRecord struct {
	// appliedID is the request ID of the attempts that took effect, or nil.
	appliedID     atomic.Pointer[string]
	callbackCount atomic.Int64
	err           error
}

// applyRandomly refuses operation, or applies it and then may lose or obscure the result.
func applyRandomly(t *testing.T, records []writeRecord, operation *cutlinev1.Operation) *cutlinev1.Result {
	switch rand.IntN(8) {
	case 0, 1, 2:
		refusal := newCellRefusal()
		refusal.Error.NodeWide = rand.IntN(3) > 0
		return refusal
	case 3:
		return newFailure(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	}
	record := &records[binary.BigEndian.Uint32(operation.Key)]
	requestID := string(operation.RequestId)
	if earlierID := record.appliedID.Swap(&requestID); earlierID != nil && *earlierID != requestID {
		t.Errorf("write %x took effect under two request IDs", operation.Key)
	}
	switch rand.IntN(8) {
	case 0:
		return nil
	case 1, 2:
		return newFailure(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	}
	return &cutlinev1.Result{Revision: 1}
}

// injectClientFault brings about a state that otherwise takes seconds of overload, or resets a connection.
func injectClientFault(c *Client) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	now := c.getElapsed()
	switch rand.IntN(8) {
	case 0:
		c.retryBudget = retryBudget{debt: rand.Int64N(2) * maxRetryDebt, refilledAt: now}
	case 1:
		// A tick does this while a window sheds.
		c.failBacklogs(endOfTime, c.shedCall)
	case 2:
		if c.primary != nil && !c.primary.isClosed {
			c.failConnection(c.primary, "the test has reset the connection", now)
			c.updateConnections(now)
		}
	}
}

func TestRandomFaultsKeepOutcomesTrue(t *testing.T) {
	t.Parallel()
	records := make([]writeRecord, 20_000)
	var nodes []*fakeNode
	for range 2 {
		nodes = append(nodes, startNode(t, &fakeNode{isUnrecorded: true, handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
			return applyRandomly(t, records, operation)
		}}))
	}
	c := connectClient(t, nodes...)
	values := [][]byte{nil, nil, make([]byte, 2*minLargeBytes)}
	var unfinished sync.WaitGroup
	for index := range records {
		record := &records[index]
		finishWrite := func(err error) {
			record.err = err
			if record.callbackCount.Add(1) == 1 {
				unfinished.Done()
			}
		}
		handleResult := func(result *cutlinev1.Result) { finishWrite(ConvertError(result.Error)) }
		put := newSmallPut()
		put.Key = binary.BigEndian.AppendUint32(nil, uint32(index))
		put.Value = values[rand.IntN(len(values))]
		timeout := time.Millisecond << rand.IntN(13)
		unfinished.Add(1)
		switch index % 3 {
		case 0:
			c.Submit(put, timeout, handleResult)
		case 1:
			c.SubmitBorrowing(put, timeout, handleResult)
		default:
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(timeout, cancel)
			go func() {
				_, err := c.executeOperation(ctx, put)
				finishWrite(err)
			}()
		}
		if index%200 == 0 {
			time.Sleep(20 * time.Millisecond)
			injectClientFault(c)
		}
	}
	_ = c.Close()
	unfinished.Wait()

	for index := range records {
		record := &records[index]
		isApplied := record.appliedID.Load() != nil
		if record.callbackCount.Load() != 1 || record.err == nil && !isApplied || errors.Is(record.err, ErrRefused) && isApplied {
			t.Fatalf("write %d has %d callbacks and the error %v; isApplied is %t", index, record.callbackCount.Load(), record.err, isApplied)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.outstandingCount != 0 || c.hasBacklog() || c.throttled.count != 0 {
		t.Fatalf("the closed client has %d outstanding calls, or a queue that is not empty", c.outstandingCount)
	}
}
