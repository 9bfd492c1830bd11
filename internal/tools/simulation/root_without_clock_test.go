package simulation

import (
	"testing"
	"time"
)

// The voter with the more recent log is the only running node of its region, so it has no cluster time and cannot lead.
func TestRootElectsLeaderIfMoreRecentVoterHasNoClusterTime(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{3 * time.Second, 30 * time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 300 * time.Millisecond}, func(s *scenario) {
				voters := s.findNodes(s.GetMembership(rootID).Voters)
				lagging, recent, lost := voters[0], voters[1], voters[2]
				lagging.Kill()
				s.Scheduler.RunFor(lag)
				s.requireSuccess(s.createPin("kept", Target{Cut: s.getLatestCut(recent).Number}, recent))
				startLostRegion := cutPower(s.ListRegionNodes(lost.RegionIndex))
				startOtherNodes := cutPower(excludeNodes(s.ListRegionNodes(recent.RegionIndex), recent))
				restartNodes(recent)
				lagging.Start()
				s.waitForLeader(RecoveryTimeout, rootID, lagging)
				s.waitForContainingCut(s.waitForPut(failoverTimeout, "r00/later", lagging), lagging)
				s.requireSuccess(s.getPinError("kept", lagging))
				startLostRegion()
				startOtherNodes()
				s.Finish(0)
			})
		})
	}
}

// A new node could give a voter its time, but joins only through a leader of the root.
func TestRootIsRecoveredIfNoVoterOfItsMajorityCanGetClusterTime(t *testing.T) {
	runSeeds(t, getLightRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		survivors := s.findNodes(s.GetMembership(rootID).Voters)[:2]
		s.requireSuccess(s.createPin("kept", Target{Cut: s.getLatestCut(survivors...).Number}, survivors...))
		s.Scheduler.RunFor(time.Second)
		cutPower(excludeNodes(s.Nodes, survivors...))
		restartNodes(survivors...)
		s.Scheduler.RunFor(failoverTimeout)
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.requireSuccess(s.getPinError("kept", s.FindLeader(rootID)))
	})
}
