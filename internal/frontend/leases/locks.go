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
		t.done(&cutlinev1.Result{Error: newOwnLockError(formerHolder)})
		return
	}
	t.service.fenceFormerHolder(formerHolder, lockKey, revision, t.deadline, t.buildRetry(revision))
}

func newOwnLockError(id int64) *cutlinev1.Error {
	return newInvalidError("a write with the fence of lease %s cannot attach its lock to another lease", cutlinev1.FormatLeaseID(id))
}

// buildRetry returns the callback of the fencing for which the cell has rejected the transaction at revision.
func (t *leasedTxn) buildRetry(revision int64) func(fenceRevision int64, err error) {
	return func(fenceRevision int64, err error) {
		if err != nil {
			t.failTxn(convertCheckError(cutlinev1.ConvertError(err)))
		} else {
			t.checkLeases(max(revision, fenceRevision))
		}
	}
}

// revokeTokens is fenceFormerHolder for the verified keys whose revocation the cell of routingKey has started by lockRevision.
// The next write with any other token of the lease verifies that again.
func (s *Service) revokeTokens(id int64, routingKey []byte, lockRevision int64, deadline time.Duration, done func(revision int64, err error)) {
	arguments := lease.Arguments{ID: id, Key: routingKey, Action: lease.ActionRevokeTokens, IsAdministrator: true, LockRevision: lockRevision}
	s.executeFencing(&arguments, lease.ActionRevokeTokens, deadline, done)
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
	arguments := lease.Arguments{
		ID: id, Key: lockKey, Action: lease.ActionInvalidateFence, IsAdministrator: true, LockRevision: lockRevision,
	}
	s.executeFencing(&arguments, lastAction, deadline, done)
}

// executeFencing sends attachment to its lease, makes all earlier checks of that stale, and sends lastAction to the cell of its key.
func (s *Service) executeFencing(attachment *lease.Arguments, lastAction lease.Action, deadline time.Duration, done func(revision int64, err error)) {
	id, lockKey, lockRevision := attachment.ID, attachment.Key, attachment.LockRevision
	recoveryVersion := s.config.GetDirectory().GetLeaseRecoveryVersion()
	operation := s.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(id), attachment, deadline)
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
