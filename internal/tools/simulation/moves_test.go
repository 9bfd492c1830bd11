package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// spareZoneOptions give each zone two nodes.
var spareZoneOptions = scenarioOptions{Config: Config{NodesPerRegion: 6}, meanDelay: 100 * time.Millisecond}

// pinWrite pins a cut with a write to cell, so that Finish reads it on every replica.
func (s *scenario) pinWrite(cell directory.Cell) {
	write := s.waitForPut(failoverTimeout, formatKey(cell, "pinned"), s.Nodes...)
	s.requireSuccess(s.createPin("before", Target{Cut: s.waitForContainingCut(write, s.Nodes...).Number}, s.Nodes...))
	s.waitForPut(failoverTimeout, formatKey(cell, "pinned"), s.Nodes...)
}

// moveReplica repeats the request until the replica of group on source has moved to target.
func (s *scenario) moveReplica(group directory.GroupID, source, target *Node) {
	s.WaitUntil(RecoveryTimeout, "the replica has moved to "+target.Identity.Name, func() bool {
		if membership := s.GetMembership(group); membership.IsChanging() || !membership.HasNode(source.GetID()) {
			return !membership.IsChanging()
		}
		s.RequestMove(group, source, target)
		s.Scheduler.RunFor(200 * time.Millisecond)
		return false
	})
}

func (s *scenario) waitForDeletion(former *Node, group directory.GroupID) {
	s.WaitUntil(RecoveryTimeout, former.Identity.Name+" has deleted its replica", func() bool {
		return former.GetRunning() != nil && former.GetGroup(group) == nil && len(listFiles(former, formatGroupPath(group))) == 0
	})
}

// After each step of a move, nodes lose power while a slow scan reads the source.
func TestMoveSurvivesPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	for step, stepName := range []string{"learner", "joint", "removed"} {
		for _, role := range []string{"source", "target", "source_and_target", "leader", "all"} {
			t.Run(stepName+"/"+role, func(t *testing.T) {
				runScenario(t, spareZoneOptions, func(s *scenario) {
					s.pinWrite(s.cell)
					leader, followers := s.getRoles(s.cell.ID)
					source := followers[0]
					target, generation := s.findSubstitute(source), s.GetMembership(s.cell.ID).Generation+1+uint32(step)
					options := ScanOptions{Target: Target{Cut: s.getLatestCut(source).Number}, Keys: s.cell.Range, PageDelay: 300 * time.Millisecond}
					s.NewClient("slow", source).Scan(options, func(*checker.SnapshotRead) {})
					s.RequestMove(s.cell.ID, source, target)
					s.stepUntil(failoverTimeout, "the step is applied", func() bool { return s.GetMembership(s.cell.ID).Generation == generation })
					s.require(step == 2 || len(listFiles(source, formatGroupPath(s.cell.ID))) > 0, "the source has deleted its files before its removal")
					victims := map[string][]*Node{"source": {source}, "target": {target}, "source_and_target": {source, target}, "leader": {leader}, "all": s.Nodes}[role]
					restart := cutPower(victims)
					if role != "all" {
						s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), excludeNodes(s.Nodes, victims...)...)
					}
					restart()
					// Nobody repeats the request.
					s.waitForDeletion(source, s.cell.ID)
				})
			})
		}
	}
}

func TestMoveToDeadTargetIsCancelled(t *testing.T) {
	runScenario(t, spareZoneOptions, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		before, target := s.GetMembership(s.cell.ID), s.findSubstitute(followers[0])
		s.RequestMove(s.cell.ID, followers[0], target)
		s.stepUntil(failoverTimeout, "the learner exists", func() bool { return target.GetGroup(s.cell.ID) != nil })
		s.Scheduler.RunFor(10 * time.Millisecond)
		target.Kill()
		s.WaitUntil(RecoveryTimeout, "the move has ended", func() bool { return !s.GetMembership(s.cell.ID).IsChanging() })
		s.require(slices.Equal(s.GetMembership(s.cell.ID).ListReplicas(), before.Voters), "the membership is %v; it was %v", s.GetMembership(s.cell.ID), before)
		target.Start()
		s.waitForDeletion(target, s.cell.ID)
	})
}

// The node misses the removal of its replica, and gets another one before it learns of that.
func TestNodeGetsReplicaAgain(t *testing.T) {
	options := spareZoneOptions
	options.seedCount = 3
	runScenario(t, options, func(s *scenario) {
		s.pinWrite(s.cell)
		_, followers := s.getRoles(s.cell.ID)
		node, other := followers[0], s.findSubstitute(followers[0])
		s.duplicateMessages(3 * time.Second)
		for range 2 {
			node.PowerLoss()
			s.moveReplica(s.cell.ID, node, other)
			s.RequestMove(s.cell.ID, other, node)
			node.Start()
			s.moveReplica(s.cell.ID, other, node)
		}
		s.waitForDeletion(other, s.cell.ID)
		s.require(s.countLogLines("deleting the removed replica", "node="+node.Identity.Name) >= 2, "the node has not deleted its earlier replicas")
	})
}

// Only the leader and the removed replica learn that the removal is committed. The leader is then destroyed.
func TestVotersLearnOfRemovalFromTombstone(t *testing.T) {
	runScenario(t, spareZoneOptions, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		source, target := followers[0], s.findSubstitute(followers[0])
		remaining, generation := []*Node{followers[1], target}, s.GetMembership(s.cell.ID).Generation+3
		s.RequestMove(s.cell.ID, source, target)
		s.stepUntil(failoverTimeout, "the removal is applied", func() bool { return s.GetMembership(s.cell.ID).Generation == generation })
		s.blockLinks([]*Node{leader}, excludeNodes(s.Nodes, leader, source))
		s.blockLinks([]*Node{source}, remaining)
		s.waitForDeletion(source, s.cell.ID)
		for _, voter := range remaining {
			s.require(voter.GetGroup(s.cell.ID).GetMembership().IsJoint(), "%s has learned of the removal", voter.Identity.Name)
		}
		leader.PowerLoss()
		s.Network.Heal()
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), remaining...)
	})
}

// A tombstone survives a restart.
func TestDeletedReplicasStayDeleted(t *testing.T) {
	runScenario(t, spareZoneOptions, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		for _, former := range followers {
			s.moveReplica(s.cell.ID, former, s.findSubstitute(former))
			s.waitForDeletion(former, s.cell.ID)
		}
		s.Scheduler.RunFor(time.Second)
		restartNodes(followers...)
		s.waitForHealth()
		for _, former := range followers {
			s.require(former.GetRunning().Host.HasRemoved(s.cell.ID, directory.NewReplicaID(former.GetID(), 1)), "%s has lost its tombstone", former.Identity.Name)
		}
	})
}

// Every replica moves while the root is unreachable and the gateway is down.
func TestStaleRouteIsResolvedWithoutRoot(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 7}, meanDelay: 300 * time.Millisecond}, func(s *scenario) {
		region, members := s.ListRegionNodes(2), s.ListReplicaNodes(s.cell.ID)
		s.partitionNodes(region...)
		var targets []*Node
		for _, member := range members {
			targets = append(targets, s.findSubstitute(member))
		}
		gateway := excludeNodes(region, slices.Concat(members, targets)...)[0]
		gateway.Kill()
		for index, member := range members {
			s.moveReplica(s.cell.ID, member, targets[index])
		}
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), targets...)
		cutPower(members)
		gateway.Start()
		s.waitForPut(failoverTimeout, formatKey(s.cell, "later"), gateway)
		s.requireValue(write, gateway)
		s.require(gateway.GetRunning().GetDirectory().GetMembership(s.cell.ID).Generation == 1, "the gateway has got the move from the root")
	})
}

// The victim leads the root.
func TestDeadNodeIsReplacedAndReturns(t *testing.T) {
	checkReplacementAndReturn(t, func(s *scenario) *Node { return s.Nodes[0] })
}

func TestDeadBalancerIsReplacedAndReturns(t *testing.T) {
	checkReplacementAndReturn(t, func(s *scenario) *Node {
		balancerID := placement.ListBalancerCandidates(s.Nodes[0].GetRunning().GetDirectory(), formatRegion(0))[0]
		return s.Nodes[slices.IndexFunc(s.Nodes, func(member *Node) bool { return member.GetID() == balancerID })]
	})
}

func checkReplacementAndReturn(t *testing.T, selectVictim func(*scenario) *Node) {
	options := spareZoneOptions
	options.CellsPerRegion, options.Tuning.Balancer.ReplacementDelay = 6, 10*time.Second
	runScenario(t, options, func(s *scenario) {
		s.pinWrite(s.cell)
		victim := selectVictim(s)
		countReplicas := func() int {
			return len(slices.DeleteFunc(s.ListGroups(), func(group directory.GroupID) bool { return !s.GetMembership(group).HasNode(victim.GetID()) }))
		}
		replicaCount := countReplicas()
		victim.PowerLoss()
		s.Scheduler.RunFor(9 * time.Second)
		s.require(countReplicas() == replicaCount && s.countLogLines("moving") == 0, "replicas moved before the replacement delay")
		s.WaitUntil(10*time.Second, "the replicas are replaced", func() bool { return countReplicas() == 0 })
		victim.Start()
		s.waitForDeletion(victim, rootID)
		s.WaitUntil(time.Minute, "the returned node gets replicas again", func() bool { return countReplicas() > 0 })
	})
}

func TestRegionMovePausesWritesBriefly(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 3}, func(s *scenario) {
		s.pinWrite(s.cell)
		key, longestPause := formatKey(s.cell, "key"), time.Duration(0)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.NewClient("operator", s.Nodes...).SetRegion(GetKeyPrefix(s.cell), formatRegion(1), done)
		}))
		for index, end := 0, s.Scheduler.GetTime()+15*time.Second; s.Scheduler.GetTime() < end; index++ {
			start := s.Scheduler.GetTime()
			s.waitForPut(failoverTimeout, fmt.Sprint(key, index), s.Nodes[index%len(s.Nodes)])
			longestPause = max(longestPause, s.Scheduler.GetTime()-start)
		}
		s.Logf("the longest write took %v", longestPause)
		s.require(longestPause <= 2*time.Second, "a write took %v", longestPause)
		s.require(s.IsHealthy() && s.ListReplicaNodes(s.FindCell([]byte(key)).ID)[0].RegionIndex == 1, "the prefix has not moved: %v", s.CheckHealth())
		// The new region serves the prefix alone.
		s.partitionNodes(s.ListRegionNodes(1)...)
		s.waitForPut(failoverTimeout, key, s.ListRegionNodes(1)...)
	})
}

func TestNewRegionGetsRootReplica(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}}, func(s *scenario) {
		added := []*Node{s.AddNode(2, "z0"), s.AddNode(2, "z1"), s.AddNode(2, "z2")}
		s.WaitUntil(RecoveryTimeout, "the new region has a root voter", func() bool {
			membership := s.GetMembership(rootID)
			return !membership.IsChanging() && slices.ContainsFunc(s.findNodes(membership.Voters), func(voter *Node) bool { return slices.Contains(added, voter) })
		})
	})
}
