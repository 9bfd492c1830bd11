package simulation

import (
	"fmt"
	"testing"
	"time"
)

// One of five replicas reaches two others, which have longer logs and do not reach each other.
func TestMajorityThroughLaggingReplicaElectsLeader(t *testing.T) {
	t.Parallel()
	// With a short log, the other two have dropped the entries that the lagging replica lacks.
	for _, hasShortLog := range []bool{false, true} {
		t.Run(fmt.Sprint("hasShortLog=", hasShortLog), func(t *testing.T) {
			options := scenarioOptions{Config: Config{NodesPerRegion: 5, ReplicaCount: 5}}
			if options.Tuning.RetainedLogBytes = 64 << 20; hasShortLog {
				options.Tuning.RetainedLogBytes = 64 << 10
			}
			runScenario(t, options, func(s *scenario) {
				leader, followers := s.getRoles(s.cell.ID)
				lagging, key := followers[0], formatKey(s.cell, "key")
				s.partitionNodes(lagging)
				write := s.waitForPut(failoverTimeout, key, leader)
				s.writeHistory(80, leader)
				s.Scheduler.RunFor(failoverTimeout)
				cutPower([]*Node{leader, followers[3]})
				s.Network.Heal()
				s.blockLinks(followers[1:2], followers[2:3])
				committedCount := s.getCommittedCount(s.cell.ID)
				s.WaitUntil(2*failoverTimeout, "the cell commits", func() bool { return s.getCommittedCount(s.cell.ID) > committedCount })
				s.requireValue(write, lagging)
				copyCount := s.countInstalledCheckpoints(lagging, s.cell.ID)
				s.require(copyCount > 0 == hasShortLog, "the lagging replica has installed %d copies", copyCount)
			})
		})
	}
}

// Rule 1 of admission needs replies from a majority, and the restarted voter reaches one peer of four.
func TestKnownBugRestartedVoterBlocksMajorityThroughOneReplica(t *testing.T) {
	options := scenarioOptions{Config: Config{NodesPerRegion: 5, ReplicaCount: 5}}
	options.seedCount = 1
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		center, followers := s.getRoles(s.cell.ID)
		key := formatKey(s.cell, "key")
		cutPower(followers[2:])
		s.blockLinks(followers[:1], followers[1:2])
		s.waitForPut(2*failoverTimeout, key, center)
		restartNodes(followers[0])
		s.Scheduler.RunFor(4 * failoverTimeout)
		s.requireNoPut(time.Second, "no leader with a reachable majority", key, center)
		s.Network.Heal()
		s.waitForPut(2*failoverTimeout, key, center)
	})
}
