package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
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

// Each replica has another corrupt file, so every cut is intact on two of them.
func TestCutLogIsRepairedFromPartlyIntactPeers(t *testing.T) {
	config := Config{Retention: time.Hour, Tuning: node.Tuning{FlushInterval: time.Second, SegmentCutCount: 8}}
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		s.Scheduler.RunFor(5 * time.Second)
		replicas := s.ListReplicaNodes(rootID)
		start := cutPower(s.Nodes)
		for index, victim := range replicas {
			files := slices.DeleteFunc(listFiles(victim, ""), func(file environment.FileEntry) bool {
				return !strings.Contains(file.Path, "/groups/1-") || !strings.HasSuffix(file.Path, ".data")
			})
			s.require(len(files) > len(replicas), "%s has only %d files of the cut log", victim.Identity.Name, len(files))
			s.requireSuccess(flipBits(victim.Machine.GetDisk(), files[index]))
		}
		start()
		s.Scheduler.RunFor(RecoveryTimeout)
		for _, victim := range replicas {
			isRepaired := s.countInstalledCheckpoints(victim, rootID) > 0 && !victim.GetRunning().Host.GetGroup(rootID).IsAwaitingRepair()
			s.require(isRepaired, "%s has not repaired its cut log", victim.Identity.Name)
		}
	})
}
