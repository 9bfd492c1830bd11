package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// The first grant of r01 moves a part of the last cell, which has the keys of the holder, to that region.
func TestLockDoesNotWaitForUnrelatedRegion(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newRegionalLeaseStore(0)
		id := store.requireLease(time.Hour)
		lastCell := s.FindCell([]byte(cutlinev1.LeaseKeyPrefix))
		lock := formatLeasedKey(lastCell, "lock")
		store.requirePut(lock, &cutlinev1.PutRequest{Lease: id})
		store.requirePut(formatLeasedKey(lastCell, "host"), &cutlinev1.PutRequest{Lease: id, FenceLease: id})
		s.partitionNodes(s.newRegionalLeaseStore(1).nodes...)
		s.requireSuccess(store.RevokeLease(id))
		s.require(store.isAbsent(lock), "the lock remains after the revocation")
	})
}

func TestBlockedReleasesDelayNoLocalExpiry(t *testing.T) {
	const blockedCount = 1500
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newRegionalLeaseStore(0)
		blockedIDs := make([]int64, blockedCount)
		for index := range blockedIDs {
			blockedIDs[index] = store.requireLease(time.Hour)
			_, err := store.checkLeaseOfPut(&cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, index)), Lease: blockedIDs[index]})
			s.requireSuccess(err)
		}
		s.partitionNodes(s.ListRegionNodes(1)...)
		for _, id := range blockedIDs {
			arguments := lease.Arguments{ID: id}
			_, err := store.executeUnrecorded(&cutlinev1.Operation{
				Type: cutlinev1.OperationEndLease, Key: lease.BuildKey(id), Value: arguments.Encode(),
			})
			s.requireSuccess(err)
		}
		for index := range 8 {
			key := formatLeasedKey(s.Initial.Cells[0], index)
			store.requirePut(key, &cutlinev1.PutRequest{Lease: store.requireLease(time.Second)})
			s.Scheduler.RunFor(1500 * time.Millisecond)
			s.require(store.isAbsent(key), "key %q remains 0.5 s after the deadline of its lease", key)
		}
	})
}

// journal/bugs/lock-waits-for-cells-of-its-holder.md explains why this is the cost of fencing.
func TestKnownBugLockWaitsForUnreachableCellOfItsHolder(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newLeaseStore(s.ListRegionNodes(0)...)
		id, lock := store.requireLease(5*time.Second), formatLeasedKey(s.Initial.Cells[0], "lock")
		store.requirePut(lock, &cutlinev1.PutRequest{Lease: id})
		store.requirePut(formatLeasedKey(s.cell, "remote"), &cutlinev1.PutRequest{Lease: id, FenceLease: id})
		s.partitionNodes(s.ListRegionNodes(1)...)
		s.Scheduler.RunFor(2 * cutlinev1.MaxTimeout)
		s.require(cutlinev1.FindError(store.RenewLease(id)).IsLeaseNotFound(), "the lease has not expired")
		s.requireSuccess(store.GetKey(lock))
	})
}
