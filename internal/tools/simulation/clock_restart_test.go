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
