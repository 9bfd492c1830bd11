package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// The links work, so the followers answer the probes of the deposed leader, whose consensus loops miss the new term.
func TestProbesRevealNewTermToStalledLeader(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{CoreCounts: []int{4}}, seedCount: 3}, func(s *scenario) {
		key := formatKey(s.cell, "key")
		leader, followers := s.getRoles(s.cell.ID)
		s.requireValue(s.waitForPut(failoverTimeout, key, leader), leader)
		resume := stallExecutor(leader, executor.ConsensusLoopName)
		defer resume()
		s.waitForLeader(2*failoverTimeout, s.cell.ID, followers...)
		write := s.waitForPut(failoverTimeout, key, followers...)
		for range 4 {
			s.Scheduler.RunFor(time.Millisecond)
			read := s.getKey(key, leader)
			s.require(len(read.Rows) == 0 || read.Rows[0].Revision >= write.Revision,
				"the deposed leader has returned the stale row %v after revision %d", read.Rows, write.Revision)
		}
	})
}
