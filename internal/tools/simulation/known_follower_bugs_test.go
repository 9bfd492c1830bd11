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
