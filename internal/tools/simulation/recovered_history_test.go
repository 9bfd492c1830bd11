package simulation

import (
	"testing"
	"time"
)

// Only a new voter has the last put, and only the mirror has the older history.
func TestRecoveryWaitsUntilSourceHasOlderHistory(t *testing.T) {
	options := newSingleCopyOptions()
	options.RegionCount, options.NodesPerRegion, options.HasRecoveries = 2, 6, true
	options.Tuning.MoveBytesPerSecond = backfillBytesPerSecond
	runSeeds(t, options, func(base *scenario) {
		s := &deferredScenario{scenario: base}
		s.StopLoad()
		s.MirrorPrefix("r01", "r00")
		s.leader, s.followers = s.getRoles(s.cell.ID)
		mirror := s.findMirror(s.cell.ID)
		s.followers = excludeNodes(s.followers, mirror)
		s.old = s.writeNumberedValues(deferredPutCount, s.leader)
		incomplete := s.addIncompleteVoter(s.followers[0])
		s.Scheduler.RunFor(time.Second)
		s.blockLinks(s.ListRegionNodes(1), []*Node{mirror})
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), incomplete)
		s.Scheduler.RunFor(100 * time.Millisecond)
		s.leader.Destroy()
		s.followers[1].Destroy()
		s.Network.Heal()
		s.Scheduler.RunFor(failoverTimeout)

		gateways := []*Node{incomplete}
		s.runRecovery(newRootRecovery(), true, gateways)
		s.requireRefusal(newPrefixRecovery("r01"), "older history", gateways...)
		s.waitForHistory(incomplete)
		s.RecoverGroups(newPrefixRecovery("r01"), gateways...)
		s.requireValue(write, incomplete)
		s.requireOldRows(s.scanOld(incomplete))
	})
}
