package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/checker"
)

func (s *leaseStore) acquireLock(key string, id int64) error {
	_, err := s.PutKey(&cutlinev1.PutRequest{Key: []byte(key), Lease: id, IfRevision: new(int64(0))})
	return err
}

// acquireToken is acquireLock, after which the writes with the fence of id carry the token of this acquisition.
func (s *leaseStore) acquireToken(key string, id int64) error {
	return s.executeAcquisition(buildAcquisition(key, id), key, id)
}

// executeAcquisition is acquireToken for any request that acquires lock for the lease with id. The branch Success must run,
// unless the branch Failure has operations.
func (s *leaseStore) executeAcquisition(request *cutlinev1.TxnRequest, lock string, id int64) error {
	operation, failure := request.BuildOperation()
	if failure != nil {
		return failure
	}
	result, err := s.executeUnrecorded(operation)
	if err != nil {
		return err
	}
	response, err := result.DecodeTxn()
	if err == nil && !response.Succeeded && len(request.Failure) == 0 {
		return cutlinev1.NewRevisionMismatchError(operation.Key, 0, result.Revision)
	}
	s.tokens[id] = lease.Token{Key: []byte(lock), Revision: result.Revision}
	return err
}

// delayFencedPut returns a put that has passed the check of its fence.
func (s *leaseStore) delayFencedPut(key string, id int64) *cutlinev1.Operation {
	delayed, err := s.checkLeaseOfPut(&cutlinev1.PutRequest{Key: []byte(key), FenceLease: id})
	s.cluster.requireSuccess(err)
	if leasing.DecodeChecks(delayed.Value)[0].LiveRevision == 0 {
		s.cluster.Failf("the token %+v of lease %x is invalid", s.tokens[id], id)
	}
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
		survivor.tokens[first] = store.tokens[first]
		s.requireOnlyHolder(survivor, second, first, delayed)
	})
}

// The cell of the write has learned that the holder is fenced, and its recovery loses that. The cells of the lease and
// of the lock are intact, and a partition delays the barrier.
func TestDelayedWriteIsFencedAfterItsCellIsRecovered(t *testing.T) {
	for _, endsLease := range []bool{false, true} {
		t.Run(fmt.Sprint("endsLease=", endsLease), func(t *testing.T) {
			options := recoveryOptions
			options.RegionCount, options.CellsPerRegion, options.seedCount = 5, 1, 1
			runSeeds(t, options, func(s *scenario) {
				s.MirrorPrefix("r02", "r01")
				store, survivor := s.newRegionalLeaseStore(4), s.newLeaseStore(s.ListRegionNodes(1)...)
				first, second := store.requireLease(time.Hour), store.requireLease(time.Hour)
				lock, key := formatLeasedKey(s.FindCell([]byte("r04")), "lock"), formatLeasedKey(s.FindCell([]byte("r02")), "fenced")
				s.requireSuccess(store.acquireLock(lock, first))
				s.Scheduler.RunFor(time.Second)
				s.blockLinks(s.ListRegionNodes(2), s.ListRegionNodes(1))
				delayed := store.delayFencedPut(key, first)
				checkedAt := s.Scheduler.GetTime()
				if endsLease {
					s.requireSuccess(store.RevokeLease(first))
				} else {
					store.deleteLockKey(lock)
				}
				s.requireSuccess(store.acquireLock(lock, second))
				s.partitionNodes(store.nodes...)
				for _, victim := range s.ListRegionNodes(2) {
					victim.Destroy()
				}
				s.RecoverGroups(newPrefixRecovery("r02"), s.ListRegionNodes(1)...)
				s.Scheduler.RunFor(failoverTimeout)
				s.require(s.Scheduler.GetTime()-checkedAt < cutlinev1.MaxTimeout, "the delayed write would have timed out")
				_, err := survivor.executeUnrecorded(delayed)
				s.require(err != nil && survivor.isAbsent(key), "the delayed write of the former holder was applied")
			})
		})
	}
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
		// Only the first write with the token needs the cell of the lock.
		isolated.delayFencedPut(formatLeasedKey(s.cell, "fenced"), first)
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
		isolated.tokens[second] = survivor.tokens[second]
		s.requireOnlyHolder(isolated, second, first, delayed)
	})
}

func (s *leaseStore) deleteLockKey(key string) {
	_, err := s.executeUnrecorded(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(key)})
	s.cluster.requireSuccess(err)
}

func TestLockAfterFailedAcquisitionFencesItsHolder(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newLeaseStore(s.ListRegionNodes(0)...)
		first, second := store.requireLease(time.Hour), store.requireLease(time.Hour)
		for _, occupied := range []string{formatLeasedKey(s.Initial.Cells[0], "slot0"), formatLeasedKey(s.cell, "slot1")} {
			store.requirePut(occupied, &cutlinev1.PutRequest{TtlMs: 600_000})
			s.require(store.acquireLock(occupied, first) != nil, "the acquisition of %q has succeeded", occupied)
		}
		lock := formatLeasedKey(s.cell, "slot2")
		s.requireSuccess(store.acquireLock(lock, first))
		delayed := store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], "fenced"), first)
		store.deleteLockKey(lock)
		s.requireSuccess(store.acquireLock(lock, second))
		s.requireOnlyHolder(store, second, first, delayed)

		s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "slot3"), first))
		s.requireValidFence(store, first)
	})
}

func TestLossOfSecondKeyKeepsFenceValid(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newLeaseStore(s.ListRegionNodes(0)...)
		holder, key := store.requireLease(time.Hour), formatLeasedKey(s.Initial.Cells[0], "second")
		s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "lock"), holder))
		s.requireSuccess(store.acquireLock(key, holder))
		store.deleteLockKey(key)
		s.requireSuccess(store.acquireLock(key, store.requireLease(time.Hour)))
		store.requirePut(formatLeasedKey(s.cell, "fenced"), &cutlinev1.PutRequest{FenceLease: holder})
	})
}

func TestReacquiredLockHasValidFence(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock")
		holder, waiter := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.requireSuccess(store.acquireLock(lock, holder))
		for round := range 4 {
			store.requirePut(formatLeasedKey(s.cell, fmt.Sprint("kept", round)), &cutlinev1.PutRequest{Lease: holder})
			delayed := store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], fmt.Sprint("fenced", round)), holder)
			store.deleteLockKey(lock)
			holder, waiter = waiter, holder
			s.requireSuccess(store.acquireToken(lock, holder))
			s.requireOnlyHolder(store, holder, waiter, delayed)
		}
	})
}

// The former holder acquires its lock again at each step of the takeover by another lease.
func TestWinnerOfConcurrentAcquisitionsHasOnlyValidFence(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock")
		holder, waiter := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.requireSuccess(store.acquireLock(lock, holder))
		const roundCount = 40
		takeoverCount := 0
		for round := range roundCount {
			delayed := store.delayFencedPut(formatLeasedKey(s.cell, fmt.Sprint("fenced", round)), holder)
			store.deleteLockKey(lock)
			takeover, _ := (&cutlinev1.PutRequest{Key: []byte(lock), Lease: waiter, IfRevision: new(int64(0))}).BuildTxn().BuildOperation()
			store.prepareOperation(takeover)
			contender := waiter
			store.startAttempt(takeover, 1, func(result *cutlinev1.Result) {
				if response, err := result.DecodeTxn(); err == nil && response.Succeeded {
					store.tokens[contender] = lease.Token{Key: []byte(lock), Revision: result.Revision}
				}
			})
			s.Scheduler.RunFor(time.Duration(round) * 10 * time.Millisecond)
			err := store.acquireToken(lock, holder)
			s.Scheduler.RunFor(time.Second)
			if err == nil {
				store.requirePut(string(delayed.Key), &cutlinev1.PutRequest{FenceLease: holder})
				continue
			}
			takeoverCount++
			holder, waiter = waiter, holder
			s.requireOnlyHolder(store, holder, waiter, delayed)
		}
		s.require(takeoverCount > 0 && takeoverCount < roundCount, "%d of %d takeovers have won", takeoverCount, roundCount)
	})
}
