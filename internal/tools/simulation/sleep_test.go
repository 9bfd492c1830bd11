package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// idleScenario is a region of four nodes whose cell sleeps on every replica.
type idleScenario struct {
	*scenario
	leader    *Node
	followers []*Node
}

func runIdleScenario(t *testing.T, run func(s idleScenario)) {
	runTunedIdleScenario(t, node.Tuning{}, run)
}

func runTunedIdleScenario(t *testing.T, tuning node.Tuning, run func(s idleScenario)) {
	tuning.FlushInterval = 10 * time.Minute
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 4, Tuning: tuning}, seedCount: 4}, func(loaded *scenario) {
		loaded.StopLoad()
		loaded.Scheduler.RunFor(5*time.Second + chooseDuration(loaded.random, 0, time.Second))
		s := idleScenario{scenario: loaded}
		s.leader, s.followers = s.getRoles(s.cell.ID)
		s.waitForSleep(append([]*Node{s.leader}, s.followers...)...)
		run(s)
	})
}

func (s idleScenario) waitForSleep(nodes ...*Node) {
	s.stepUntil(failoverTimeout, "the replicas sleep", func() bool {
		return !slices.ContainsFunc(nodes, func(member *Node) bool { return !member.GetGroup(s.cell.ID).IsSleeping() })
	})
}

// waitForAdvance waits until member has applied a revision above the present time.
func (s idleScenario) waitForAdvance(timeout time.Duration, member *Node) {
	now := s.GetTrueTime()
	s.stepUntil(timeout, "the replica has applied an advance entry", func() bool {
		running := member.GetRunning()
		return running != nil && running.Replicas.GetPosition(s.cell.ID) > now
	})
}

func TestSleepingCellAdvancesEachSecond(t *testing.T) {
	runAtBothHeartbeatRates(t, func(s idleScenario) {
		term, sleepingCount := s.GetTerm(s.cell.ID), 0
		const sampleCount = 500
		for range sampleCount {
			s.Scheduler.RunFor(10 * time.Millisecond)
			for _, member := range s.ListReplicaNodes(s.cell.ID) {
				age := time.Duration(s.GetTrueTime()-member.GetRunning().Replicas.GetPosition(s.cell.ID)) * time.Microsecond
				s.require(age < 1100*time.Millisecond, "the position on %s is %v old", member.Identity.Name, age)
				if member.GetGroup(s.cell.ID).IsSleeping() {
					sleepingCount++
				}
			}
		}
		s.require(sleepingCount > 2*sampleCount && s.GetTerm(s.cell.ID) == term, "three replicas slept in %d of %d samples each, or term %d ended", sleepingCount, sampleCount, term)
	})
}

func TestSleepingFollowersReplaceSilentLeader(t *testing.T) {
	runAtBothHeartbeatRates(t, func(s idleScenario) {
		s.leader.GetProcess().Pause()
		s.waitForLeader(400*time.Millisecond, s.cell.ID, s.followers...)
	})
}

func TestSleepingFollowersReplaceLeaderWithStalledLoop(t *testing.T) {
	runIdleScenario(t, func(s idleScenario) {
		s.leader.GetProcess().SetExecutorStalled("raft", true)
		// The leader timeout is 1.5 s. A tick and the stagger of the first follower come after it.
		s.waitForLeader(1700*time.Millisecond, s.cell.ID, s.followers...)
		s.leader.GetProcess().SetExecutorStalled("raft", false)
	})
}

func TestSleepingLeaderWithoutQuorumStepsDown(t *testing.T) {
	runIdleScenario(t, func(s idleScenario) {
		s.partitionNodes(s.leader)
		// CheckQuorum needs up to two periods of six heartbeats.
		s.WaitUntil(3100*time.Millisecond, "the leader has stepped down", func() bool { return !isLeader(s.leader, s.cell.ID) })
	})
}

func TestSleepingLeaderRepairsFollower(t *testing.T) {
	runAtBothHeartbeatRates(t, func(s idleScenario) {
		for _, interrupt := range []func() (end func()){
			func() func() { return cutPower(s.followers[:1]) },
			func() func() { s.partitionNodes(s.followers[0]); return s.Network.Heal },
		} {
			end := interrupt()
			write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), s.leader)
			s.Scheduler.RunFor(3 * time.Second)
			s.waitForSleep(s.leader)
			end()
			s.waitForAdvance(1500*time.Millisecond, s.followers[0])
			s.requireValue(write, s.followers[0])
		}
	})
}

func TestSleepingCellAnswersReadsAndWritesAtOnce(t *testing.T) {
	runAtBothHeartbeatRates(t, func(s idleScenario) {
		key := formatKey(s.cell, "key")
		for _, member := range s.ListReplicaNodes(s.cell.ID) {
			s.waitForSleep(s.ListReplicaNodes(s.cell.ID)...)
			write := s.requireAcknowledged(s.putKey(key, member))
			s.waitForSleep(s.ListReplicaNodes(s.cell.ID)...)
			read := s.getKey(key, member)
			s.require(len(read.Rows) == 1 && read.Rows[0].Revision == write.Revision, "read %v after revision %d", read.Rows, write.Revision)
			latency := time.Duration(max(write.Return-write.Call, read.Return-read.Call))
			s.require(latency < 25*time.Millisecond, "a request through %s took %v", member.Identity.Name, latency)
		}
	})
}

func TestSleepingCellReleasesLogOnNextTick(t *testing.T) {
	runAtBothHeartbeatRates(t, func(s idleScenario) {
		member := s.followers[0]
		initial := member.GetGroup(s.cell.ID).GetCheckpointIndex()
		member.GetRunning().Host.ReleaseLog([]directory.GroupID{s.cell.ID})
		s.stepUntil(80*time.Millisecond, "the replica has a new checkpoint", func() bool { return member.GetGroup(s.cell.ID).GetCheckpointIndex() > initial })
	})
}

func TestSleepingCellMovesReplica(t *testing.T) {
	runAtBothHeartbeatRates(t, func(s idleScenario) {
		target := s.AddNode(0, s.followers[0].Identity.Zone)
		s.WaitUntil(failoverTimeout, "the move has begun", func() bool {
			return target.GetRunning() != nil && s.RequestMove(s.cell.ID, s.followers[0], target) && s.GetMembership(s.cell.ID).IsChanging() || target.GetGroup(s.cell.ID) != nil
		})
		s.WaitUntil(failoverTimeout, "the replica has moved", func() bool {
			return s.followers[0].GetGroup(s.cell.ID) == nil && slices.Contains(s.ListReplicaNodes(s.cell.ID), target)
		})
		s.waitForSleep(s.leader, target)
	})
}

func TestIdleCellRarelyWritesCheckpoint(t *testing.T) {
	const flushInterval = 2 * time.Second
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{FlushInterval: flushInterval}}}, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(5 * time.Second)
		indexes := map[uint64]bool{}
		for range 20 {
			s.Scheduler.RunFor(flushInterval)
			indexes[s.Nodes[0].GetGroup(s.cell.ID).GetCheckpointIndex()] = true
		}
		s.require(len(indexes) >= 4 && len(indexes) <= 6, "the cell had %d checkpoints in 20 flush intervals, expected one in five", len(indexes))
	})
}

func TestHeartbeatsWakeNoReplica(t *testing.T) {
	runIdleScenario(t, func(s idleScenario) {
		const secondCount = 16
		for _, member := range []*Node{s.leader, s.followers[0]} {
			group, wakeUpCount := member.GetGroup(s.cell.ID), 0
			for range secondCount * 100 {
				wasSleeping := group.IsSleeping()
				s.Scheduler.RunFor(10 * time.Millisecond)
				if wasSleeping && !group.IsSleeping() {
					wakeUpCount++
				}
			}
			// Each second has four heartbeats. Its advance entry and its maintenance wake the replica, as does a replay.
			s.require(wakeUpCount <= secondCount*5/2, "%s woke %d times in %d s", member.Identity.Name, wakeUpCount, secondCount)
		}
	})
}
