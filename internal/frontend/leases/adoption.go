package leases

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// No cell has recorded a lock that was acquired before directory.FeatureLevelStrictApply. The first later write with its
// fence does that. The lease does not know its first key, so its oldest key in each cell counts as a lock. From
// directory.FeatureLevelExtendedState on, verifyToken replaces this.

// needsAdoption takes the results of t.uses, the first of which is that of the fence.
func (t *leasedTxn) needsAdoption(results []*cutlinev1.Result) bool {
	if !t.confirmsHolders() || t.tracksLocks() || t.request.FenceLease == 0 || results[0].Error != nil {
		return false
	}
	stored := lease.Decode(results[0].Row.GetValue())
	return stored.FirstKeyRevision == 0 && !stored.HasLostLock
}

// adoptLock records the lock of the fence, whose lease is in row, and then checks all leases again. A lease without a key
// may have lost its lock to another holder, so its fence becomes invalid.
func (t *leasedTxn) adoptLock(row *cutlinev1.Row) {
	s, id, stored := t.service, t.request.FenceLease, lease.Decode(row.GetValue())
	failAdoption := func(_ int64, err error) { t.failTxn(convertCheckError(cutlinev1.ConvertError(err))) }
	r := &release{service: s, recoveryVersion: t.cluster.GetLeaseRecoveryVersion(), deadline: t.deadline, done: failAdoption}
	r.sendRound(stored.ListRanges(), lease.Arguments{ID: id, Action: lease.ActionAdoptLock, LockRevision: row.CreateRevision}, func() {
		s.findAttachedKey(lease.Arguments{ID: id}, stored.ListRanges(), t.deadline, func(isFound bool, err error) {
			if err != nil {
				failAdoption(0, err)
				return
			}
			arguments := lease.Arguments{ID: id, Action: lease.ActionAdoptLock, IsAdministrator: true, LockRevision: row.CreateRevision}
			if !isFound {
				arguments.Action = lease.ActionInvalidateFence
			}
			operation := s.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(id), &arguments, t.deadline)
			s.executeOperation(operation, func(result *cutlinev1.Result) {
				if result.Error != nil && !result.Error.IsLeaseNotFound() {
					failAdoption(0, result.Error)
				} else {
					t.checkLeases(0)
				}
			})
		})
	})
}
