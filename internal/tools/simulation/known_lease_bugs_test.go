package simulation

import (
	"testing"
	"time"
)

// A lease records that it has lost a lock, and not which of its tokens name that one.
func TestKnownBugLossOfFirstLockInvalidatesFenceOfSecondLock(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store := s.newLeaseStore(s.Nodes...)
		holder, lostLock, heldLock := store.requireLease(time.Hour), formatLeasedKey(s.cell, "lost"), formatLeasedKey(s.cell, "held")
		s.requireSuccess(store.acquireLock(lostLock, holder))
		s.requireSuccess(store.acquireToken(heldLock, holder))
		s.requireValidFence(store, holder)
		s.passLockToNewLease(store, lostLock)
		s.requireSuccess(store.GetKey(heldLock))
		s.requireInvalidFence(store, holder)
	})
}

// The remaining key of the transaction verifies the token, and nothing records that the transaction had another.
func TestKnownBugLaterTxnWithTwoLocksHidesLossBeforeFirstFencedWrite(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, lock := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "lock/")
		holder := store.requireLease(time.Hour)
		s.declareKeyGroup(lock)
		s.requireSuccess(store.acquireLock(formatLeasedKey(s.cell, "first"), holder))
		s.requireSuccess(store.executeAcquisition(buildJointAcquisition(holder, lock+"a", lock+"b"), holder))
		s.passLockToNewLease(store, lock+"b")
		s.requireValidFence(store, holder)
	})
}
