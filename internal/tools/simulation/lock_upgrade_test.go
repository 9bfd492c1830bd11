package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
)

func (s *scenario) upgradeAllNodes(level directory.FeatureLevel) {
	for _, member := range s.Nodes {
		restartWithLevel(member, level)
		s.Scheduler.RunFor(failoverTimeout)
	}
	if level > directory.MaxAutomaticFeatureLevel {
		s.finalizeUpgrade()
	}
	s.waitForEnabledLevel(s.Nodes, level)
}

// runAcrossUpgrade calls acquireLock at the level of v0.3, and then check at the supported one. delayed has passed the
// check of the token before the upgrade.
func runAcrossUpgrade(
	t *testing.T, acquireLock func(store *leaseStore, lock string, id int64) error,
	check func(s *scenario, store *leaseStore, lock string, holder int64, delayed *cutlinev1.Operation),
) {
	options := newClockOptions(2)
	options.HasInitialFeatureLevel = true
	runSeeds(t, options, func(s *scenario) {
		s.upgradeAllNodes(directory.MinPeerFeatureLevel)
		store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock")
		holder := store.requireLease(time.Hour)
		s.requireSuccess(acquireLock(store, lock, holder))
		delayed := store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], "delayed"), holder)
		s.upgradeAllNodes(directory.SupportedFeatureLevel)
		check(s, store, lock, holder, delayed)
	})
}

func TestLockFromBeforeUpgradeFencesItsHolder(t *testing.T) {
	for name, acquireLock := range map[string]func(store *leaseStore, lock string, id int64) error{
		"only lock": (*leaseStore).acquireToken,
		"second lock": func(store *leaseStore, lock string, id int64) error {
			store.cluster.requireSuccess(store.acquireLock(lock+"-first", id))
			return store.acquireToken(lock, id)
		},
		"updated lock": func(store *leaseStore, lock string, id int64) error {
			store.cluster.requireSuccess(store.acquireToken(lock, id))
			return store.updateLock(lock, id)
		},
		"recreated lock": func(store *leaseStore, lock string, id int64) error {
			store.cluster.requireSuccess(store.acquireLock(lock, id))
			store.deleteLockKey(lock)
			return store.acquireToken(lock, id)
		},
		"swapped lock": func(store *leaseStore, lock string, id int64) error {
			store.requirePut(lock, &cutlinev1.PutRequest{TtlMs: 3_600_000})
			request := buildAcquisition(lock, id)
			request.Conditions[0].Comparison = cutlinev1.Comparison_COMPARISON_GREATER
			return store.executeAcquisition(request, lock, id)
		},
	} {
		for _, writesAfterUpgrade := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ",writesAfterUpgrade=", writesAfterUpgrade), func(t *testing.T) {
				runAcrossUpgrade(t, acquireLock, func(s *scenario, store *leaseStore, lock string, holder int64, delayed *cutlinev1.Operation) {
					if writesAfterUpgrade {
						s.requireSuccess(store.updateLock(lock, holder))
						s.requireValidFence(store, holder)
						other := s.newLeaseStore(s.Nodes...)
						s.requireSuccess(other.acquireToken(lock+"-other", holder))
						s.requireValidFence(other, holder)
						s.passLockToNewLease(other, lock+"-other")
						s.requireValidFence(store, holder)
					}
					s.requireOnlyHolder(store, s.passLockToNewLease(store, lock), holder, delayed)
				})
			})
		}
	}
}

func TestRemainingKeyOfTxnFromBeforeUpgradeVerifiesOnlyItsOwnToken(t *testing.T) {
	acquireBothLocks := func(store *leaseStore, lock string, id int64) error {
		(&scenario{Cluster: store.cluster}).declareKeyGroup(lock + "/")
		return store.executeAcquisition(buildJointAcquisition(id, lock+"/a", lock+"/b"), lock+"/b", id)
	}
	runAcrossUpgrade(t, acquireBothLocks, func(s *scenario, store *leaseStore, lock string, holder int64, delayed *cutlinev1.Operation) {
		s.requireOnlyHolder(store, s.passLockToNewLease(store, lock+"/b"), holder, delayed)
		store.tokens[holder] = lease.Token{Key: []byte(lock + "/a"), Revision: store.tokens[holder].Revision}
		s.requireValidFence(store, holder)
	})
}

// A node that is cut off from the root does not learn the level, and meets cells that other nodes have migrated.
func TestNodeWithEarlierLevelUsesMigratedCells(t *testing.T) {
	runAcrossUpgrade(t, (*leaseStore).acquireToken, func(s *scenario, store *leaseStore, lock string, holder int64, _ *cutlinev1.Operation) {
		s.requireValidFence(store, holder)
		outdated := *s.Nodes[0].GetRunning().GetDirectory()
		outdated.FeatureLevel = directory.MinPeerFeatureLevel
		successor := store.requireLease(time.Hour)
		for _, put := range []*cutlinev1.PutRequest{{Key: []byte(lock + "-data"), FenceLease: holder}, {Key: []byte(lock), Lease: successor}} {
			service := store.newSteppedService(func() *directory.Directory { return &outdated }, func(_ *cutlinev1.Operation, send func()) { send() })
			_, err := store.executeStepped(service, s.buildTxnOperation(put.BuildTxn()), store.tokens[holder])
			s.requireSuccess(err)
		}
		s.requireInvalidFence(store, holder)
	})
}

func TestContendedLocksSurviveRollingUpgrade(t *testing.T) {
	options := newClockOptions(2)
	options.HasInitialFeatureLevel = true
	runScenario(t, options, func(s *scenario) {
		s.upgradeAllNodes(directory.MinPeerFeatureLevel)
		s.StartLeaseLoad()
		s.Scheduler.RunFor(15 * time.Second)
		s.upgradeAllNodes(directory.SupportedFeatureLevel)
		s.Scheduler.RunFor(10 * time.Second)
	})
}

func TestCellWithLockFromBeforeUpgradeMerges(t *testing.T) {
	runAcrossUpgrade(t, (*leaseStore).acquireToken, func(s *scenario, store *leaseStore, lock string, holder int64, delayed *cutlinev1.Operation) {
		s.splitAt(lock, s.Nodes...)
		s.waitForHealth()
		s.mergeAt(lock, s.Nodes...)
		s.requireValidFence(store, holder)
		s.requireOnlyHolder(store, s.passLockToNewLease(store, lock), holder, delayed)
	})
}
