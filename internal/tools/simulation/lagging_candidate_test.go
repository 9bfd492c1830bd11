package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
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
func TestRestartedVoterIsAdmittedThroughOneReplica(t *testing.T) {
	options := scenarioOptions{Config: Config{NodesPerRegion: 5, ReplicaCount: 5}, seedCount: 3}
	runScenario(t, options, func(s *scenario) {
		center, followers := s.getRoles(s.cell.ID)
		key := formatKey(s.cell, "key")
		startNodes := cutPower(followers[2:])
		s.blockLinks(followers[:1], followers[1:2])
		s.waitForPut(2*failoverTimeout, key, center)
		for _, restarted := range [][]*Node{followers[:1], followers[:2], {center, followers[0], followers[1]}} {
			restartNodes(restarted...)
			s.waitForPut(2*failoverTimeout, key, center)
		}
		s.Network.Heal()
		startNodes()
	})
}

// Only the leader has seen the acknowledgement that the rollback loses, and the victim reaches it only through a relay.
func TestRollbackIsDetectedThroughRelay(t *testing.T) {
	options := scenarioOptions{Config: Config{NodesPerRegion: 5, ReplicaCount: 5}, seedCount: 3}
	runScenario(t, options, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		victim, relay, originalID := followers[0], followers[1], followers[0].GetID()
		s.blockLinks([]*Node{victim}, []*Node{relay})
		s.Scheduler.RunFor(time.Second)
		snapshot := victim.Machine.GetDisk().TakeSnapshot()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader)
		s.Scheduler.RunFor(time.Second)
		startNodes := cutPower(followers[2:])
		victim.PowerLoss()
		victim.MayLoseData = true
		victim.Machine.GetDisk().RestoreBlocks(snapshot)
		s.Network.Heal()
		s.blockLinks([]*Node{victim}, []*Node{leader})
		victim.Start()
		cause := fmt.Sprintf("node %d has seen WAL sequence", leader.GetID())
		s.stepUntil(2*failoverTimeout, "the rollback is detected", func() bool {
			group := victim.GetGroup(s.cell.ID)
			s.require(group == nil || !group.IsAdmitted(), "the rolled-back replica is admitted")
			return s.countLogLines(cause) > 0
		})
		s.Network.Heal()
		startNodes()
		s.WaitUntil(RecoveryTimeout, "the victim has a new ID", func() bool { return victim.GetID() != originalID })
		s.waitForValues([]*checker.Operation{write}, leader)
	})
}

// No write follows the restart for four failover timeouts, and the first attempt of the next one must succeed.
func TestRestartedVoterOfIdleCellIsAdmitted(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{NodesPerRegion: 5, ReplicaCount: 5}}, func(s *scenario) {
		s.StopLoad()
		center, followers := s.getRoles(s.cell.ID)
		key := formatKey(s.cell, "key")
		cutPower(followers[2:])
		s.blockLinks(followers[:1], followers[1:2])
		s.waitForPut(2*failoverTimeout, key, center)
		restartNodes(followers[0])
		s.Scheduler.RunFor(4 * failoverTimeout)
		s.requireAcknowledged(s.putKey(key, center))
		s.Network.Heal()
		s.waitForPut(2*failoverTimeout, key, center)
	})
}
