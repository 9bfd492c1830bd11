package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/control/placement"
	"github.com/muralto/cutline/internal/model/directory"
)

func newRepairOptions(nodeCount int) scenarioOptions {
	options := scenarioOptions{Config: Config{NodesPerRegion: nodeCount}, meanDelay: 400 * time.Millisecond}
	options.Tuning.Balancer.ReplacementDelay = 2 * time.Second
	return options
}

// addLoneNode adds the first node of r01, which has no regional peer and so no cluster time.
func (s *scenario) addLoneNode() *Node {
	lone := s.AddNode(1, "z0")
	s.Scheduler.RunFor(5 * time.Second)
	s.require(lone.GetRunning() != nil && lone.GetRunning().CheckReady() != nil, "the lone node has not joined, or has cluster time")
	return lone
}

func TestRootIsRepairedWhileNewRegionHasOneNode(t *testing.T) {
	runScenario(t, newRepairOptions(6), func(s *scenario) {
		lone := s.addLoneNode()
		_, followers := s.getRoles(rootID)
		followers[0].PowerLoss()
		s.waitForReplacement(followers[0].GetID())
		s.AddNode(1, "z1")
		followers[0].Start()
		s.WaitUntil(RecoveryTimeout, "r01 has a root voter", func() bool {
			return slices.Contains(s.GetDirectory().ListRegions(s.GetMembership(rootID).Voters), lone.Identity.Region)
		})
	})
}

func TestMirrorJoinsOnNodeWithoutClusterTime(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		lone := s.addLoneNode()
		s.setPlacement("", "r00", "r01")
		s.WaitUntil(RecoveryTimeout, "the mirror has joined", func() bool {
			membership := s.GetMembership(s.cell.ID)
			return membership.HasNode(lone.GetID()) && !membership.IsChanging()
		})
		s.splitAt(formatKey(s.cell, "m"), s.Nodes[0])
		s.AddNode(1, "z1")
	})
}

func TestCellIsRepairedWhileBalancerLacksLinkToItsLeader(t *testing.T) {
	runScenario(t, newRepairOptions(6), func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		balancer := s.findNode(placement.ListBalancerCandidates(s.GetDirectory(), "r00")[0])
		victim := followers[slices.IndexFunc(followers, func(follower *Node) bool { return follower.Identity.Zone != balancer.Identity.Zone })]
		s.blockLinks([]*Node{balancer}, []*Node{leader})
		victim.PowerLoss()
		s.WaitUntil(RecoveryTimeout, "the dead voter is replaced", func() bool { return !s.GetMembership(s.cell.ID).HasNode(victim.GetID()) })
		s.require(s.GetMembership(s.cell.ID).HasNode(leader.GetID()), "the healthy leader was replaced")
	})
}

func TestRepairSelectsAnotherTargetAfterFailure(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]directory.GroupID{"cell": directory.FirstCellID, "root": rootID} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newRepairOptions(9), func(s *scenario) {
				_, followers := s.getRoles(group)
				victim := followers[0]
				// Of two equal nodes, a planner takes the first.
				target := s.Nodes[slices.IndexFunc(s.Nodes, func(other *Node) bool {
					return other != victim && other.Identity.Zone == victim.Identity.Zone
				})]
				s.blockLinks([]*Node{target}, followers[1:])
				victim.PowerLoss()
				s.WaitUntil(RecoveryTimeout, "the dead voter is replaced", func() bool { return !s.GetMembership(group).HasNode(victim.GetID()) })
			})
		})
	}
}

// The restarted voter still has the membership in which it is a learner, and reaches none of its voters.
func TestNewVoterCatchesUpAfterRestartWithoutFormerVoters(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		targets, victim := s.ListRegionNodes(1), (*Node)(nil)
		s.ObserveMemberships(func(_ *Node, group directory.GroupID, membership directory.Membership) {
			if group == s.cell.ID && membership.IsJoint() && victim == nil {
				victim = s.findNode(membership.Voters[2].GetNode())
				s.Scheduler.Schedule(0, victim.PowerLoss)
			}
		})
		s.setPlacement("r02", "r01")
		s.WaitUntil(RecoveryTimeout, "the move has ended", func() bool { return victim != nil && !s.GetMembership(s.cell.ID).IsChanging() })
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), targets...)
		cutPower(s.ListRegionNodes(2))
		victim.Start()
		s.WaitUntil(10*time.Second, "the restarted voter has applied the move", func() bool {
			if victim.GetRunning() == nil {
				return false
			}
			group := victim.GetRunning().Host.GetGroup(s.cell.ID)
			return group != nil && group.GetMembership().Generation == s.GetMembership(s.cell.ID).Generation
		})
	})
}
