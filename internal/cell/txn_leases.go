package cell

import (
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

const (
	microsecondsPerMillisecond = 1000
	staleLeaseCheckMessage     = "a lease of the transaction may have ended since it was checked"
)

// errStaleLeaseCheck aborts the evaluation of a transaction, which then leaves no result.
var errStaleLeaseCheck = new(cutlinev1.Error)

// NewStaleLeaseCheckError is OVERLOADED, because the gateway would repeat an UNAVAILABLE attempt unchanged.
func NewStaleLeaseCheckError() *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, staleLeaseCheckMessage)
}

// IsStaleLeaseCheck reports whether failure asks for the same request with newer lease checks. No
// attempt with the older ones has taken effect, or will.
func IsStaleLeaseCheck(failure *cutlinev1.Error) bool {
	return strings.HasPrefix(failure.GetMessage(), staleLeaseCheckMessage)
}

// acceptLeaseChecks precedes the conditions of request. Unless it fails, no lease that was live has yet
// released its keys in this cell, and each will do so after its end.
//
// It also rejects the stale check of a branch that would not run. A rejection leaves no result, so it must
// hold for every later copy of the command. Otherwise a delayed copy could find other conditions and run the
// other branch, after the request has been refused or has been executed under another request ID (I9).
func (t *transaction) acceptLeaseChecks(request *cutlinev1.TxnRequest) *cutlinev1.Error {
	for _, check := range request.LeaseChecks {
		if check.LiveRevision != 0 && t.cell.expiry.mayHaveEnded(check.Lease, check.LiveRevision) {
			return errStaleLeaseCheck
		}
	}
	t.leaseChecks, t.acquiredKeys = request.LeaseChecks, findAcquiredKeys(request)
	return t.checkFence(request.FenceLease)
}

// checkLease returns a revision at which the lease with id was live, or 0 if it had ended.
func (t *transaction) checkLease(id int64) (liveRevision int64, failure *cutlinev1.Error) {
	for _, check := range t.leaseChecks {
		if check.Lease == id {
			return check.LiveRevision, nil
		}
	}
	return 0, newInvalidError("a transaction with lease %s needs the call Store.Txn or Store.Put",
		cutlinev1.FormatLeaseID(id))
}

// checkFence fails unless the lease with id, which may be 0 for none, still permits writes.
func (t *transaction) checkFence(id int64) *cutlinev1.Error {
	if id == 0 {
		return nil
	}
	liveRevision, failure := t.checkLease(id)
	if failure == nil && liveRevision == 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"the write is fenced, because lease %s has ended or may have lost its lock", cutlinev1.FormatLeaseID(id))
	}
	return failure
}

// computeExpiry returns the expiry of the version that put writes after current.
func (t *transaction) computeExpiry(put *cutlinev1.TxnPut, current *record.Record) (record.Expiry, *cutlinev1.Error) {
	switch {
	case put.KeepExpiry:
		return current.Expiry, nil
	case put.TtlMs != 0:
		return t.cell.newDeadline(t.cell.revision + int64(put.TtlMs)*microsecondsPerMillisecond), nil
	case put.ExpiresAt != 0:
		return t.cell.newDeadline(put.ExpiresAt), nil
	case put.Lease == 0:
		return record.Expiry{}, nil
	}
	liveRevision, failure := t.checkLease(put.Lease)
	if failure == nil && liveRevision == 0 {
		failure = cutlinev1.NewLeaseNotFoundError(put.Lease)
	}
	if failure == nil {
		t.recordFormerHolder(put, current)
		failure = t.checkLostLock(put, current)
	}
	return record.Expiry{Lease: put.Lease, Basis: liveRevision}, failure
}
