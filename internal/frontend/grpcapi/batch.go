package grpcapi

import (
	"context"
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/stream"
)

// responseHeaderBytes is an upper bound of the fields of a BatchResponse other than its results.
const responseHeaderBytes = 16

func (s *storeService) Batch(ctx context.Context, request *cutlinev1.BatchRequest) (*cutlinev1.BatchResponse, error) {
	if failure := stream.ValidateBatch(len(request.Operations), request.SizeVT()); failure != nil {
		return nil, failure
	}
	if failure := RefuseTokenHeaders(ctx); failure != nil && slices.ContainsFunc(request.Operations, isWrite) {
		return nil, failure
	}
	operations := request.Operations
	_, hasDeadline := ctx.Deadline()
	timeout := getTimeout(ctx)
	// The IDs of the caller need not be unique, so the backend gets indexes instead.
	callerIDs := make([]uint64, len(operations))
	for index, operation := range operations {
		callerIDs[index], operation.Id = operation.Id, uint64(index)
		operation.Principal = 0
		if hasDeadline {
			operation.TimeoutMs = uint32(min(timeout, cutlinev1.GetTimeout(operation.TimeoutMs)).Milliseconds())
		}
	}
	caller := s.server.getCaller(ctx)
	revocationCount := caller.GetRevocationCount()
	return awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.BatchResponse, error)) {
		collected := NewBatchResults(len(callerIDs))
		sendResponse := func() {
			done(&cutlinev1.BatchResponse{
				Results: collected.Results, ClusterTime: backend.keys.GetClusterTime(), Draining: s.server.draining.Err() != nil}, nil)
		}
		if len(operations) == 0 {
			sendResponse()
			return
		}
		var mutex sync.Mutex
		remainingCount := len(operations)
		backend.keys.Execute(operations, func(result *cutlinev1.Result) {
			index := result.Id
			result = stream.LimitMessage(caller.RecheckResult(revocationCount, operations[index], result))
			result.Id = callerIDs[index]
			mutex.Lock()
			defer mutex.Unlock()
			collected.SetResult(index, result, isWrite(operations[index]))
			if remainingCount--; remainingCount == 0 {
				sendResponse()
			}
		})
	})
}

func isWrite(operation *cutlinev1.Operation) bool { return operation.GetType().IsWrite() }

// BatchResults keeps the results of a Batch within MaxBatchBytes.
type BatchResults struct {
	Results []*cutlinev1.Result
	// spareBytes is the space beyond stream.SmallResultBytes for each result.
	spareBytes int
	// shrinkableIndexes has the large results that are reads or failures. shrinkableBytes is their part of the space.
	shrinkableIndexes []uint64
	shrinkableBytes   int
}

// NewBatchResults returns space for operationCount results.
func NewBatchResults(operationCount int) *BatchResults {
	return &BatchResults{
		Results:    make([]*cutlinev1.Result, operationCount),
		spareBytes: cutlinev1.MaxBatchBytes - responseHeaderBytes - operationCount*stream.SmallResultBytes,
	}
}

func getExtraBytes(result *cutlinev1.Result) int {
	return max(stream.GetResultSize(result)-stream.SmallResultBytes, 0)
}

// SetResult copies result. The success of a write that is no transaction displaces reads, which are safe to retry.
func (b *BatchResults) SetResult(index uint64, result *cutlinev1.Result, isWrite bool) {
	extraBytes := getExtraBytes(result)
	isShrinkable := !isWrite || result.Error != nil
	for !isShrinkable && !result.IsTxn() && extraBytes > b.spareBytes && extraBytes <= b.spareBytes+b.shrinkableBytes {
		lastIndex := len(b.shrinkableIndexes) - 1
		displaced := &b.Results[b.shrinkableIndexes[lastIndex]]
		b.shrinkableIndexes = b.shrinkableIndexes[:lastIndex]
		b.spareBytes += getExtraBytes(*displaced)
		b.shrinkableBytes -= getExtraBytes(*displaced)
		*displaced = stream.ShrinkResult(*displaced, false, cutlinev1.MaxBatchBytes)
	}
	if extraBytes > b.spareBytes {
		b.Results[index] = stream.ShrinkResult(result, isWrite, cutlinev1.MaxBatchBytes)
		return
	}
	b.Results[index] = result.Clone()
	b.spareBytes -= extraBytes
	if isShrinkable && extraBytes > 0 {
		b.shrinkableIndexes = append(b.shrinkableIndexes, index)
		b.shrinkableBytes += extraBytes
	}
}
