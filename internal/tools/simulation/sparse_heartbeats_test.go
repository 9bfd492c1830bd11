package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

// runSparseScenario is runIdleScenario with the heartbeats of a node that has many groups.
func runSparseScenario(t *testing.T, run func(s idleScenario)) {
	runTunedIdleScenario(t, node.Tuning{MinSparseGroupCount: 1}, run)
}

func runAtBothHeartbeatRates(t *testing.T, run func(s idleScenario)) {
	t.Parallel()
	t.Run("full", func(t *testing.T) { runIdleScenario(t, run) })
	t.Run("sparse", func(t *testing.T) { runSparseScenario(t, run) })
}

func TestSparseCellSleepsThroughAdvanceEntries(t *testing.T) {
	runSparseScenario(t, func(s idleScenario) {
		const secondCount = 16
		for _, member := range []*Node{s.leader, s.followers[0]} {
			sleepingCount := 0
			for range secondCount {
				s.waitForAdvance(1100*time.Millisecond, member)
				if member.GetGroup(s.cell.ID).IsSleeping() {
					sleepingCount++
				}
				s.Scheduler.RunFor(100 * time.Millisecond)
			}
			// A replay wakes the replica.
			s.require(sleepingCount >= secondCount*3/4, "%s slept through %d of %d entries", member.Identity.Name, sleepingCount, secondCount)
		}
	})
}

func TestWriteWakesSparseFollowers(t *testing.T) {
	runSparseScenario(t, func(s idleScenario) {
		s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.leader))
		s.Scheduler.RunFor(20 * time.Millisecond)
		for _, member := range s.ListReplicaNodes(s.cell.ID) {
			s.require(!member.GetGroup(s.cell.ID).IsSleeping(), "%s sleeps after a write", member.Identity.Name)
		}
	})
}

func TestSparseFollowersReplaceLeaderWithStalledLoop(t *testing.T) {
	runSparseScenario(t, func(s idleScenario) {
		s.leader.GetProcess().SetExecutorStalled("raft", true)
		// The leader timeout is 2.25 s. A tick and the stagger of the first follower come after it.
		s.waitForLeader(2450*time.Millisecond, s.cell.ID, s.followers...)
		s.leader.GetProcess().SetExecutorStalled("raft", false)
	})
}

func TestSparseLeaderSurvivesStallOfOneSecond(t *testing.T) {
	runSparseScenario(t, func(s idleScenario) {
		term := s.GetTerm(s.cell.ID)
		s.waitForAdvance(1500*time.Millisecond, s.leader)
		s.Scheduler.RunFor(900 * time.Millisecond)
		s.leader.GetProcess().SetExecutorStalled("raft", true)
		s.Scheduler.RunFor(time.Second)
		s.leader.GetProcess().SetExecutorStalled("raft", false)
		s.waitForAdvance(1500*time.Millisecond, s.leader)
		s.require(s.GetTerm(s.cell.ID) == term, "term %d has ended", term)
	})
}

func TestSparseLeaderWithoutQuorumStepsDown(t *testing.T) {
	runSparseScenario(t, func(s idleScenario) {
		s.partitionNodes(s.leader)
		// The next heartbeat is up to 1 s away, and CheckQuorum needs up to two periods of six heartbeats.
		s.WaitUntil(4100*time.Millisecond, "the leader has stepped down", func() bool { return !isLeader(s.leader, s.cell.ID) })
	})
}

func TestSparseHeartbeatsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/8); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomVariant(t, seed, nil, func(config *Config) { config.Tuning.MinSparseGroupCount = 1 })
		})
	}
}

// The cells of a random run are rarely idle, so this test injects faults without a load.
func TestSparseCellRecoversFromFaultsWithoutRequests(t *testing.T) {
	runSparseScenario(t, func(s idleScenario) {
		replicas := s.ListReplicaNodes(s.cell.ID)
		faults := []func(target *Node) (end func()){
			func(target *Node) func() { return cutPower([]*Node{target}) },
			func(target *Node) func() { s.partitionNodes(target); return s.Network.Heal },
			func(target *Node) func() { return stallExecutor(target, "raft") },
			func(target *Node) func() { return stallExecutor(target, "wal") },
		}
		for range 8 {
			end := faults[s.random.IntN(len(faults))](replicas[s.random.IntN(len(replicas))])
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 4*time.Second))
			end()
			for _, member := range replicas {
				s.waitForAdvance(failoverTimeout, member)
			}
			s.waitForSleep(replicas...)
		}
		preferred := s.GetMembership(s.cell.ID).Voters[0].GetNode()
		s.WaitUntil(30*time.Second, "the preferred voter leads", func() bool {
			leader := s.FindLeader(s.cell.ID)
			return leader != nil && leader.GetID() == preferred
		})
	})
}
