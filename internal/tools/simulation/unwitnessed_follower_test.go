package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// A follower acknowledges a write to its client before any peer has seen the WAL sequence of that write. Its rollback
// in place is then undetected, so it must not form a majority with the lagging voter while it reaches the former leader.
func TestRollbackOfAcknowledgingFollowerLosesNoWriteOfReachableVoter(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 12}, func(s *scenario) {
		s.StopLoad()
		s.Scheduler.RunFor(2 * time.Second)
		leader, followers := s.getRoles(s.cell.ID)
		victim, lagging, key := followers[0], followers[1], formatKey(s.cell, "key")
		s.waitForPut(failoverTimeout, formatKey(s.cell, "before"), victim)
		s.partitionNodes(lagging)
		s.Scheduler.RunFor(20 * time.Millisecond)
		image := victim.Machine.GetDisk().TakeSnapshot()
		var write *checker.Operation
		s.NewClient("writer", victim).Put(key, func(result *checker.Operation) { write = result })
		s.stepUntil(time.Second, "the leader has appended the put", func() bool {
			return !victim.GetGroup(s.cell.ID).IsLogAtLeast(leader.GetGroup(s.cell.ID))
		})
		s.Network.SetBlocked(victim.Machine, leader.Machine, true)
		s.Scheduler.RunFor(2 * time.Second)
		s.require(write != nil && write.Outcome == checker.OutcomeOK, "the follower has not acknowledged the put")
		victim.MayLoseData = true
		victim.PowerLoss()
		victim.Machine.GetDisk().RestoreBlocks(image)
		s.Network.Heal()
		// No election may succeed before the admission, so the lagging voter stays apart from the former leader.
		s.blockLinks([]*Node{leader}, []*Node{lagging})
		victim.Start()
		s.stepUntil(4*failoverTimeout, "the victim is admitted or abandoned", func() bool {
			group := victim.GetGroup(s.cell.ID)
			return victim.AbandonCount > 0 || group != nil && group.IsAdmitted()
		})
		s.require(victim.AbandonCount == 0, "the rollback was detected")
		s.waitForPut(4*failoverTimeout, formatKey(s.cell, "after"), victim)
		s.requireValue(write, victim)
	})
}
