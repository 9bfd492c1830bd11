package simulation

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestKnownBugRootRecoveryUndoesRevocationThatReachedNoSurvivor(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		leader, followers := s.getRoles(rootID)
		survivor := followers[0]
		setGrant(s.Cluster, leader, cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE)
		s.Scheduler.RunFor(failoverTimeout)
		s.partitionNodes(survivor)
		s.Scheduler.RunFor(failoverTimeout)
		setGrant(s.Cluster, leader, cutlinev1.AccessLevel_ACCESS_LEVEL_NONE)
		s.require(!hasGrant(leader), "the root has not revoked the grant")
		leader.Destroy()
		followers[1].Destroy()
		s.RecoverGroups(newRootRecovery(), survivor)
		s.Scheduler.RunFor(failoverTimeout)
		s.require(hasGrant(survivor), "the survivor lacks the grant, so the bug is fixed")
	})
}
