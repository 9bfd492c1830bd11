package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/node"
)

// The balancer is stalled, so the left cell gets no mirror meanwhile.
func TestMergeKeepsMirrorOfRightCell(t *testing.T) {
	runScenario(t, scenarioOptions{Config: mirrorOptions.Config}, func(s *scenario) {
		boundary := formatKey(s.cell, "mirrored/")
		s.MirrorPrefix(boundary, "r01")
		s.WaitUntil(RecoveryTimeout, "the prefix has a mirror", func() bool {
			return s.IsHealthy() && len(s.GetMembership(s.FindCell([]byte(boundary)).ID).Learners) == 1
		})
		rightID := s.FindCell([]byte(boundary)).ID
		var resumeFunctions []func()
		for _, member := range s.ListRegionNodes(2) {
			resumeFunctions = append(resumeFunctions, stallExecutor(member, "balancer"))
		}
		s.setPlacement("r02", "r02", "r01")
		s.Scheduler.RunFor(2 * time.Second)
		err := Await(s.Cluster, func(done func(error)) { s.NewClient("merger", s.Nodes...).MergeCell([]byte(boundary), done) })
		s.Scheduler.RunFor(2 * time.Second)
		s.require(err != nil && s.FindCell([]byte(boundary)).ID == rightID, "the merge into a cell without a mirror returned %v", err)
		for _, resume := range resumeFunctions {
			resume()
		}
		s.mergeAt(boundary, s.Nodes...)
		s.require(len(s.GetMembership(s.FindCell([]byte(boundary)).ID).Learners) == 1, "the merged cell has no mirror")
	})
}

func TestMergeKeepsBoundaryOfRuleThatIsSetMeanwhile(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		boundary, _ := s.splitWithWrites()
		s.runUntilMergeStep(boundary, cell.FreezeStep)
		s.ObserveMerges(func(_ *Node, _ cell.MergeEntry, isCommitted bool) {
			s.require(!isCommitted, "a merge has removed the boundary of a quota")
		})
		resumeExport := stallExecutor(s.FindLeader(s.FindCell([]byte(boundary)).ID), node.ReadExecutor)
		s.setQuota(boundary, 1<<30)
		resumeExport()
		s.Scheduler.RunFor(5 * time.Second)
	})
}

// No other cell of r01 names r00.
func TestLeasesOfMirrorRegionGetMirrorFromLaterRule(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.newRegionalLeaseStore(1).requireLease(time.Hour)
		s.Scheduler.RunFor(20 * time.Second)
		s.MirrorPrefix("", "r01")
		s.waitForNoWarning(s.Nodes[0])
	})
}

func TestDecommissionAwaitsReplicasOfEarlierDisk(t *testing.T) {
	runScenario(t, spareZoneOptions, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		victim, lostID := followers[0], followers[0].GetID()
		resumeCopies := stallExecutor(s.findSubstitute(victim), "recovery")
		victim.PowerLoss()
		s.requireSuccess(s.startDecommission(victim))
		victim.Machine.GetDisk().Wipe()
		victim.Start()
		hasLeft := func() bool { return s.GetDirectory().FindNodeByName(victim.Identity.Name) == nil }
		s.Scheduler.RunFor(8 * time.Second)
		s.require(s.GetDirectory().GetNode(lostID).Retired && s.GetMembership(s.cell.ID).HasNode(lostID), "the lost disk is no retired voter")
		s.require(!hasLeft(), "the node has left before the replicas of its lost disk were rebuilt")
		resumeCopies()
		s.WaitUntil(RecoveryTimeout, "the node has left", hasLeft)
		s.require(!s.GetDirectory().HasReplicaOn(lostID), "the lost disk still has a replica")
	})
}
