package simulation

import (
	"testing"
	"time"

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

// Two cells of one revision class give the same revision to concurrent acquisitions that follow the same after_revision.
func TestKnownBugLocksWithEqualRevisionsShareToken(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{CellsPerRegion: 2 * directory.RevisionClassCount}}, func(s *scenario) {
		s.StopLoad()
		store := s.newLeaseStore(s.Nodes...)
		holder := store.requireLease(time.Hour)
		s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "first"), holder))
		s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "second"), holder))
		afterRevision, writer := s.GetTrueTime()+400_000, s.NewClient("holder", s.Nodes...)
		lockByRevision, sharedRevision, pendingCount := map[int64]string{}, int64(0), len(s.Initial.Cells)
		for _, cell := range s.Initial.Cells {
			lock := formatLeasedKey(cell, "lock")
			operation, failure := buildAcquisition(lock, holder).BuildOperation()
			s.require(failure == nil, "build an acquisition: %v", failure)
			writer.prepareOperation(operation)
			operation.AfterRevision = afterRevision
			writer.startAttempt(operation, 1, func(result *cutlinev1.Result) {
				if pendingCount--; result.Error == nil && lockByRevision[result.Revision] != "" {
					sharedRevision = result.Revision
				}
				lockByRevision[result.Revision] = lock
			})
		}
		s.WaitUntil(RecoveryTimeout, "the acquisitions have ended", func() bool { return pendingCount == 0 })
		s.require(sharedRevision != 0, "all acquisitions have distinct revisions, so the known bug is fixed")
		store.tokenRevisions[holder] = sharedRevision
		s.passLockToNewLease(store, lockByRevision[sharedRevision])
		s.requireValidFence(store, holder)
	})
}
