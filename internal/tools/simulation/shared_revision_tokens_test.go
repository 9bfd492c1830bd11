package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// acquireLocksAtOneRevision acquires a lock in each of cells, and returns two of them whose revision is now that of the token of holder.
// Two cells of one revision class give the same revision to concurrent acquisitions that follow the same after_revision.
func (s *scenario) acquireLocksAtOneRevision(store *leaseStore, holder int64, cells []directory.Cell) (locks []string) {
	afterRevision, writer := s.GetTrueTime()+400_000, s.NewClient("holder", store.nodes...)
	lockByRevision, pendingCount := map[int64]string{}, len(cells)
	for _, cell := range cells {
		lock := formatLeasedKey(cell, "lock")
		operation, failure := buildAcquisition(lock, holder).BuildOperation()
		s.require(failure == nil, "build an acquisition: %v", failure)
		writer.prepareOperation(operation)
		operation.AfterRevision = afterRevision
		writer.startAttempt(operation, 1, func(result *cutlinev1.Result) {
			if pendingCount--; result.Error == nil && lockByRevision[result.Revision] != "" {
				locks, store.tokenRevisions[holder] = []string{lockByRevision[result.Revision], lock}, result.Revision
			}
			lockByRevision[result.Revision] = lock
		})
	}
	s.WaitUntil(RecoveryTimeout, "the acquisitions have ended", func() bool { return pendingCount == 0 })
	s.require(locks != nil, "all acquisitions have distinct revisions")
	return locks
}

func TestLockAtSameRevisionVerifiesNoTokenOfLostLock(t *testing.T) {
	options := scenarioOptions{Config: Config{CellsPerRegion: 2 * directory.RevisionClassCount}}
	for _, isUsedBeforeLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("isUsedBeforeLoss=", isUsedBeforeLoss), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				store := s.newLeaseStore(s.Nodes...)
				holder := store.requireLease(time.Hour)
				s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "first"), holder))
				s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "second"), holder))
				locks := s.acquireLocksAtOneRevision(store, holder, s.Initial.Cells)
				keptLock, lostLock := locks[0], locks[1]
				if isUsedBeforeLoss {
					for _, store.tokenKeys[holder] = range locks {
						s.requireValidFence(store, holder)
					}
				}
				s.passLockToNewLease(store, lostLock)
				// The second iteration follows a cached verification of keptLock.
				for range 2 {
					for _, store.tokenKeys[holder] = range []string{lostLock, "", keptLock + "-unattached"} {
						s.requireInvalidFence(store, holder)
					}
					store.tokenKeys[holder] = keptLock
					s.requireValidFence(store, holder)
				}
			})
		})
	}
}

// No other cell can have given the revision to a lease whose attached and fenced keys all lie in one cell.
func TestTokenOfClasslessRevisionNeedsNoKeyWithinOneCell(t *testing.T) {
	options := newClockOptions(2)
	options.HasInitialFeatureLevel = true
	for _, isUsedBeforeLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("isUsedBeforeLoss=", isUsedBeforeLoss), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				s.upgradeAllNodes(directory.FeatureLevelLeases)
				store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock")
				holder := store.requireLease(time.Hour)
				s.requireSuccess(store.acquireToken(lock, holder))
				store.requirePut(formatLeasedKey(s.cell, "member"), &cutlinev1.PutRequest{Lease: holder})
				s.requireValidFence(store, holder)
				s.upgradeAllNodes(directory.SupportedFeatureLevel)
				if isUsedBeforeLoss {
					s.requireValidFence(store, holder)
				}
				s.passLockToNewLease(store, lock)
				s.requireInvalidTokens(store, holder)
			})
		})
	}
}
