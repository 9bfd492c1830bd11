package simulation

import (
	"testing"
	"time"
)

// The slow wall clock is plausible to its own node, which has recorded no later time.
func TestMajorityRestartsAtHighestRecordedTime(t *testing.T) {
	const downtime = 40 * time.Second
	options := newClockOptions(1)
	options.seedCount = 3
	runSeeds(t, options, func(s *scenario) {
		slow, majority, key := s.Nodes[0], s.Nodes[:2], formatKey(s.cell, "key")
		slow.PowerLoss()
		s.Scheduler.RunFor(downtime)
		write := s.waitForPut(failoverTimeout, key, s.Nodes[1])
		s.Scheduler.RunFor(failoverTimeout)
		cutPower(s.Nodes[1:])
		stepClocks(-downtime, slow)
		for _, member := range majority {
			member.Start()
		}
		s.waitForValidTime(majority...)
		for _, member := range majority {
			now := member.GetRunning().Gateway.GetClusterTime()
			s.require(now > write.Revision, "%s starts at %d, below revision %d", member.Identity.Name, now, write.Revision)
			s.waitForPut(failoverTimeout, key, member)
		}
	})
}

func TestRegionThatIsAheadSlowsDownOnceItsClocksAreCorrect(t *testing.T) {
	const lead = 3 * time.Second
	options := newClockOptions(3)
	options.seedCount = 2
	runSeeds(t, options, func(s *scenario) {
		region := s.ListRegionNodes(2)
		s.moveRegionTime(lead, region)
		s.Scheduler.RunFor(2 * lead)
		s.requireTimeLead(lead, maxTimeError, region...)
		stepClocks(-lead, region...)
		var previousTime int64
		s.Scheduler.RunUntil(11*lead, func() bool {
			now := region[0].GetRunning().Gateway.GetClusterTime()
			s.require(now >= previousTime, "cluster time has stepped back from %d to %d", previousTime, now)
			previousTime = now
			return false
		})
		s.requireTimeLead(0, 500*time.Millisecond, region...)
		s.requireTimeLead(0, maxTimeError, excludeNodes(s.Nodes, region...)...)
		s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes[0]))
	})
}

// The only voter of a cell may start without a regional peer, but not on the evidence of its own wall clock alone.
func TestIsolatedSoleVoterDoesNotStartAtWrongWallTime(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		region := s.ListRegionNodes(2)
		survivor := region[2]
		startLostNodes := cutPower(region[:2])
		s.RecoverGroups(newPrefixRecovery("r02"), survivor)
		s.require(len(s.GetMembership(s.cell.ID).Voters) == 1, "the recovered cell has several voters")

		s.partitionNodes(survivor)
		stepClocks(time.Hour, survivor)
		restartNodes(survivor)
		s.Scheduler.RunFor(failoverTimeout)
		s.Network.Heal()
		s.requireTimeLead(0, maxTimeError, survivor)
		startLostNodes()
	})
}
