package simulation

import (
	"fmt"
	"testing"
	"time"
)

func setDiskDelay(delay time.Duration, nodes []*Node) {
	for _, member := range nodes {
		for _, name := range diskExecutors {
			member.GetProcess().SetExecutorDelay(name, delay)
		}
	}
}

// A sync takes less than the 2 s after which a disk counts as stalled.
func TestElectionFinishesOnSlowDisks(t *testing.T) {
	for _, syncLatency := range []time.Duration{800 * time.Millisecond, 1700 * time.Millisecond} {
		for _, slowCount := range []int{1, 2} {
			t.Run(fmt.Sprintf("syncLatency=%v,slowCount=%d", syncLatency, slowCount), func(t *testing.T) {
				runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
					leader, followers := s.getRoles(s.cell.ID)
					setDiskDelay(syncLatency, followers[:slowCount])
					leader.Kill()
					s.waitForLeader(3*time.Second+12*syncLatency, s.cell.ID, followers...)
					setDiskDelay(0, followers)
				})
			})
		}
	}
}
