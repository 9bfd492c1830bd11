package simulation

import (
	"slices"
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

func TestBacklogOfReturningNodeMovesNoLeader(t *testing.T) {
	c := startLimitedCluster(t, 3, 24, Hardware{NetworkBytesPerSecond: 1 << 30})
	returning := c.Nodes[0]
	survivors := c.Nodes[1:]
	traffic := c.StartTraffic(TrafficConfig{Rate: 500, ValueBytes: 8 << 10, Gateways: survivors})
	returning.Kill()
	c.Scheduler.RunFor(5 * time.Second)
	// Each link carries less than its leaders write, so its backlog grows.
	for _, sender := range survivors {
		link := c.Network.GetLink(sender.Machine, returning.Machine)
		link.BytesPerSecond = 1500 << 10
		c.Network.SetLink(sender.Machine, returning.Machine, link)
	}
	returning.Start()
	c.Scheduler.RunFor(10 * time.Second)
	for _, sender := range survivors {
		host := sender.GetRunning().Host
		if host.GetBacklogCount() == 0 || host.GetShedCount() > 0 {
			t.Errorf("%s has %d backlogs, and has moved %d leaders; expected backlogs and no move",
				sender.Identity.Name, host.GetBacklogCount(), host.GetShedCount())
		}
	}
	traffic.Stop()
}

// Two nodes stay down, so some cells never catch up, and all other nodes decline leaderships at once.
func TestColdStartBesideCellWithoutQuorum(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{NodesPerRegion: 6, CellsPerRegion: 12}, seedCount: 2}, func(s *scenario) {
		_, absent := s.getRoles(s.cell.ID)
		restarted := excludeNodes(s.Nodes, absent...)
		for _, member := range s.Nodes {
			member.Kill()
		}
		for _, member := range restarted {
			member.Start()
		}
		isAbsent := func(voter directory.ReplicaID) bool {
			return slices.ContainsFunc(absent, func(member *Node) bool { return member.GetID() == voter.GetNode() })
		}
		s.WaitUntil(failoverTimeout, "each cell with a quorum has a leader", func() bool {
			return !slices.ContainsFunc(s.Initial.Cells, func(cell directory.Cell) bool {
				return cell.Membership.HasQuorum(func(voter directory.ReplicaID) bool { return !isAbsent(voter) }) && s.FindLeader(cell.ID) == nil
			})
		})
		s.WaitUntil(70*time.Second, "each node has taken back its work", func() bool {
			return !slices.ContainsFunc(restarted, func(member *Node) bool { return member.GetRunning().Gateway.IsSlowForClient(0) })
		})
		for _, member := range absent {
			member.Start()
		}
		s.WaitUntil(RecoveryTimeout, "each node is ready", func() bool {
			return !slices.ContainsFunc(s.Nodes, func(member *Node) bool {
				return member.GetRunning() == nil || member.GetRunning().CheckReplicas() != nil
			})
		})
		s.WaitUntil(failoverTimeout, "a node may stop", func() bool { return s.isSafeToStop(s.Nodes[0], s.Nodes[0]) })
	})
}

func TestPausedNodeDeclinesClientsUntilItHasCaughtUp(t *testing.T) {
	c := startLimitedCluster(t, 3, 6, Hardware{NetworkBytesPerSecond: 2 << 20})
	paused := c.Nodes[0]
	traffic := c.StartTraffic(TrafficConfig{Rate: 200, ValueBytes: 2 << 10, Gateways: c.Nodes[1:]})
	pauseNodes := func(nodes ...*Node) {
		for _, member := range nodes {
			member.GetProcess().Pause()
		}
		c.Scheduler.RunFor(8 * time.Second)
		for _, member := range nodes {
			member.GetProcess().Resume()
		}
		c.Scheduler.RunFor(time.Second)
	}
	acceptsClients := func() bool { return !paused.GetRunning().Gateway.IsSlowForClient(0) }
	pauseNodes(paused)
	if acceptsClients() {
		t.Error("the node accepts clients during its catch-up")
	}
	c.WaitUntil(RecoveryTimeout, "the node accepts clients", acceptsClients)
	traffic.Stop()
	pauseNodes(c.Nodes...)
	if !acceptsClients() {
		t.Error("the node declines clients after a pause of all nodes, in which it has missed nothing")
	}
}
