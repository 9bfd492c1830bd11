package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// The leader commits a put that it has not synced, with an acknowledgement that a restored disk has lost. The other
// follower answers the admission query before it has the put, and the leader after it has lost the put.
func TestRestoredDiskKeepsWriteCommittedBetweenReplies(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		restored, holder, key := followers[0], followers[1], formatKey(s.cell, "unsynced")
		s.waitForPut(failoverTimeout, key, leader)
		s.Scheduler.RunFor(time.Second)

		// No witness keeps a stamp that is newer than image.
		s.partitionNodes(holder)
		image := restored.Machine.GetDisk().TakeSnapshot()
		leader.Machine.GetDisk().SetDropsAllUnsynced(true)
		stallExecutor(leader, "wal")
		stallExecutor(leader, "disk")
		var write *checker.Operation
		s.NewClient("scenario", leader).Put(key, func(result *checker.Operation) { write = result })
		s.Scheduler.RunFor(20 * time.Millisecond)

		restored.PowerLoss()
		restored.Machine.GetDisk().RestoreFiles(image)
		restored.MayLoseData = true
		s.Network.Heal()
		s.partitionNodes(leader)
		restored.Start()
		s.Scheduler.RunFor(200 * time.Millisecond)

		s.Network.Heal()
		s.partitionNodes(restored)
		s.stepUntil(failoverTimeout, "the put has ended", func() bool { return write != nil })
		s.requireAcknowledged(write)

		leader.PowerLoss()
		s.Network.Heal()
		s.partitionNodes(holder)
		leader.Start()
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.require(restored.AbandonCount == 0, "a witness has detected the copy")
		read := s.getKey(key, leader)
		s.require(read.Outcome == checker.OutcomeRefused, "a get without the only complete replica ended as %s", read.Outcome)
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)
	})
}
