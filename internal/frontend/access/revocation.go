package access

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// An operation can wait up to a minute for its cell, and would then return what was written after the
// revocation of its grant. Its result is therefore checked again if the caller has lost a right meanwhile.

// countRevocations sets r.revocationCount from previous, the preceding rights of the connection, or nil.
func (r *Rights) countRevocations(previous *Rights) {
	if previous == nil {
		return
	}
	r.revocationCount = previous.revocationCount
	for level := Read; level <= Admin; level++ {
		if slices.ContainsFunc(previous.ranges[level], func(keys keyspace.Range) bool { return !r.HasRange(level, keys) }) {
			r.revocationCount++
			return
		}
	}
}

// GetRevocationCount returns a number that changes whenever the caller loses a right.
func (c *Caller) GetRevocationCount() uint64 {
	if c == nil {
		return 0
	}
	return c.GetRights().revocationCount
}

// RecheckResult returns result, or a replacement if the caller may no longer execute operation.
// revocationCount is that of GetRevocationCount before the admission of operation.
func (c *Caller) RecheckResult(
	revocationCount uint64, operation *cutlinev1.Operation, result *cutlinev1.Result,
) *cutlinev1.Result {
	if c.GetRevocationCount() == revocationCount {
		return result
	}
	denial := c.GetRights().CheckOperation(operation)
	switch {
	case denial == nil:
		return result
	case operation.Type.IsWrite():
		return WithholdResult(result, true)
	default:
		_ = c.RecordFailure(denial)
		return &cutlinev1.Result{Id: result.Id, Error: denial}
	}
}

// WithholdResult replaces a result that shows the state of keys by an error that makes the client retry, under
// its current rights. A write is never reported as denied, because it may have taken effect.
func WithholdResult(result *cutlinev1.Result, isWrite bool) *cutlinev1.Result {
	isUnevaluated := result.Error != nil && result.Error.Revision == 0
	isAcknowledgment := isWrite && result.Error == nil && result.Row == nil && result.Counter == 0 && len(result.NextKey) == 0
	if isUnevaluated || isAcknowledgment {
		return result
	}
	code := cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
	if isWrite {
		code = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	}
	failure := cutlinev1.Errorf(code, "the result is withheld, because a grant of the caller was revoked during the operation")
	return &cutlinev1.Result{Id: result.Id, Error: failure}
}
