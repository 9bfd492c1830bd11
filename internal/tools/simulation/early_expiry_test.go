package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// requireWholeTTL waits for the expiry of key, whose TTL has started at startedAt or later.
func (s *scenario) requireWholeTTL(store *leaseStore, key string, startedAt, ttl time.Duration) {
	s.requireExpiry(store, key, startedAt, ttl, 4*time.Second)
}

// requireExpiry is requireWholeTTL for an expiry that is at most maxDelay late.
func (s *scenario) requireExpiry(store *leaseStore, key string, startedAt, ttl, maxDelay time.Duration) {
	for !store.isAbsent(key) {
		s.require(s.Scheduler.GetTime() < startedAt+ttl+maxDelay, "%q remains %v after its deadline", key, maxDelay)
		s.Scheduler.RunFor(20 * time.Millisecond)
	}
	age := s.Scheduler.GetTime() - startedAt
	s.Logf("the TTL %v of %q ended after %v", ttl, key, age)
	s.require(age >= ttl, "the TTL %v of %q ended after %v", ttl, key, age)
}

func TestQuickRestartWithClocksAheadShortensNoTTL(t *testing.T) {
	for _, step := range []time.Duration{900 * time.Millisecond, 1400 * time.Millisecond} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			options := newClockOptions(2)
			options.seedCount = 4
			runSeeds(t, options, func(s *scenario) {
				s.invariants.expectedLead = time.Hour
				store := s.newLeaseStore(s.ListRegionNodes(1)...)
				startedAt, key := s.Scheduler.GetTime(), formatLeasedKey(s.cell, "a")
				store.requirePut(key, &cutlinev1.PutRequest{TtlMs: 20000})
				s.Scheduler.RunFor(3 * time.Second)
				s.restartWithClockStep(0, step, s.Nodes...)
				s.requireWholeTTL(store, key, startedAt, 20*time.Second)
			})
		})
	}
}

// The first entry of a term is empty, and the second has the time of its leader.
func TestLeaderLossAfterQuickRestartShortensNoTTL(t *testing.T) {
	const ttl = 15 * time.Second
	for entryCount := range 3 {
		t.Run(fmt.Sprint(entryCount+1), func(t *testing.T) {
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
				expectedCount := s.getCommittedCount(s.cell.ID) + 1 + entryCount
				s.stepUntil(RecoveryTimeout, "a leader has committed its first entries", func() bool {
					return s.getCommittedCount(s.cell.ID) >= expectedCount && s.FindLeader(s.cell.ID) != nil
				})
				leader := s.FindLeader(s.cell.ID)
				s.partitionNodes(leader)
				leader.Kill()
				s.requireWholeTTL(s.newLeaseStore(excludeNodes(s.Nodes, leader)...), key, startedAt, ttl)
			})
		})
	}
}

func TestClockStepWithRevisionLeadShortensNoTTL(t *testing.T) {
	const ttl, step = 20 * time.Second, 6 * time.Second
	options := newClockOptions(2)
	options.seedCount = 4
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		s.invariants.expectedLead = time.Hour
		leader := s.FindLeader(s.cell.ID)
		store, key := s.newLeaseStore(leader), formatLeasedKey(s.cell, "a")
		startedAt := s.Scheduler.GetTime()
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
		stepClocks(step, s.Nodes...)
		gateway := leader.GetRunning().Gateway
		for hasStepped := false; !hasStepped; s.Scheduler.RunFor(20 * time.Millisecond) {
			s.require(s.Scheduler.GetTime() < startedAt+ttl/2, "cluster time has not followed the clocks")
			hasStepped = gateway.GetClusterTime()-s.GetTrueTime() > (step / 2).Microseconds()
			put := &cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(formatLeasedKey(s.cell, "b")), TimeoutMs: 1000,
				AfterRevision: gateway.GetClusterTime() + (900 * time.Millisecond).Microseconds(),
			}
			Await(s.Cluster, func(done func(bool)) {
				gateway.Execute([]*cutlinev1.Operation{put}, func(*cutlinev1.Result) { done(true) })
			})
		}
		s.requireWholeTTL(store, key, startedAt, ttl)
	})
}

func TestMoveToRegionWithTimeAheadShortensNoTTL(t *testing.T) {
	options := newClockOptions(2)
	options.seedCount = 8
	runSeeds(t, options, func(s *scenario) {
		s.moveRegionTime(1200*time.Millisecond, s.ListRegionNodes(0))
		store := s.newLeaseStore(s.ListRegionNodes(1)...)
		s.waitForHealth()
		startedAt, key := s.Scheduler.GetTime(), formatLeasedKey(s.cell, "a")
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: 15000})
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { store.SetRegion("r01", "r00", done) }))
		s.requireWholeTTL(store, key, startedAt, 15*time.Second)
		s.require(s.FindLeader(s.FindCell([]byte(key)).ID).RegionIndex == 0, "the cell of %q has not moved", key)
	})
}

func (s *scenario) pauseFollowers(leader *Node, duration time.Duration) {
	for _, follower := range excludeNodes(s.Nodes, leader) {
		follower.GetProcess().Pause()
		s.Scheduler.Schedule(duration, follower.GetProcess().Resume)
	}
}

func TestDelayedKeyOfChildChangesNoExpiryOfParent(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		leader := s.FindLeader(s.cell.ID)
		store, key := s.newLeaseStore(leader), formatLeasedKey(s.cell, "a")
		s.pauseFollowers(leader, 800*time.Millisecond)
		store.requirePut(formatLeasedKey(s.cell, "z"), &cutlinev1.PutRequest{TtlMs: 5000})
		startedAt := s.Scheduler.GetTime()
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: 4300})
		s.splitAt(formatLeasedKey(s.cell, "m"), leader)
		s.requireWholeTTL(store, key, startedAt, 4300*time.Millisecond)
	})
}

func TestTTLRunsFromSlowCommit(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		leader := s.FindLeader(s.cell.ID)
		store, key := s.newLeaseStore(leader), formatLeasedKey(s.cell, "a")
		const commitDelay = 800 * time.Millisecond
		committedAt := s.Scheduler.GetTime() + commitDelay
		s.pauseFollowers(leader, commitDelay)
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: 5000})
		s.Scheduler.RunFor(time.Second)
		leader.Kill()
		s.requireWholeTTL(s.newLeaseStore(excludeNodes(s.Nodes, leader)...), key, committedAt, 5*time.Second)
	})
}

func TestEarlierEpochDeletesNoKeyOfLiveLease(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(0)...)
		id, key := isolated.requireLease(15*time.Second), formatLeasedKey(s.Initial.Cells[0], "host")
		holder.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(isolated.nodes...)
		// The recovered cell excludes this outage from the TTL, and the earlier epoch does not.
		s.Scheduler.RunFor(12 * time.Second)
		s.RecoverGroups(newPrefixRecovery(""), s.ListRegionNodes(1)...)
		s.Scheduler.RunFor(3 * time.Second)
		s.Network.Heal()
		s.requireUnrenewableLease(holder, id, 7*time.Second)
		s.requireSuccess(holder.GetKey(key))
		s.requireLossOfLateWrites()
	})
}

func TestOutageDuringCommitDelaysExpiryOnce(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 4}, func(s *scenario) {
		const outage, ttl = 15 * time.Second, 3 * time.Second
		leader := s.FindLeader(s.cell.ID)
		store, key := s.newLeaseStore(leader), formatLeasedKey(s.cell, "a")
		resumedAt := s.Scheduler.GetTime() + outage
		s.pauseFollowers(leader, outage)
		s.Scheduler.Schedule(150*time.Millisecond, leader.GetProcess().Pause)
		s.Scheduler.Schedule(outage, leader.GetProcess().Resume)
		// The call may time out. requireWholeTTL fails unless the put has committed.
		_, _ = store.PutKey(&cutlinev1.PutRequest{Key: []byte(key), TtlMs: uint64(ttl.Milliseconds())})
		s.Scheduler.RunFor(resumedAt + time.Second - s.Scheduler.GetTime())
		s.requireWholeTTL(store, key, resumedAt, ttl)
	})
}
