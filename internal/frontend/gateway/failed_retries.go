package gateway

import (
	"bytes"
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// maxFailedKeyBytes bounds the keys of failedRetries, which each survey of a recovery carries.
const maxFailedKeyBytes = 256 << 10

// failedRetries holds the last writes that have failed their condition after an attempt with an unknown outcome. That
// attempt may be in the log of a deposed leader, and a recovery from there must not apply it.
type failedRetries struct {
	mutex    sync.Mutex
	retries  []directory.FailedRetry
	keyBytes int
}

// isFailedCondition reports whether result is the final one of operation, and states that it has changed nothing.
func isFailedCondition(operation *cutlinev1.Operation, result *cutlinev1.Result) bool {
	switch {
	case result.Revision == 0 || !operation.Type.IsWrite() || operation.Type.IsCommitStep():
		return false
	case result.Error != nil:
		return result.Error.Code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
	case operation.Type == cutlinev1.OperationType_OPERATION_TYPE_TXN:
		response, err := result.DecodeTxn()
		return err == nil && !response.Succeeded && len(response.Results) == 0
	default:
		return false
	}
}

// recordRetry takes the result of an operation that has had an attempt with an unknown outcome.
func (f *failedRetries) recordRetry(operation *cutlinev1.Operation, result *cutlinev1.Result) {
	if !isFailedCondition(operation, result) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keyBytes += len(operation.Key)
	for len(f.retries) == directory.MaxFailedRetryCount || f.keyBytes > maxFailedKeyBytes {
		f.keyBytes -= len(f.retries[0].Key)
		f.retries = f.retries[1:]
	}
	request := directory.FailedRequest{ID: bytes.Clone(operation.RequestId), Deadline: operation.Deadline}
	f.retries = append(f.retries, directory.FailedRetry{FailedRequest: request, Key: bytes.Clone(operation.Key), Revision: result.Revision})
}

// ListFailedRetries returns at most directory.MaxFailedRetryCount of them, oldest first. It is safe for concurrent use.
func (g *Gateway) ListFailedRetries() []directory.FailedRetry {
	g.failedRetries.mutex.Lock()
	defer g.failedRetries.mutex.Unlock()
	return slices.Clone(g.failedRetries.retries)
}
