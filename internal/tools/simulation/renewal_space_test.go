package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

func (s *scenario) setFreeDiskBytes(freeBytes int64) {
	for _, limited := range s.Nodes {
		limited.Machine.GetDisk().SetCapacity(limited.Machine.GetDisk().GetUsedBytes() + freeBytes)
	}
	s.Scheduler.RunFor(500 * time.Millisecond)
}

func TestRenewalsLeaveDiskSpaceAndRefusalEndsNoLease(t *testing.T) {
	const reserveBytes, ttl = 2 << 20, 5 * time.Second
	options := scenarioOptions{seedCount: 2}
	options.Budgets.DiskReserveBytes = reserveBytes
	runSeeds(t, options, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "a")
		id := store.requireLease(ttl)
		store.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		for _, freeBytes := range []int64{reserveBytes - 1, reserveBytes / 4, reserveBytes - 1} {
			s.setFreeDiskBytes(freeBytes)
			s.requireSuccess(store.RenewLease(id))
		}
		for range 2200 {
			s.requireSuccess(store.RenewLease(id))
		}
		s.Scheduler.RunFor(500 * time.Millisecond)

		s.setFreeDiskBytes(reserveBytes / 4)
		for end := s.Scheduler.GetTime() + 2*ttl; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(time.Second) {
			err := store.RenewLease(id)
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "a renewal returned %v, expected NO_SPACE", err)
		}
		leader := s.FindLeader(s.FindCell(lease.BuildKey(id)).ID)
		leader.GetProcess().Pause()
		s.setFreeDiskBytes(100 * reserveBytes)
		s.waitForLeader(failoverTimeout, s.FindCell(lease.BuildKey(id)).ID, excludeNodes(s.Nodes, leader)...)
		leader.GetProcess().Resume()
		renewedAt := s.Scheduler.GetTime()
		s.requireSuccess(store.RenewLease(id))
		s.requireWholeTTL(store, key, renewedAt, ttl)
	})
}

func TestSuspensionEndsOneTTLAfterLastRefusal(t *testing.T) {
	const reserveBytes, ttl = 2 << 20, 5 * time.Second
	options := scenarioOptions{seedCount: 2}
	options.Budgets.DiskReserveBytes = reserveBytes
	runSeeds(t, options, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "a")
		id := store.requireLease(ttl)
		store.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		s.setFreeDiskBytes(reserveBytes - 1)
		for range 2200 {
			s.requireSuccess(store.RenewLease(id))
		}
		s.Scheduler.RunFor(500 * time.Millisecond)
		s.setFreeDiskBytes(reserveBytes / 4)
		for range 4 {
			err := store.RenewLease(id)
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "a renewal returned %v, expected NO_SPACE", err)
			s.Scheduler.RunFor(ttl)
			s.requireSuccess(store.GetKey(key))
		}
		s.Scheduler.RunFor(2 * ttl)
		s.require(store.isAbsent(key), "the key exists three TTLs after the last attempt of a renewal")
	})
}

// A refusal moves all deadlines of the cell.
func TestKnownBugRefusedRenewalsDelayOtherExpiries(t *testing.T) {
	const reserveBytes, ttl = 2 << 20, 5 * time.Second
	options := scenarioOptions{seedCount: 2}
	options.Budgets.DiskReserveBytes = reserveBytes
	runSeeds(t, options, func(s *scenario) {
		store, liveKey, abandonedKey := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "a"), formatLeasedKey(s.cell, "b")
		liveID, abandonedID := store.requireLease(ttl), store.requireLease(2*ttl)
		store.requirePut(liveKey, &cutlinev1.PutRequest{Lease: liveID})
		store.requirePut(abandonedKey, &cutlinev1.PutRequest{Lease: abandonedID})
		s.setFreeDiskBytes(reserveBytes - 1)
		for range 1100 {
			s.requireSuccess(store.RenewLease(liveID))
			s.requireSuccess(store.RenewLease(abandonedID))
		}
		s.Scheduler.RunFor(500 * time.Millisecond)
		s.setFreeDiskBytes(reserveBytes / 4)
		for end := s.Scheduler.GetTime() + 2*ttl + time.Second; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(time.Second) {
			err := store.RenewLease(liveID)
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, "a renewal returned %v, expected NO_SPACE", err)
		}
		s.requireSuccess(store.GetKey(liveKey))
		s.require(!store.isAbsent(abandonedKey), "the lease without renewals has expired, so the bug is fixed")
	})
}
