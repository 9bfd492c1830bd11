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
