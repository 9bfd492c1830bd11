package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
)

// outcomeCode classifies an Outcome. Checkpoints store these values.
type outcomeCode uint8

const (
	codeSucceeded outcomeCode = iota
	codeNotFound
	codeRevisionMismatch
	codeNotCounter
	codeCounterOverflow
	codeBelowMin
	codeAboveMax
	// codeRowsWritten is the success of a write of rows.
	codeRowsWritten
	// The detail of these is the address of an encoded TxnResponse or Error.
	codeTxnExecuted
	codeTxnFailed
	// The detail of codeResultStored is the address of an encoded Result.
	codeResultStored
	// Commands with the remaining codes were not executed, and leave no result.
	codeExpired
	codeNotOwned
	codeAfterRevisionTooHigh
	// The revision and the detail of these are the entry time and the cost of a CostExcess.
	codeOverCostLimit
	codeStoredResultOverCostLimit
	// The detail of codeLeaseRejection is the lease of a leasing.Rejection.
	codeLeaseRejection
	// The detail of these is the ID of the lease.
	codeLeaseNotFound
	codeForeignLease
	codeRequestIDReused
	// Cell.blockingLock describes codeLocked.
	codeLocked
	// With these, Cell.unstoredPayload is the key of a conflict, a vote or a TxnResponse, and an Error.
	codeAborted
	codeUnstoredResponse
	codeUnstoredFailure
	codeMalformedStep
	// codeUnconfirmedRenewal has renewed the lease whose ID is the detail.
	codeUnconfirmedRenewal
)

// Outcome is the pointer-free result of a write.
type Outcome struct {
	// revision is the revision of the write, or the one at which it was evaluated.
	revision int64
	// detail is the key's revision (0 if absent) for codeRevisionMismatch, the
	// unchanged counter for codeCounterOverflow, and otherwise the incremented one.
	detail int64
	code   outcomeCode
	// rejection is set with codeLeaseRejection.
	rejection leasing.RejectionKind
}

// BuildResult returns the result of operation, whose outcome is o. It is valid until
// buffer is used again.
func (o Outcome) BuildResult(operation *cutlinev1.Operation, buffer *ResultBuffer) *cutlinev1.Result {
	if o.code == codeSucceeded {
		result := buffer.startResult(o.revision)
		result.Counter = o.detail
		return result
	}
	if o.code == codeRowsWritten {
		return o.buildRowsResult(operation, buffer)
	}
	if o.code == codeNotOwned {
		// A revision would settle earlier attempts, which the owner may have executed.
		return newErrorResult(newNotOwnedError(operation.Key), 0)
	}
	if o.code == codeRequestIDReused {
		// The caller may consider the other write an earlier attempt, so this has no revision either.
		const format = "request_id and deadline %d were used for a different write; each write needs a new request_id"
		return newErrorResult(newInvalidError(format, operation.Deadline), 0)
	}
	if o.code == codeMalformedStep {
		return newErrorResult(newInvalidError("the value of operation type %d is malformed", operation.Type), 0)
	}
	if o.IsOverCostLimit() {
		// Another attempt may have executed, or may still execute, so this has no revision either.
		const unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		return newErrorResult(cutlinev1.Errorf(unavailable, "the transaction needs a cost limit of %d", o.detail), 0)
	}
	return newErrorResult(o.buildError(operation), o.revision)
}

func (o Outcome) buildError(operation *cutlinev1.Operation) *cutlinev1.Error {
	const (
		conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED
		invalid         = cutlinev1.ErrorCode_ERROR_CODE_INVALID
	)
	key := operation.Key
	switch o.code {
	case codeNotFound:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "key %q does not exist", key)
	case codeRevisionMismatch:
		switch expected := operation.GetIfRevision(); {
		case o.detail == 0:
			return cutlinev1.Errorf(conditionFailed, "key %q does not exist; expected revision %d", key, expected)
		case expected == 0:
			return cutlinev1.Errorf(conditionFailed, "key %q exists with revision %d; expected it to be absent", key, o.detail)
		default:
			return cutlinev1.Errorf(conditionFailed, "key %q has revision %d; expected revision %d", key, o.detail, expected)
		}
	case codeNotCounter:
		return cutlinev1.Errorf(invalid, "key %q is not a counter: its value is not a decimal int64", key)
	case codeCounterOverflow:
		return cutlinev1.Errorf(invalid, "counter %q is %d; adding %d overflows int64", key, o.detail, operation.Delta)
	case codeBelowMin:
		return cutlinev1.Errorf(conditionFailed, "counter %q would be %d, which is below min %d", key, o.detail, operation.GetMin())
	case codeAboveMax:
		return cutlinev1.Errorf(conditionFailed, "counter %q would be %d, which is above max %d", key, o.detail, operation.GetMax())
	case codeLeaseNotFound:
		return cutlinev1.NewLeaseNotFoundError(o.detail)
	case codeForeignLease:
		return cutlinev1.NewForeignLeaseError(o.detail)
	case codeUnconfirmedRenewal:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"lease %s may have lost keys in a recovery, so none of its renewals is confirmed; put its keys with a new lease",
			cutlinev1.FormatLeaseID(o.detail))
	case codeExpired:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"deadline %d had passed at revision %d; an earlier attempt may have taken effect", operation.Deadline, o.revision)
	default:
		return cutlinev1.Errorf(invalid, "after_revision is %d; the limit is %d", operation.AfterRevision, int64(maxTime))
	}
}

// IsFinalForSingleKey reports whether o is the stored result of an executed put, delete or increment. Every attempt of
// that write has this result, on every replica.
func (o Outcome) IsFinalForSingleKey() bool { return o.code <= codeAboveMax }

// IsNotOwned reports whether the cell was frozen, or did not have the key of the command.
func (o Outcome) IsNotOwned() bool { return o.code == codeNotOwned }

func newNotOwnedError(key []byte) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cell does not own key %.200q", key)
}

func newErrorResult(err *cutlinev1.Error, revision int64) *cutlinev1.Result {
	err.Revision = revision
	return &cutlinev1.Result{Error: err, Revision: revision}
}
