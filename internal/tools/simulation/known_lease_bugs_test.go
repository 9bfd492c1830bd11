package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// a30d092 has stored the same flag for a conditional update of the lock as for a second lock, which may be lost.
func TestKnownBugUpdateBeforeUpgradeInvalidatesTokenWithoutRevision(t *testing.T) {
	updateLock := func(store *leaseStore, lock string, id int64) error {
		store.cluster.requireSuccess(store.acquireLock(lock, id))
		store.requirePut(lock+"-result", &cutlinev1.PutRequest{FenceLease: id})
		return store.updateLock(lock, id)
	}
	runAfterUpgradeFrom(t, directory.FeatureLevelCheckedState, updateLock, func(s *scenario, store *leaseStore, _ string, holder int64) {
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
