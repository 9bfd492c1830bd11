package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// Only the first key of a lease is tracked as a lock.
func TestKnownBugDeletedSecondLockLeavesTwoValidFences(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, lock := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "second")
		formerHolder, holder := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.requireSuccess(store.acquireLock(formatLeasedKey(s.cell, "first"), formerHolder))
		s.requireSuccess(store.acquireLock(lock, formerHolder))
		store.deleteLockKey(lock)
		s.requireSuccess(store.acquireLock(lock, holder))
		for _, id := range []int64{holder, formerHolder} {
			store.requirePut(formatLeasedKey(s.cell, "fenced"), &cutlinev1.PutRequest{FenceLease: id})
		}
	})
}

func TestKnownBugLossOfFirstLockInvalidatesFenceOfSecondLock(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store := s.newLeaseStore(s.Nodes...)
		holder, lostLock, heldLock := store.requireLease(time.Hour), formatLeasedKey(s.cell, "lost"), formatLeasedKey(s.cell, "held")
		s.requireSuccess(store.acquireLock(lostLock, holder))
		s.requireSuccess(store.acquireLock(heldLock, holder))
		store.deleteLockKey(lostLock)
		s.requireSuccess(store.acquireLock(lostLock, store.requireLease(time.Hour)))
		s.requireSuccess(store.GetKey(heldLock))
		_, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, "fenced")), FenceLease: holder})
		s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the fenced put has the error %v", err)
	})
}

// Without a revision, a fence names only a lease, so a request from before the loss of a lock equals one from after its reacquisition.
func TestKnownBugReacquiredLockAcceptsRequestFromBeforeItsLoss(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, lock := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "lock")
		first, second := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.requireSuccess(store.acquireLock(lock, first))
		delayed := &cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, "fenced")), FenceLease: first}
		for _, holder := range []int64{second, first} {
			store.deleteLockKey(lock)
			s.requireSuccess(store.acquireLock(lock, holder))
			store.requirePut(string(delayed.Key), &cutlinev1.PutRequest{FenceLease: holder})
		}
		_, err := store.PutKey(delayed)
		s.requireSuccess(err)
	})
}
