package leasing

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

// ChecksField is the field number of TxnRequest.lease_checks.
const ChecksField = 6

// Txn applies the lease checks of one transaction. Only AdmitWrites and FinishCommit change the State.
type Txn struct {
	state  *State
	cell   Cell
	checks []*cutlinev1.LeaseCheck
	// legacy is nil unless the transaction has checks without is_keyed.
	legacy *legacyTxn
}

// StartTxn precedes the conditions of request. Unless it rejects request, no lease that was live has yet
// released its keys in this cell, and each will do so after its end.
//
// It also rejects the stale check of a branch that would not run. A rejection leaves no result, so it must
// hold for every later copy of the command. Otherwise a delayed copy could find other conditions and run the
// other branch, after the request has been refused or has been executed under another request ID (I9).
func (s *State) StartTxn(cell Cell, request *cutlinev1.TxnRequest) (Txn, Rejection) {
	txn := Txn{state: s, cell: cell, checks: request.LeaseChecks}
	if slices.ContainsFunc(txn.checks, func(check *cutlinev1.LeaseCheck) bool { return !check.IsKeyed }) {
		if s.IsKeyed() {
			return txn, Rejection{Kind: keyedFencesRequired}
		}
		txn.legacy = &legacyTxn{legacyCell: s.bindLegacy(cell), checks: txn.checks, acquiredKeys: findAcquiredKeys(request)}
	}
	for _, check := range txn.checks {
		if check.LiveRevision != 0 && s.isCheckStale(check.Lease, check.LiveRevision) {
			return txn, Rejection{Kind: StaleCheck}
		}
	}
	return txn, Rejection{}
}

// findLiveRevision returns a revision at which the lease with id was live, or 0 if it had ended.
func (t *Txn) findLiveRevision(id int64) (liveRevision int64, failure *cutlinev1.Error) {
	for _, check := range t.checks {
		if check.Lease == id {
			return check.LiveRevision, nil
		}
	}
	return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
		"a transaction with lease %s needs the call Store.Txn or Store.Put", cutlinev1.FormatLeaseID(id))
}

// CheckFence fails unless the lease with id, which may be 0 for none, still permits writes.
func (t *Txn) CheckFence(id int64) *cutlinev1.Error {
	if id == 0 {
		return nil
	}
	liveRevision, failure := t.findLiveRevision(id)
	if failure == nil && liveRevision == 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"the write is fenced, because lease %s has ended or may have lost its lock", cutlinev1.FormatLeaseID(id))
	}
	return failure
}

// ComputeExpiry returns the expiry of the version that put, which has a lease, writes after current.
func (t *Txn) ComputeExpiry(put *cutlinev1.TxnPut, current *record.Record) (record.Expiry, *cutlinev1.Error) {
	liveRevision, failure := t.findLiveRevision(put.Lease)
	if failure == nil && liveRevision == 0 {
		failure = cutlinev1.NewLeaseNotFoundError(put.Lease)
	}
	if failure == nil && t.legacy != nil {
		t.legacy.recordFormerHolder(put, current)
		failure = t.legacy.checkLostLock(put, current)
	}
	return record.Expiry{Lease: put.Lease, Basis: liveRevision}, failure
}

// AdmitWrites follows a successful evaluation, because a transaction that fails must fence no holder. Unless it
// rejects versions, the cell must commit them and call FinishCommit.
func (t *Txn) AdmitWrites(versions []record.Record) (rejection Rejection) {
	if len(t.checks) == 0 {
		return Rejection{}
	}
	writes := make(map[string]record.Record, len(versions))
	for _, version := range versions {
		writes[string(version.Key)] = version
	}
	if t.legacy != nil {
		rejection = t.legacy.admitWrites(writes)
	} else if hasLeasedVersion(writes) {
		t.state.migrateLocks(t.cell)
		for key := range writes {
			t.state.migrateKey(t.cell, key) // The keys do not affect each other.
		}
		if id := t.state.fences.startTakeovers(t.cell, writes); id != 0 {
			rejection = Rejection{Kind: openFence, Lease: id}
		}
	}
	if rejection.Kind != 0 {
		for _, check := range t.checks {
			t.state.rejectChecksBelow(check.Lease, check.LiveRevision+1)
		}
	}
	return rejection
}

func hasLeasedVersion(writes map[string]record.Record) bool {
	for _, version := range writes {
		if version.Expiry.Lease != 0 {
			return true
		}
	}
	return false
}

// FinishCommit follows the commit of the argument of AdmitWrites.
func (t *Txn) FinishCommit() {
	if t.legacy != nil {
		t.legacy.recordPlannedLocks()
	}
}

// DecodeChecks returns the lease checks of a valid, encoded TxnRequest. It decodes no other field.
func DecodeChecks(message []byte) []*cutlinev1.LeaseCheck {
	var request cutlinev1.TxnRequest
	for len(message) > 0 {
		number, _, length := protowire.ConsumeField(message)
		if length < 0 || number == ChecksField && request.UnmarshalVT(message[:length]) != nil {
			break
		}
		message = message[length:]
	}
	return request.LeaseChecks
}
