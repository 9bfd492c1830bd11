package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

func (s *scenario) isSafeToStop(observer, stopped *Node) bool {
	response, err := awaitRequest(s, observer, func(running *node.Node, respond func(*cutlinev1.CheckStopResponse, error)) {
		running.CheckStop([]string{stopped.Identity.Name}, attemptTimeout, respond)
	})
	s.requireSuccess(err)
	return response.Safe
}

func TestStopNeedsConnectedMajority(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		s.require(s.isSafeToStop(leader, leader), "the leader of a healthy cell is not safe to stop")
		s.blockLinks(followers[:1], followers[1:])
		s.Scheduler.RunFor(time.Second)
		for range 30 {
			s.require(!s.isSafeToStop(leader, leader), "the leader is safe to stop, although its followers are disconnected")
			s.Scheduler.RunFor(time.Second)
		}
		s.require(s.isSafeToStop(leader, followers[1]), "a follower is not safe to stop")
		s.Network.Heal()
		s.WaitUntil(failoverTimeout, "the leader is safe to stop", func() bool { return s.isSafeToStop(leader, leader) })
	})
}

func TestCutOffNodeIsNotRetired(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		added := s.AddNode(1, followers[0].Identity.Zone)
		s.waitForHealth()
		s.Scheduler.RunFor(2 * time.Second)
		s.partitionNodes(s.ListRegionNodes(1)...)
		s.moveReplica(s.cell.ID, followers[0], added)
		s.require(!s.isSafeToStop(s.Nodes[0], added), "a node with an unrecorded voter is safe to stop")
		s.requireSuccess(s.startDecommission(added))
		isRetired := func() bool { return s.GetDirectory().GetNode(added.GetID()).Retired }
		s.Scheduler.RunFor(15 * time.Second)
		s.require(!isRetired(), "a node with a voter is retired")
		added.Destroy()
		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the node is retired", isRetired)
		s.require(!s.GetMembership(s.cell.ID).HasNode(added.GetID()), "a node with a voter is retired")
	})
}

func TestLastNodeOfMirrorRegionIsNotDecommissioned(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		first, last := s.AddNode(1, "z0"), s.AddNode(1, "z1")
		s.waitForHealth()
		s.MirrorPrefix("", "r01")
		if s.findMirror(s.cell.ID) == last {
			first, last = last, first
		}
		last.PowerLoss()
		s.requireSuccess(s.startDecommission(first))
		err := s.startDecommission(last)
		s.require(err != nil && cutlinev1.ConvertError(err).Code == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"the decommissioning of the last node returned %v", err)
		s.Scheduler.RunFor(8 * time.Second)
		s.require(s.findMirror(s.cell.ID) == first, "the mirror has left its node without a successor")
		last.Start()
		s.waitForHealth()
		s.require(s.findMirror(s.cell.ID) == last, "the mirror is not on the last node")
	})
}

// The follower answers every heartbeat, and lacks far fewer entries than a busy cell has in flight.
func TestStopNeedsFollowerWithSmallBacklog(t *testing.T) {
	config := Config{Tuning: node.Tuning{RetainedLogBytes: 1 << 30, LogTargetBytes: 1 << 30, LogSegmentBytes: 64 << 20, FlushBytes: 64 << 20}}
	runScenario(t, scenarioOptions{Config: config, meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		followers[1].SetDiskDelay(150 * time.Millisecond)
		for range 60 {
			s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), 1<<20, leader))
		}
		for !s.isSafeToStop(leader, followers[0]) {
			s.require(s.Scheduler.GetTime() < time.Minute, "the follower does not catch up")
		}
		followers[0].PowerLoss()
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "after"), leader))
		latency := time.Duration(write.Return - write.Call)
		s.require(latency < 2*time.Second, "a put after a permitted stop took %v", latency)
	})
}

// The follower answers every ping and heartbeat, but cannot load a checkpoint.
func TestStatusReportsVoterThatDoesNotCatchUp(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		followers[1].GetProcess().SetExecutorStalled("recovery", true)
		followers[1].GetGroup(s.cell.ID).ReportCorruption(errors.New("injected"))
		status := s.waitForWarnings(leader, followers[1].Identity.Name+" does not catch up with the leader of cell")
		s.requireCellState(status, cutlinev1.CellState_CELL_STATE_DEGRADED)
		s.require(leader.GetRunning().GetHealth().UnderReplicatedCount == 1, "the leader counts no under-replicated group")
		followers[1].GetProcess().SetExecutorStalled("recovery", false)
		s.waitForNoWarning(leader)
	})
}

func (s *scenario) requireCellState(status *cutlinev1.Status, expected cutlinev1.CellState) {
	index := slices.IndexFunc(status.Cells, func(cell *cutlinev1.CellStatus) bool { return cell.Id == uint64(s.cell.ID) })
	s.require(status.Cells[index].State == expected, "the cell is %v; expected state %v", status.Cells[index], expected)
}

func TestStatusTakesQuorumFromLeader(t *testing.T) {
	runScenario(t, spareZoneOptions, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		observer := s.findSubstitute(leader)
		s.blockLinks([]*Node{observer}, followers)
		status := s.waitForWarnings(observer, followers[0].Identity.Name+" is down", followers[1].Identity.Name+" is down")
		s.require(!hasWarning(status, fmt.Sprintf(`no quorum .* %d\b`, s.cell.ID)), "the warnings are %q", status.Warnings)
	})
}

func TestStatusListsVotersOnRetiredDisks(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		emptied := followers[1]
		emptied.PowerLoss()
		emptied.Machine.GetDisk().Wipe()
		emptied.Start()
		s.stepUntil(RecoveryTimeout, "the node has joined", func() bool { return emptied.GetRunning() != nil })
		emptied.Kill()
		status := s.waitForWarnings(leader, "a retired disk of node "+emptied.Identity.Name)
		s.requireCellState(status, cutlinev1.CellState_CELL_STATE_DEGRADED)
		s.require(hasWarning(status, "a retired disk of node "+emptied.Identity.Name+" .* of the root"), "the warnings are %q", status.Warnings)
	})
}

func TestStatusReportsMissingMirror(t *testing.T) {
	runScenario(t, scenarioOptions{Config: mirrorOptions.Config}, func(s *scenario) {
		restorePower := cutPower(s.ListRegionNodes(1))
		s.setPlacement("r02", "r02", "r01")
		s.waitForWarnings(s.Nodes[0], "region r01 has no mirror of cell")
		restorePower()
		s.waitForNoWarning(s.Nodes[0])
	})
}
