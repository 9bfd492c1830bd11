package simulation

import (
	"strings"
	"testing"
	"time"
)

func TestRowsAreCompressedAndSurvivePowerLoss(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		load := &rowLoad{scenario: s, counts: make(map[string]int)}
		client := s.NewClient("rows", s.Nodes...)
		s.workload.runClient(client, func(done func()) {
			keys := load.drawKeys()
			for index := range keys {
				keys[index] += strings.Repeat("/padding", 16)
			}
			load.writeRows(client, keys, func() { s.Scheduler.Schedule(50*time.Millisecond, done) })
		})
		s.WaitUntil(RecoveryTimeout, "an entry is compressed", func() bool { return s.invariants.hasCompressedEntry })
		for range 3 {
			s.Scheduler.RunFor(chooseDuration(s.random, 300*time.Millisecond, time.Second))
			restartNodes(s.Nodes...)
			s.waitForHealth()
		}
		s.StopLoad()
		s.Scheduler.RunFor(writeLifetime)
		final := Target{AsOf: s.waitForPut(RecoveryTimeout, GetKeyPrefix(s.cell)+"final", s.Nodes...).Revision}
		for _, member := range s.Nodes {
			load.checkRows(s.requireScan(final, getScenarioRange(s.cell), member).Rows)
		}
	})
}
