package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// isolateLeaderFromOtherRegions makes the root replica in the region of s.cell the leader of that cell, and blocks its
// links to the other regions.
func (s *scenario) isolateLeaderFromOtherRegions() (leader *Node, others []*Node) {
	regional := s.ListRegionNodes(2)
	remote := excludeNodes(s.Nodes, regional...)
	leader = excludeNodes(s.ListReplicaNodes(rootID), remote...)[0]
	s.WaitUntil(time.Minute, "the root replica leads the cell", func() bool {
		if current := s.FindLeader(s.cell.ID); current != nil && current != leader {
			restartNodes(current)
			s.waitForHealth()
		}
		return s.FindLeader(s.cell.ID) == leader
	})
	s.blockLinks([]*Node{leader}, remote)
	s.Scheduler.RunFor(time.Second)
	return leader, excludeNodes(regional, leader)
}

func (s *scenario) getRootDirectory() *directory.Directory {
	return s.FindLeader(rootID).GetRunning().GetDirectory()
}

func TestFollowerReportsSplitOfLeaderWithoutRoot(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: time.Second}, func(s *scenario) {
		leader, others := s.isolateLeaderFromOtherRegions()
		key := formatKey(s.cell, "child")
		s.splitAt(key, others...)
		s.WaitUntil(3*time.Second, "the root has the split", func() bool {
			return len(s.getRootDirectory().Cells) > len(s.Initial.Cells)
		})
		s.require(isLeader(leader, s.cell.ID), "%s no longer leads the parent", leader.Identity.Name)
		s.waitForContainingCut(s.waitForPut(failoverTimeout, key, others...), s.Nodes[0])
	})
}

func TestChainedSplitsReachRootTogether(t *testing.T) {
	const splitCount = 70
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: time.Second}, func(s *scenario) {
		s.StopLoad()
		regional := s.ListRegionNodes(2)
		s.partitionNodes(regional...)
		for number := range splitCount {
			s.splitAt(s.formatNumberedKey(number), regional...)
		}
		s.Network.Heal()
		s.WaitUntil(4*time.Second, "the root has all splits", func() bool {
			return len(s.getRootDirectory().Cells) == len(s.Initial.Cells)+splitCount
		})
	})
}

func TestFollowerReportsMembershipOfLeaderWithoutRoot(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: time.Second}, func(s *scenario) {
		leader, _ := s.isolateLeaderFromOtherRegions()
		generation := s.GetMembership(s.cell.ID).Generation
		voters := directory.ListNodes(s.GetMembership(s.cell.ID).Voters)
		voters[1], voters[2] = voters[2], voters[1]
		leader.GetGroup(s.cell.ID).ChangeMembership(generation, voters, nil)
		s.WaitUntil(3*time.Second, "the root has the membership", func() bool {
			return s.getRootDirectory().GetMembership(s.cell.ID).Generation > generation
		})
		s.require(isLeader(leader, s.cell.ID), "%s no longer leads the cell", leader.Identity.Name)
	})
}
