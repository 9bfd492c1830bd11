package leases

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
)

// A takeover invalidates the fence of a holder before its own write, which may then fail or never arrive. The holder may also
// have acquired the lock again. Only the cell of the lock knows, so a request that lease.Lease.HasLostLock would refuse asks
// that cell first.

func (t *leasedTxn) confirmsHolders() bool {
	return t.cluster.FeatureLevel >= directory.FeatureLevelCheckedState
}

func newContestedLockError(id int64) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"another write may be taking the lock of lease %s", cutlinev1.FormatLeaseID(id))
}

// findUnconfirmedLease returns a lease whose lost lock would refuse the request, or 0. results are those of t.uses.
func (t *leasedTxn) findUnconfirmedLease(results []*cutlinev1.Result) (id int64, lockKey []byte) {
	for index, use := range t.uses {
		stored := lease.Decode(results[index].Row.GetValue())
		if !t.confirmsHolders() || !stored.HasLostLock || len(stored.LockKey) == 0 || slices.Contains(t.lostLeaseIDs, use.ID) {
			continue
		}
		// A call that has been checked before the loss stays fenced.
		isNewFence := use.IsFence && !t.hasCheckedFence && t.classifyToken(&stored) != lease.TokenCached
		if isNewFence || !use.IsFence && stored.IsFence && !bytes.Equal(use.Key, stored.LockKey) && t.request.ComparesKey(use.Key) {
			return use.ID, stored.LockKey
		}
	}
	return 0, nil
}

// confirmHolder makes the lease with id a valid fence if it holds lockKey, and then checks all leases again.
func (t *leasedTxn) confirmHolder(id int64, lockKey []byte) {
	s := t.service
	arguments := lease.Arguments{ID: id, Action: lease.ActionConfirmHolder, RecoveryVersion: t.cluster.GetLeaseRecoveryVersion()}
	s.executeOperation(s.newOperation(cutlinev1.OperationReleaseKeys, lockKey, &arguments, t.deadline), func(result *cutlinev1.Result) {
		switch {
		case result.Error != nil:
			t.failTxn(convertCheckError(result.Error))
		case result.Counter == lease.LockContested || t.checkCount >= maxCheckCount:
			t.failTxn(newContestedLockError(id))
		case result.Counter == lease.LockLost:
			t.lostLeaseIDs = append(t.lostLeaseIDs, id)
			t.checkLeases(0)
		default:
			restoration := lease.Arguments{
				ID: id, Key: lockKey, Action: lease.ActionRestoreFence, IsAdministrator: true,
				LockRevision: result.Revision, AcquisitionRevision: result.Counter,
			}
			// After a failure, the next check finds the lease unchanged.
			operation := s.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(id), &restoration, t.deadline)
			s.executeOperation(operation, func(*cutlinev1.Result) { t.checkLeases(0) })
		}
	})
}
