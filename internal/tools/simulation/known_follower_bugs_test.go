package simulation

import (
	"testing"
	"time"
)

// A follower applies every entry and loads every offered checkpoint. Only a move of its replica ends the growth, and
// this region has no other node.
func TestKnownBugFollowerGrowsBeyondMemoryBudget(t *testing.T) {
	const budgetBytes, putCount = 1 << 20, 400
	runSeeds(t, newShortLogOptions(), func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		limited := followers[0]
		limited.Kill()
		s.config.Budgets.MemoryBytes = budgetBytes
		limited.Start()
		s.waitForHealth()
		s.writeHistory(putCount, leader)
		s.Scheduler.RunFor(10 * time.Second)
		memoryBytes := limited.GetRunning().GetUsage().MemoryBytes
		s.require(memoryBytes > 10*budgetBytes, "the follower holds %d bytes at a budget of %d, so the bug is fixed", memoryBytes, budgetBytes)
	})
}

// The paused follower sees two live voters with space. It learns that the leader needs it only from a stall of the
// commits, and pauses again 30 s later.
func TestKnownBugPausedFollowerStallsCellRepeatedly(t *testing.T) {
	options := newSmallDiskOptions()
	options.Budgets.DiskReserveBytes, options.Tuning.RetainedLogBytes, options.seedCount = 64<<20, 64<<20, 2
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		const keyCount = 160
		for index := range keyCount {
			s.requireAcknowledged(s.putKey(formatKey(s.cell, index), leader))
		}
		followers[0].SetDiskCapacity(options.Budgets.DiskReserveBytes / 8)
		s.Scheduler.RunFor(time.Second)
		s.blockLinks([]*Node{leader}, followers[1:])
		stallCount, acknowledgedAt := 0, s.Scheduler.GetTime()
		for index := range keyCount {
			s.Scheduler.RunFor(500 * time.Millisecond)
			if !isAcknowledgedWrite(s.deleteKey(formatKey(s.cell, index), leader)) {
				continue
			}
			if s.Scheduler.GetTime()-acknowledgedAt > 2500*time.Millisecond {
				stallCount++
			}
			acknowledgedAt = s.Scheduler.GetTime()
		}
		s.require(stallCount >= 2, "the cell has stalled %d times in over 80 s, so the bug is fixed", stallCount)
	})
}
