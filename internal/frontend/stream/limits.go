package stream

import (
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// SmallResultBytes is an upper bound of a result that ShrinkResult returns, with its framing.
	SmallResultBytes = 256
	// resultFramingBytes is an upper bound of the tag and the length of a result.
	resultFramingBytes   = 5
	maxShortMessageBytes = 160
)

// ValidateBatch returns an error if a request exceeds a limit.
func ValidateBatch(operationCount, byteCount int) *cutlinev1.Error {
	if operationCount > cutlinev1.MaxBatchOperations {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"batch has %d operations; the limit is %d", operationCount, cutlinev1.MaxBatchOperations)
	}
	if byteCount > cutlinev1.MaxBatchBytes {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"batch has %d bytes; the limit is %d, and %d for one value",
			byteCount, cutlinev1.MaxBatchBytes, cutlinev1.MaxValueBytes)
	}
	return nil
}

// GetResultSize returns an upper bound of the size of result in a BatchResponse.
func GetResultSize(result *cutlinev1.Result) int { return result.SizeVT() + resultFramingBytes }

// LimitMessage returns result, or a copy with an abbreviated error. Cells store and share the complete message.
func LimitMessage(result *cutlinev1.Result) *cutlinev1.Result {
	if limited := result.Error.LimitMessage(); limited != result.Error {
		result = result.Clone()
		result.Error = limited
	}
	return result
}

// ShrinkResult returns a small replacement of a result for which there is no space
// within limitBytes. The rows of a read become a refusal, which is safe to retry. The
// outcome of a write is preserved, except that a large success needs a retry to return it:
// that of a transaction, or of a write of rows with a long next key.
func ShrinkResult(result *cutlinev1.Result, isWrite bool, limitBytes int) *cutlinev1.Result {
	failure := result.Error
	switch {
	case GetResultSize(result) <= SmallResultBytes:
		return result
	case failure == nil && (result.IsTxn() || isWrite && result.Row == nil && len(result.Rows) == 0):
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"a result of %d bytes would take the response over %d bytes; repeat the operation with the same request_id",
			result.SizeVT(), limitBytes)
	case failure == nil:
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
			"a result of %d bytes would take the response over its limit of %d bytes; send fewer reads at once",
			result.SizeVT(), limitBytes)
	default:
		// The backend may share one Error between results.
		failure = &cutlinev1.Error{
			Code: failure.Code, RetryAfterMs: failure.RetryAfterMs, Revision: failure.Revision, Reason: failure.Reason,
			Message: strings.ToValidUTF8(failure.Message[:min(len(failure.Message), maxShortMessageBytes)], ""),
		}
	}
	return &cutlinev1.Result{Id: result.Id, Error: failure, Revision: result.Revision}
}
