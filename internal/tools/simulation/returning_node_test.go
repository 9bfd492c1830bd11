package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

// restartBehindRetainedLog restarts returning, whose replica of s.cell then cannot install its copy until resumeCopy.
func (s *scenario) restartBehindRetainedLog(returning *Node) (resumeCopy func()) {
	returning.Kill()
	survivors := excludeNodes(s.Nodes, returning)
	s.waitForLeader(failoverTimeout, s.cell.ID, survivors...)
	for range 40 {
		s.putRandomValue(formatKey(s.cell, "large"), 16<<10, survivors...)
		s.Scheduler.RunFor(100 * time.Millisecond)
	}
	returning.Start()
	s.stepUntil(RecoveryTimeout, "the replica serves", func() bool {
		group := returning.GetGroup(s.cell.ID)
		return group != nil && group.IsServing()
	})
	returning.GetProcess().SetExecutorStalled("recovery", true)
	return func() { returning.GetProcess().SetExecutorStalled("recovery", false) }
}

func newReturnOptions() scenarioOptions {
	options := scenarioOptions{Config: Config{CellsPerRegion: 12}, seedCount: 2}
	options.Tuning.RetainedLogBytes = 256 << 10
	options.Tuning.FlushInterval = time.Second
	return options
}

func TestReturningNodeTakesLeadershipsGraduallyAfterItsLastCopy(t *testing.T) {
	runScenario(t, newReturnOptions(), func(s *scenario) {
		returning := s.Nodes[0]
		countLeaders := func() int { return returning.GetRunning().GetHealth().LeaderCount }
		s.Scheduler.RunFor(5 * time.Second)
		initialCount := countLeaders()
		resumeCopy := s.restartBehindRetainedLog(returning)
		hasLed := s.Scheduler.RunUntil(15*time.Second, func() bool { return countLeaders() > 0 })
		s.require(!hasLed, "the node leads a group while it still copies a cell")
		resumeCopy()
		s.WaitUntil(RecoveryTimeout, "the node leads a group", func() bool {
			s.require(!s.isSafeToStop(s.Nodes[1], s.Nodes[1]), "another node may stop before the first has taken back its work")
			s.require(returning.GetRunning().CheckReplicas() != nil, "the node is ready before it has taken back its work")
			return countLeaders() > 0
		})
		firstLeadershipAt := s.Scheduler.GetTime()
		s.WaitUntil(failoverTimeout, "the node has all its leaderships", func() bool { return countLeaders() == initialCount })
		elapsed := s.Scheduler.GetTime() - firstLeadershipAt
		s.require(elapsed >= 2*flow.ReturnStepInterval, "%d leaderships have returned within %v", initialCount, elapsed)
		s.WaitUntil(failoverTimeout, "the node is ready", func() bool { return returning.GetRunning().CheckReplicas() == nil })
		s.WaitUntil(failoverTimeout, "another node may stop", func() bool { return s.isSafeToStop(s.Nodes[1], s.Nodes[1]) })
	})
}

func TestGroupStaysUnderReplicatedUntilItsCopyEnds(t *testing.T) {
	runScenario(t, newReturnOptions(), func(s *scenario) {
		returning := s.Nodes[0]
		resumeCopy := s.restartBehindRetainedLog(returning)
		isCounted := func(group directory.GroupID) bool {
			leader := s.FindLeader(group)
			return len(leader.GetGroup(group).GetLaggingVoters()) == 1 && leader.GetRunning().GetHealth().UnderReplicatedCount > 0
		}
		for range 150 {
			s.require(isCounted(s.cell.ID), "the cell needs a copy, but does not count as under-replicated")
			s.Scheduler.RunFor(100 * time.Millisecond)
		}
		resumeCopy()
		s.WaitUntil(RecoveryTimeout, "the cell is fully replicated", func() bool { return !isCounted(s.cell.ID) })
		s.require(s.countInstalledCheckpoints(returning, s.cell.ID) > 0, "the node has not copied the cell")
	})
}
