package grpcapi

import (
	"context"
	"strings"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// smallResultBytes is an upper bound of a result that shrinkResult returns, with its framing.
	smallResultBytes = 256
	// resultFramingBytes is an upper bound of the tag and the length of a result.
	resultFramingBytes   = 5
	maxShortMessageBytes = 160
	// responseHeaderBytes is an upper bound of the other fields of a BatchResponse.
	responseHeaderBytes = 16
)

// validateBatch returns an error if a request exceeds a limit.
func validateBatch(operationCount, byteCount int) *cutlinev1.Error {
	if operationCount > cutlinev1.MaxBatchOperations {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"batch has %d operations; the limit is %d", operationCount, cutlinev1.MaxBatchOperations)
	}
	if byteCount > cutlinev1.MaxBatchBytes {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"batch has %d bytes; the limit is %d, and %d for one value", byteCount, cutlinev1.MaxBatchBytes, cutlinev1.MaxValueBytes)
	}
	return nil
}

func getResultSize(result *cutlinev1.Result) int { return result.SizeVT() + resultFramingBytes }

// shrinkResult returns a small replacement of a result for which there is no space
// within limitBytes. The rows of a read become a refusal, which is safe to retry. The
// outcome of a write is preserved, except that a large success needs a retry to return it:
// that of a transaction, or of a write of rows with a long next key.
func shrinkResult(result *cutlinev1.Result, limitBytes int) *cutlinev1.Result {
	failure := result.Error
	switch {
	case getResultSize(result) <= smallResultBytes:
		return result
	case failure == nil && (result.IsTxn() || result.Row == nil && len(result.Rows) == 0):
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"a result of %d bytes would take the response over %d bytes; repeat the operation with the same request_id", result.SizeVT(), limitBytes)
	case failure == nil:
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
			"a result of %d bytes would take the response over its limit of %d bytes; send fewer reads at once",
			result.SizeVT(), limitBytes)
	default:
		// The backend may share one Error between results.
		failure = &cutlinev1.Error{
			Code: failure.Code, RetryAfterMs: failure.RetryAfterMs, Revision: failure.Revision,
			Message: strings.ToValidUTF8(failure.Message[:min(len(failure.Message), maxShortMessageBytes)], ""),
		}
	}
	return &cutlinev1.Result{Id: result.Id, Error: failure, Revision: result.Revision}
}

func (s *storeService) Batch(ctx context.Context, request *cutlinev1.BatchRequest) (*cutlinev1.BatchResponse, error) {
	if failure := validateBatch(len(request.Operations), request.SizeVT()); failure != nil {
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
		// spareBytes is the space beyond smallResultBytes for each result.
		spareBytes := cutlinev1.MaxBatchBytes - responseHeaderBytes - len(operations)*smallResultBytes
		backend.keys.Execute(operations, func(result *cutlinev1.Result) {
			index := result.Id
			result.Id = callerIDs[index]
			extraBytes := max(getResultSize(result)-smallResultBytes, 0)
			mutex.Lock()
			defer mutex.Unlock()
			if extraBytes > spareBytes {
				result = shrinkResult(result, cutlinev1.MaxBatchBytes)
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
