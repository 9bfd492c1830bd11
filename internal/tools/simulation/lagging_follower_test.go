package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

// The successor sees both other nodes as live, so only the leader knows that one of them lags.
func TestNewLeaderSuppliesLaggingFollowerFromItsLog(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{RetainedLogBytes: 64 << 20}}, seedCount: 2}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		successor, lagging := followers[0], followers[1]
		s.blockLinks([]*Node{leader}, []*Node{lagging})
		for range 50 {
			s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), leader))
			s.Scheduler.RunFor(100 * time.Millisecond)
		}
		leader.Kill()
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), successor)
		copyCount := s.countInstalledCheckpoints(lagging, s.cell.ID)
		s.require(copyCount == 0, "the lagging follower installed %d checkpoints; expected 0", copyCount)
	})
}

// The cell writes four times an equal share of the retained log, which the other cells do not use.
func TestLaggingFollowerOfOneBusyCellNeedsNoCopy(t *testing.T) {
	config := Config{CellsPerRegion: 31, Tuning: node.Tuning{RetainedLogBytes: 1 << 20}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 2}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		lagging := followers[1]
		lagging.Kill()
		for range 32 {
			s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), 4<<10, leader))
			s.Scheduler.RunFor(100 * time.Millisecond)
		}
		lagging.Start()
		s.WaitUntil(RecoveryTimeout, "the follower has caught up", func() bool { return s.isCaughtUp(lagging) })
		copyCount := s.countInstalledCheckpoints(lagging, s.cell.ID)
		s.require(copyCount == 0, "the lagging follower installed %d checkpoints; expected 0", copyCount)
	})
}
