package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

func TestRestartedCandidateLeadsNoTermTwice(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		faults := &injector{Cluster: s.Cluster}
		faults.restartUnsyncedCandidate(faults.chooseFaultTarget())
		s.waitForPut(failoverTimeout, formatKey(s.cell, "after"), s.Nodes...)
	})
}

func TestCopiesAwaitNoEntryThatWasNeverDurable(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		stallExecutor(leader, "wal")
		cutPower(followers)
		s.NewClient("scenario", leader).Put(formatKey(s.cell, "unsynced"), func(*checker.Operation) {})
		s.Scheduler.RunFor(50 * time.Millisecond)
		restartOnCopies(followers...)
		confirmCopies(followers...)
		s.Scheduler.RunUntil(maxWALDelay, func() bool {
			replica := followers[0].GetGroup(s.cell.ID)
			return replica != nil && replica.IsAdmitted()
		})
		restartNodes(leader)
		s.waitForPut(failoverTimeout, formatKey(s.cell, "after"), s.Nodes...)
	})
}

func TestRolledBackDiskAwaitsRemoteWitness(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}, seedCount: 3}, func(s *scenario) {
		victim, followers := s.getRoles(s.cell.ID)
		holder, lagging := followers[0], followers[1]
		s.partitionNodes(lagging)
		s.waitForPut(failoverTimeout, formatKey(s.cell, "before"), victim)
		disk := victim.Machine.GetDisk()
		image := disk.TakeSnapshot()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "rolled back"), victim)
		s.Scheduler.RunFor(3 * time.Second)
		victim.MayLoseData = true
		cutPower([]*Node{victim, holder})
		disk.RestoreBlocks(image)
		s.Network.Heal()
		for _, witness := range s.ListRegionNodes(0) {
			link := s.Network.GetLink(witness.Machine, victim.Machine)
			link.Latency = 500 * time.Millisecond
			s.Network.SetLink(witness.Machine, victim.Machine, link)
		}
		victim.Start()
		s.stepUntil(failoverTimeout, "the rollback is detected", func() bool {
			replica := victim.GetGroup(s.cell.ID)
			s.require(replica == nil || !replica.IsAdmitted(), "the rolled-back replica is admitted")
			return victim.AbandonCount > 0
		})
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)
	})
}
