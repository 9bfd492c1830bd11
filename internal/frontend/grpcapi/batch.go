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
	if failure := refuseTokenHeaders(ctx); failure != nil && slices.ContainsFunc(request.Operations, isWrite) {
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
		results := make([]*cutlinev1.Result, len(callerIDs))
		sendResponse := func() {
			done(&cutlinev1.BatchResponse{
				Results: results, ClusterTime: backend.keys.GetClusterTime(), Draining: s.server.draining.Err() != nil}, nil)
		}
		if len(operations) == 0 {
			sendResponse()
			return
		}
		var mutex sync.Mutex
		remainingCount := len(operations)
		// spareBytes is the space beyond stream.SmallResultBytes for each result.
		spareBytes := cutlinev1.MaxBatchBytes - responseHeaderBytes - len(operations)*stream.SmallResultBytes
		backend.keys.Execute(operations, func(result *cutlinev1.Result) {
			index := result.Id
			result = caller.RecheckResult(revocationCount, operations[index], result)
			result.Id = callerIDs[index]
			extraBytes := max(stream.GetResultSize(result)-stream.SmallResultBytes, 0)
			mutex.Lock()
			defer mutex.Unlock()
			if extraBytes > spareBytes {
				result = stream.ShrinkResult(result, cutlinev1.MaxBatchBytes)
			} else {
				spareBytes -= extraBytes
			}
			results[index] = result.Clone()
			if remainingCount--; remainingCount == 0 {
				sendResponse()
			}
		})
	})
}

func isWrite(operation *cutlinev1.Operation) bool { return operation.GetType().IsWrite() }
