package simulation

import (
	"fmt"
	"sync/atomic"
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

// The directory of the returning node lacks the second cell of a revision class, so it takes the revision for unique.
// The write races with the next fetch of the directory, so the partition ends at several phases of that.
func TestKnownBugNodeWithoutRecentSplitAcceptsSharedTokenWithoutKey(t *testing.T) {
	var acceptedCount atomic.Int64
	t.Cleanup(func() {
		if acceptedCount.Load() == 0 {
			t.Error("no write of the former holder was accepted, so the known bug is fixed")
		}
	})
	options := scenarioOptions{Config: Config{NodesPerRegion: 6, CellsPerRegion: directory.RevisionClassCount - 3}}
	for phase := range 4 {
		t.Run(fmt.Sprint("phase=", phase), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				returning, others := s.Nodes[len(s.Nodes)-1], s.Nodes[:len(s.Nodes)-1]
				store, returningStore := s.newLeaseStore(others...), s.newLeaseStore(returning)
				holder := store.requireLease(time.Hour)
				s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "first"), holder))
				s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "second"), holder))
				s.partitionNodes(returning)
				for _, cell := range s.Initial.Cells[:3] {
					s.splitAt(formatLeasedKey(cell, "z"), others...)
				}
				s.Scheduler.RunFor(failoverTimeout + time.Duration(phase)*time.Second/4)
				locks := s.acquireLocksAtOneRevision(store, holder, others[0].GetRunning().GetDirectory().Cells)
				s.passLockToNewLease(store, locks[1])
				s.requireInvalidFence(store, holder)
				s.Heal()
				returningStore.tokenRevisions[holder] = store.tokenRevisions[holder]
				put := &cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, "fenced")), FenceLease: holder}
				if _, err := returningStore.PutKey(put); err == nil {
					acceptedCount.Add(1)
				}
			})
		})
	}
}
