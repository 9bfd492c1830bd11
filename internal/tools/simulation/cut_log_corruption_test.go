package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

func TestCorruptCutLogIsRepairedOrTolerated(t *testing.T) {
	const cutLogFiles = `/groups/1-.*\.data$`
	config := Config{Retention: time.Hour, Tuning: node.Tuning{FlushInterval: time.Second, SegmentCutCount: 8}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 2}, func(s *scenario) {
		replicas := s.ListReplicaNodes(rootID)
		for _, victims := range [][]*Node{replicas[:1], replicas[1:], replicas} {
			s.Scheduler.RunFor(3 * time.Second)
			start := cutPower(s.Nodes)
			for _, victim := range victims {
				s.damageFiles(victim, cutLogFiles, flipBits)
			}
			start()
			s.Scheduler.RunFor(10 * time.Second)
			for _, victim := range victims {
				s.require(len(victims) == len(replicas) || s.countInstalledCheckpoints(victim, rootID) > 0,
					"%s has not repaired its cut log", victim.Identity.Name)
			}
			s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), s.Nodes...), s.Nodes[0])
		}
	})
}
