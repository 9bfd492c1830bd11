package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

func (s *leaseStore) acquireLock(key string, id int64) error {
	_, err := s.PutKey(&cutlinev1.PutRequest{Key: []byte(key), Lease: id, IfRevision: new(int64(0))})
	return err
}

// delayFencedPut returns a put that has passed the check of its fence.
func (s *leaseStore) delayFencedPut(key string, id int64) *cutlinev1.Operation {
	delayed, err := s.checkLeaseOfPut(&cutlinev1.PutRequest{Key: []byte(key), FenceLease: id})
	s.cluster.requireSuccess(err)
	return delayed
}

// requireOnlyHolder requires that holder can write the key of delayed, and formerHolder, who sent it, cannot.
func (s *scenario) requireOnlyHolder(store *leaseStore, holder, formerHolder int64, delayed *cutlinev1.Operation) {
	_, err := store.executeUnrecorded(delayed)
	s.require(err != nil && store.isAbsent(string(delayed.Key)), "the delayed write of the former holder was applied")
	store.requirePut(string(delayed.Key), &cutlinev1.PutRequest{FenceLease: holder})
	_, err = store.PutKey(&cutlinev1.PutRequest{Key: delayed.Key, FenceLease: formerHolder})
	s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the former holder got the error %v", err)
}

func TestNextHolderFencesHolderOfRemovedLockKey(t *testing.T) {
	for name, operationType := range map[string]cutlinev1.OperationType{
		"deleted":     cutlinev1.OperationType_OPERATION_TYPE_DELETE,
		"overwritten": cutlinev1.OperationType_OPERATION_TYPE_PUT,
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newClockOptions(2), func(s *scenario) {
				store := s.newLeaseStore(s.ListRegionNodes(0)...)
				first, second := store.requireLease(time.Hour), store.requireLease(time.Hour)
				lock, keptKey := formatLeasedKey(s.cell, "lock"), formatLeasedKey(s.cell, "kept")
				s.requireSuccess(store.acquireLock(lock, first))
				store.requirePut(keptKey, &cutlinev1.PutRequest{Lease: first})
				delayed := store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], "fenced"), first)
				_, err := store.executeUnrecorded(&cutlinev1.Operation{Type: operationType, Key: []byte(lock)})
				s.requireSuccess(err)

				remote := s.ListRegionNodes(1)
				s.splitAt(formatLeasedKey(s.cell, "child"), remote...)
				s.Scheduler.RunFor(failoverTimeout)
				restartNodes(remote...)
				s.waitForHealth()
				if operationType == cutlinev1.OperationType_OPERATION_TYPE_DELETE {
					s.requireSuccess(store.acquireLock(lock, second))
				} else {
					store.requirePut(lock, &cutlinev1.PutRequest{Lease: second})
				}
				s.requireOnlyHolder(store, second, first, delayed)
				s.requireSuccess(store.RenewLease(first))
				s.requireSuccess(store.GetKey(keptKey))
			})
		})
	}
}

func TestHolderIsFencedAfterPutOfItsLockIsLost(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		store := s.newRegionalLeaseStore(0)
		first, second := store.requireLease(time.Hour), store.requireLease(time.Hour)
		unaffected := store.requireLease(time.Hour)
		s.requireSuccess(store.acquireLock(formatLeasedKey(s.Initial.Cells[0], "lock"), unaffected))
		lock, key := formatLeasedKey(s.cell, "lock"), formatLeasedKey(s.Initial.Cells[0], "fenced")
		var delayed *cutlinev1.Operation
		s.loseWrites(func() {
			s.requireSuccess(store.acquireLock(lock, first))
			delayed = store.delayFencedPut(key, first)
		})
		s.requireSuccess(store.acquireLock(lock, second))
		s.requireOnlyHolder(store, second, first, delayed)
		store.requirePut(key, &cutlinev1.PutRequest{FenceLease: unaffected})
	})
}

func TestDelayedWriteIsFencedAfterItsLeaseIsLost(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		survivor, store := s.newRegionalLeaseStore(0), s.newRegionalLeaseStore(2)
		lock := formatLeasedKey(s.Initial.Cells[0], "lock")
		var first int64
		var delayed *cutlinev1.Operation
		s.loseWrites(func() {
			first = store.requireLease(time.Hour)
			s.requireSuccess(store.acquireLock(lock, first))
			delayed = store.delayFencedPut(formatLeasedKey(s.Initial.Cells[1], "fenced"), first)
		})
		second := survivor.requireLease(time.Hour)
		s.requireSuccess(survivor.acquireLock(lock, second))
		s.requireOnlyHolder(survivor, second, first, delayed)
	})
}

func TestLostLockWaitsForRegionOfItsHolder(t *testing.T) {
	options := recoveryOptions
	options.RegionCount, options.CellsPerRegion, options.seedCount = 5, 1, 1
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		isolated, survivor := s.newRegionalLeaseStore(4), s.newLeaseStore(s.ListRegionNodes(0)...)
		first, second := isolated.requireLease(time.Hour), survivor.requireLease(time.Hour)
		lock := formatLeasedKey(s.FindCell([]byte("r02")), "lock")
		s.blockLinks(s.ListRegionNodes(2), s.ListRegionNodes(1))
		s.requireSuccess(isolated.acquireLock(lock, first))
		s.partitionNodes(isolated.nodes...)
		for _, victim := range s.ListRegionNodes(2) {
			victim.Destroy()
		}
		s.RecoverGroups(newPrefixRecovery("r02"), s.ListRegionNodes(1)...)
		s.Scheduler.RunFor(75 * time.Second)
		delayed := isolated.delayFencedPut(formatLeasedKey(s.cell, "fenced"), first)
		s.require(survivor.acquireLock(lock, second) != nil, "the lock has two holders with valid fences")
		s.require(survivor.isAbsent(lock), "the put of the lock was not lost")
		s.Network.Heal()
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.requireSuccess(survivor.acquireLock(lock, second))
		s.requireOnlyHolder(isolated, second, first, delayed)
	})
}
