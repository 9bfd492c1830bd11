package leases

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// isLockAcquisition reports whether request creates the key of use only if it is absent, and its lease has no other
// key. row is that of the result of the attachment.
func isLockAcquisition(request *cutlinev1.TxnRequest, use *lease.Arguments, row *cutlinev1.Row) bool {
	key := use.Key
	for put := range request.ListPuts() {
		if put.Lease == use.ID && !bytes.Equal(put.Key, key) {
			return false
		}
	}
	requiresAbsence := func(condition *cutlinev1.TxnCondition) bool {
		return bytes.Equal(condition.Key, key) && isAbsenceCondition(condition)
	}
	if !slices.ContainsFunc(request.Conditions, requiresAbsence) {
		return false
	}
	stored := lease.Decode(row.GetValue())
	ranges := stored.ListRanges()
	return len(ranges) == 1 && ranges[0].Equal(keyspace.NewKeyRange(key))
}

func isAbsenceCondition(condition *cutlinev1.TxnCondition) bool {
	switch condition.Target.(type) {
	case *cutlinev1.TxnCondition_Revision, *cutlinev1.TxnCondition_CreateRevision, *cutlinev1.TxnCondition_Version:
		isZero := condition.GetRevision() == 0 && condition.GetCreateRevision() == 0 && condition.GetVersion() == 0
		return isZero && !condition.Comparison.Accepts(1)
	default:
		return false
	}
}

// takeLock fences formerHolder, for which the cell has rejected the transaction at revision, and sends that again.
func (t *leasedTxn) takeLock(formerHolder, revision int64) {
	if formerHolder == t.request.FenceLease {
		failure := newInvalidError("a write with the fence of lease %s cannot attach its lock to another lease",
			cutlinev1.FormatLeaseID(formerHolder))
		t.done(&cutlinev1.Result{Error: failure})
		return
	}
	lockKeys := []keyspace.Range{keyspace.NewKeyRange(t.operation.Key)}
	t.service.fenceFormerHolder(formerHolder, lockKeys, t.deadline, func(fenceRevision int64, err error) {
		if err != nil {
			t.failTxn(convertCheckError(cutlinev1.ConvertError(err)))
		} else {
			t.checkLeases(max(revision, fenceRevision))
		}
	})
}

// fenceFormerHolder lets another lease take the lock of the lease with id, in the cell of lockKeys. That lease
// stays live, and keeps its other keys. Each step is idempotent, and the next attempt repeats all of them.
// done gets a revision above that of every write with the fence.
func (s *Service) fenceFormerHolder(
	id int64, lockKeys []keyspace.Range, deadline time.Duration, done func(revision int64, err error),
) {
	recoveryVersion := s.config.GetDirectory().GetLeaseRecoveryVersion()
	arguments := lease.Arguments{ID: id, Action: lease.ActionInvalidateFence, IsAdministrator: true}
	operation := s.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(id), &arguments, deadline)
	s.executeOperation(operation, func(result *cutlinev1.Result) {
		if result.Error != nil && !result.Error.IsLeaseNotFound() {
			done(0, result.Error)
			return
		}
		var fencedKeys []keyspace.Range
		if stored := lease.Decode(result.Row.GetValue()); stored.IsFence {
			fencedKeys = stored.ListRanges()
		}
		revision := max(result.Revision, result.Error.GetRevision())
		r := &release{service: s, recoveryVersion: recoveryVersion, deadline: deadline, done: done, revision: revision}
		r.sendRound(fencedKeys, lease.Arguments{ID: id, EndRevision: revision, IsFence: true}, func() {
			arguments := lease.Arguments{ID: id, EndRevision: revision, Action: lease.ActionForgetLock}
			r.sendRound(lockKeys, arguments, r.finishRelease)
		})
	})
}
