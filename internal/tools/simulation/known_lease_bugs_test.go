package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// A lease records that it has lost a lock, and not which of its tokens name that one.
func TestKnownBugLossOfFirstLockInvalidatesFenceOfSecondLock(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store := s.newLeaseStore(s.Nodes...)
		holder, lostLock, heldLock := store.requireLease(time.Hour), formatLeasedKey(s.cell, "lost"), formatLeasedKey(s.cell, "held")
		s.requireSuccess(store.acquireLock(lostLock, holder))
		s.requireSuccess(store.acquireToken(heldLock, holder))
		s.requireValidFence(store, holder)
		s.passLockToNewLease(store, lostLock)
		s.requireSuccess(store.GetKey(heldLock))
		s.requireInvalidFence(store, holder)
	})
}

// Earlier releases have recorded only the first key of the transaction, and not that it had another.
func TestKnownBugSecondLockOfTxnFromBeforeUpgradeIsNotTracked(t *testing.T) {
	acquireBothLocks := func(store *leaseStore, lock string, id int64) error {
		(&scenario{Cluster: store.cluster}).declareKeyGroup(lock + "/")
		return store.executeAcquisition(buildJointAcquisition(id, lock+"/a", lock+"/b"), id)
	}
	runAfterUpgradeFrom(t, directory.FeatureLevelStrictApply, acquireBothLocks, func(s *scenario, store *leaseStore, lock string, holder int64) {
		s.passLockToNewLease(store, lock+"/b")
		s.requireValidFence(store, holder)
	})
}
