package leases

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// takeLock fences formerHolder of lockKey, for which the cell has rejected the transaction at revision, and sends that again.
func (t *leasedTxn) takeLock(formerHolder int64, lockKey []byte, revision int64) {
	hasOtherLease := false
	for put := range t.request.ListPuts() {
		if put.Lease != 0 && bytes.Equal(put.Key, lockKey) {
			hasOtherLease = hasOtherLease || put.Lease != formerHolder
		}
	}
	if hasOtherLease && formerHolder == t.request.FenceLease {
		failure := newInvalidError("a write with the fence of lease %s cannot attach its lock to another lease",
			cutlinev1.FormatLeaseID(formerHolder))
		t.done(&cutlinev1.Result{Error: failure})
		return
	}
	t.service.fenceFormerHolder(formerHolder, lockKey, revision, t.deadline, func(fenceRevision int64, err error) {
		if err != nil {
			t.failTxn(convertCheckError(cutlinev1.ConvertError(err)))
		} else {
			t.checkLeases(max(revision, fenceRevision))
		}
	})
}

// fenceFormerHolder lets another lease take the lock of the lease with id. The lock is lockKey, and its cell has
// rejected a write at lockRevision. The lease stays live, and keeps its other keys. Each step is idempotent, and the next
// attempt repeats all of them. done gets a revision above that of every write with the fence.
func (s *Service) fenceFormerHolder(
	id int64, lockKey []byte, lockRevision int64, deadline time.Duration, done func(revision int64, err error),
) {
	cluster, lastAction := s.config.GetDirectory(), lease.ActionForgetLock
	if cluster.FeatureLevel >= directory.FeatureLevelCheckedState {
		lastAction = lease.ActionMarkFenced
	}
	recoveryVersion := cluster.GetLeaseRecoveryVersion()
	arguments := lease.Arguments{
		ID: id, Key: lockKey, Action: lease.ActionInvalidateFence, IsAdministrator: true, LockRevision: lockRevision,
	}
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
			arguments := lease.Arguments{ID: id, EndRevision: revision, Action: lastAction, LockRevision: lockRevision}
			r.sendRound([]keyspace.Range{keyspace.NewKeyRange(lockKey)}, arguments, r.finishRelease)
		})
	})
}
