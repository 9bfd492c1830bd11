package simulation

import "testing"

// Only the root raises floors, so the history of a region without it grows until its disks are full.
func TestKnownBugIsolatedRegionCollectsNoHistory(t *testing.T) {
	options := newClockOptions(3)
	options.Retention, options.seedCount = shortRetention.Retention, 1
	runSeeds(t, options, func(s *scenario) {
		leader := s.FindLeader(s.cell.ID)
		region := s.ListRegionNodes(leader.RegionIndex)
		s.partitionNodes(region...)
		s.Scheduler.RunFor(failoverTimeout)
		write := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), region...)
		s.Scheduler.RunFor(10 * options.Retention)
		floor := leader.GetRunning().Replicas.GetRetention().GetFloor(s.cell.Range)
		s.require(floor < write.Revision, "the floor %d has passed revision %d, so the known bug is fixed", floor, write.Revision)
	})
}
