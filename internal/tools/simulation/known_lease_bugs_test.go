package simulation

import (
	"sync/atomic"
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

// The first leader after a restart corrects the deadlines with its third entry. A slow election counts as an outage,
// which hides the bug, so the test requires a short TTL in at least one seed.
func TestKnownBugLeaderLossAfterQuickRestartShortensTTL(t *testing.T) {
	const ttl = 15 * time.Second
	var shortCount atomic.Int64
	t.Cleanup(func() {
		if shortCount.Load() == 0 {
			t.Error("no TTL ended early, so the bug is fixed")
		}
		t.Logf("%d TTLs ended early", shortCount.Load())
	})
	options := newClockOptions(1)
	options.seedCount = 8
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.invariants.expectedLead = time.Second
		startedAt, key := s.Scheduler.GetTime(), formatLeasedKey(s.cell, "key")
		s.newLeaseStore(s.Nodes...).requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
		s.Scheduler.RunFor(3 * time.Second)
		startNodes := cutPower(s.Nodes)
		stepClocks(time.Second, s.Nodes...)
		startNodes()
		expectedCount := s.getCommittedCount(s.cell.ID) + 2
		s.stepUntil(RecoveryTimeout, "a leader has committed two entries", func() bool {
			return s.getCommittedCount(s.cell.ID) >= expectedCount && s.FindLeader(s.cell.ID) != nil
		})
		leader := s.FindLeader(s.cell.ID)
		s.partitionNodes(leader)
		leader.Kill()
		store := s.newLeaseStore(excludeNodes(s.Nodes, leader)...)
		s.WaitUntil(RecoveryTimeout, "the key has expired", func() bool { return store.isAbsent(key) })
		if s.Scheduler.GetTime()-startedAt < ttl {
			shortCount.Add(1)
		}
	})
}
