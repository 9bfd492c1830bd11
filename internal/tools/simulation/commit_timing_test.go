package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// requireExpiryBetween requires that key exists at the simulated time earliest, and not at latest.
func (s *scenario) requireExpiryBetween(store *leaseStore, key string, earliest, latest time.Duration) {
	s.require(s.Scheduler.GetTime() < earliest, "the check of %q starts %v too late", key, s.Scheduler.GetTime()-earliest)
	s.Scheduler.RunFor(earliest - s.Scheduler.GetTime())
	s.require(!store.isAbsent(key), "%q has expired early", key)
	s.Scheduler.RunFor(max(0, latest-s.Scheduler.GetTime()))
	s.require(store.isAbsent(key), "%q remains %v after its TTL", key, latest-earliest)
}

func (s *leaseStore) readDeadline(key string) int64 {
	result, err := s.executeUnrecorded(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)})
	s.cluster.requireSuccess(err)
	return result.Row.ExpiresAt
}

// The followers commit and apply a slow put, and its leader dies before it proposes anything else.
func TestTTLRunsFromSlowCommitWhoseLeaderDies(t *testing.T) {
	const commitDelay, ttl = 900 * time.Millisecond, 12 * time.Second
	for name, injectFault := range map[string]func(s *scenario, survivors []*Node){
		"failover":             func(*scenario, []*Node) {},
		"restart of survivors": func(_ *scenario, survivors []*Node) { restartNodes(survivors...) },
		"restart after the report": func(s *scenario, survivors []*Node) {
			s.Scheduler.RunFor(4 * time.Second)
			restartNodes(survivors...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, scenarioOptions{seedCount: 4}, func(s *scenario) {
				s.StopLoad()
				s.Scheduler.RunFor(time.Second)
				leader := s.FindLeader(s.cell.ID)
				survivors, key := excludeNodes(s.Nodes, leader), formatLeasedKey(s.cell, "a")
				committedAt := s.Scheduler.GetTime() + commitDelay
				s.pauseFollowers(leader, commitDelay)
				s.newLeaseStore(leader).requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
				s.Scheduler.RunFor(5 * time.Millisecond)
				leader.Kill()
				injectFault(s, survivors)
				s.requireExpiryBetween(s.newLeaseStore(survivors...), key, committedAt+ttl, committedAt+ttl+4*time.Second)
			})
		})
	}
}

// The revision of the cell is ahead of the time of the slow put, so it does not show that the put is unapplied. The expiry
// of another key is proposed meanwhile.
func TestTTLRunsFromSlowCommitBelowRevisionOfCell(t *testing.T) {
	const lead, commitDelay, ttl = 300 * time.Millisecond, 900 * time.Millisecond, 100 * time.Millisecond
	runSeeds(t, scenarioOptions{seedCount: 4}, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(time.Second)
		leader := s.FindLeader(s.cell.ID)
		// An idle leader proposes an entry at each whole second, which must follow the expiry.
		clusterTime := leader.GetRunning().Gateway.GetClusterTime()
		s.Scheduler.RunFor(time.Second - time.Duration(clusterTime)*time.Microsecond%time.Second + 50*time.Millisecond)
		store, key := s.newLeaseStore(leader), formatLeasedKey(s.cell, "slow")
		store.requirePut(formatLeasedKey(s.cell, "due"), &cutlinev1.PutRequest{TtlMs: 500})
		store.highestRevision = leader.GetRunning().Gateway.GetClusterTime() + lead.Microseconds()
		store.requirePut(formatLeasedKey(s.cell, "ahead"), &cutlinev1.PutRequest{})
		// A follower that has yet to write that put would write the next one with it, without the delay.
		s.Scheduler.RunFor(5 * time.Millisecond)
		committedAt := s.Scheduler.GetTime() + commitDelay
		// A leader would propose nothing to paused followers.
		for _, follower := range excludeNodes(s.Nodes, leader) {
			follower.SetDiskDelay(commitDelay)
			s.Scheduler.Schedule(10*time.Millisecond, func() { follower.SetDiskDelay(0) })
		}
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
		s.require(s.Scheduler.GetTime() >= committedAt-ttl, "the put of %q has committed %v too early", key, committedAt-s.Scheduler.GetTime())
		committedAt = s.Scheduler.GetTime()
		s.requireExpiryBetween(store, key, committedAt+ttl, committedAt+ttl+time.Second)
	})
}

// Over 64 slow deadlines surround those of keys that were written before the slow commits, and between them.
func TestSlowCommitsDelayNoExpiryOfOtherKeys(t *testing.T) {
	const commitDelay, ttl, maxDelay = 900 * time.Millisecond, 10 * time.Second, 500 * time.Millisecond
	runSeeds(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		s.StopLoad()
		leader := s.FindLeader(s.cell.ID)
		store, writer := s.newLeaseStore(leader), s.NewClient("writer", leader)
		var deadlines []time.Duration
		for round := range 2 {
			s.Scheduler.RunFor(500 * time.Millisecond)
			deadlines = append(deadlines, s.Scheduler.GetTime()+ttl)
			store.requirePut(formatLeasedKey(s.cell, round), &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
			s.pauseFollowers(leader, commitDelay)
			for index := range 200 {
				key := formatLeasedKey(s.cell, fmt.Sprint("slow", round, "/", index))
				put, _ := (&cutlinev1.PutRequest{Key: []byte(key), TtlMs: uint64(7000 + 23*index)}).BuildTxn().BuildOperation()
				writer.prepareOperation(put)
				writer.startAttempt(put, 1, func(*cutlinev1.Result) {})
			}
			s.Scheduler.RunFor(commitDelay)
		}
		s.Scheduler.RunFor(time.Second)
		slowCount := len(store.listRows(formatLeasedKey(s.cell, "slow")))
		s.require(slowCount == 400, "%d slow puts have committed; expected 400", slowCount)
		for round, deadline := range deadlines {
			s.requireExpiryBetween(store, formatLeasedKey(s.cell, round), deadline, deadline+maxDelay)
		}
	})
}

func TestRepeatedElectionsPostponeNoExpiry(t *testing.T) {
	const ttl, maxDelay = 5 * time.Second, 3 * time.Second
	runSeeds(t, scenarioOptions{seedCount: 4}, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "a")
		deadline := s.Scheduler.GetTime() + ttl
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
		for electionCount := 0; !store.isAbsent(key); electionCount++ {
			s.require(s.Scheduler.GetTime() < deadline+maxDelay, "%q remains after %d elections", key, electionCount)
			s.stepUntil(failoverTimeout, "the cell has a leader", func() bool { return s.FindLeader(s.cell.ID) != nil })
			restartNodes(s.FindLeader(s.cell.ID))
			s.Scheduler.RunFor(700 * time.Millisecond)
		}
		s.require(s.Scheduler.GetTime() >= deadline, "%q has expired early", key)
	})
}

// A follower that has just restarted, or that applies the last entries of a leader in a later term, must not take the
// age of those entries for a clock offset.
func TestFailoversWithinRegionMoveNoDeadline(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 60}, func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "permanent")
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(time.Hour.Milliseconds())})
		expected := store.readDeadline(key)
		for round := range 6 {
			leader := s.FindLeader(s.cell.ID)
			if round == 2 {
				s.StopLoad()
			}
			follower := excludeNodes(s.ListReplicaNodes(s.cell.ID), leader)[round%2]
			// The follower must have an entry after its checkpoint, because a checkpoint does not name the proposer of its last one.
			s.requireAcknowledged(s.putKey(formatKey(s.cell, "last"), leader))
			restartNodes(follower)
			s.stepUntil(failoverTimeout, "the restarted follower has a leader", func() bool {
				group := follower.GetGroup(s.cell.ID)
				return group != nil && group.GetLeader() != 0
			})
			s.Scheduler.RunFor(300 * time.Millisecond)
			leader.Kill()
			s.Scheduler.RunFor(time.Second)
			leader.Start()
			s.Scheduler.RunFor(5 * time.Second)
			actual := store.readDeadline(key)
			s.require(actual == expected, "the deadline has moved by %d µs in round %d", actual-expected, round)
		}
	})
}

// The leader restarts before its followers campaign, and is elected again. It cannot rule out a step of the clock.
func TestKnownBugLeaderThatHasJustStartedMovesDeadlines(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "permanent")
		store.requirePut(key, &cutlinev1.PutRequest{TtlMs: uint64(time.Hour.Milliseconds())})
		initial := store.readDeadline(key)
		for range 20 {
			s.Scheduler.RunFor(5300 * time.Millisecond)
			restartNodes(s.FindLeader(s.cell.ID))
		}
		s.Scheduler.RunFor(failoverTimeout)
		s.require(store.readDeadline(key) > initial, "the deadline has not moved; remove the known issue")
	})
}
