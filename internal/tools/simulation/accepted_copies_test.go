package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// restartOnCopies moves nodes to current copies of their directories.
func restartOnCopies(nodes ...*Node) {
	startNodes := cutPower(nodes)
	for _, moved := range nodes {
		disk := moved.Machine.GetDisk()
		disk.RestoreFiles(disk.TakeSnapshot())
	}
	startNodes()
}

// The copy is from before the node had the parent, so it has no replica whose recovery could delay its acceptance.
func TestAcceptedCopyDoesNotVoteInLostChild(t *testing.T) {
	runSeeds(t, scenarioOptions{seedCount: 3}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		replaced, lagging, key := followers[0], followers[1], formatKey(s.cell, "quota")
		restored := s.AddNode(0, replaced.Identity.Zone)
		s.WaitUntil(failoverTimeout, "the node has joined", func() bool { return restored.GetRunning() != nil })
		s.Scheduler.RunFor(2 * time.Second)
		s.blockLinks([]*Node{restored}, []*Node{lagging})
		disk := restored.Machine.GetDisk()
		image := disk.TakeSnapshot()
		s.WaitUntil(RecoveryTimeout, "the replica has moved", func() bool {
			s.RequestMove(s.cell.ID, replaced, restored)
			return !s.GetMembership(s.cell.ID).HasNode(replaced.GetID())
		})
		s.splitAt(key, leader)
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(lagging)
		write := s.waitForPut(failoverTimeout, key, leader)
		cutPower([]*Node{leader, replaced, restored})
		disk.RestoreFiles(image)
		restored.MayLoseData = true
		restored.Start()
		s.Scheduler.RunFor(3 * time.Second)
		restartNodes(restored)
		s.Network.Heal()
		s.Scheduler.RunFor(failoverTimeout)
		s.require(restored.AbandonCount == 0, "a witness has detected the copy")
		read := s.getKey(key, lagging)
		s.require(read.Outcome == checker.OutcomeRefused, "a get without the only complete replica ended as %s", read.Outcome)
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)
	})
}

func TestAcceptedCopyCatchesUpAcrossSplitWithMajority(t *testing.T) {
	options := scenarioOptions{Config: Config{Tuning: node.Tuning{RetainedLogBytes: 4 << 10}}, seedCount: 2}
	runScenario(t, options, func(s *scenario) {
		restartOnCopies(s.Nodes...)
		confirmCopies(s.Nodes...)
		s.waitForHealth()
		leader, followers := s.getRoles(s.cell.ID)
		keys := []string{formatKey(s.cell, ""), s.formatNumberedKey(5), s.formatNumberedKey(7)}
		s.partitionNodes(followers[0])
		for _, key := range keys[1:] {
			s.splitAt(key, leader)
		}
		for _, key := range keys {
			s.fillLog(key, leader)
		}
		followers[1].Kill()
		restartNodes(leader)
		s.Network.Heal()
		for _, written := range keys {
			s.waitForPut(2*failoverTimeout, written, leader)
		}
	})
}

func TestFencedReplicasOnCopiesAreReplaced(t *testing.T) {
	runScenario(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		cutPower(s.Nodes[:2])
		s.recoverAllGroups(s.Nodes[2])
		restartOnCopies(s.Nodes[:2]...)
		s.waitForHealth()
	})
}

func TestFencedReplicaOnAcceptedCopyBecomesSource(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		restartOnCopies(s.Nodes...)
		confirmCopies(s.Nodes...)
		s.waitForHealth()
		nodes := s.ListRegionNodes(2)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), nodes...)
		s.Scheduler.RunFor(3 * time.Second)
		s.blockLinks(nodes, s.ListRegionNodes(1))
		s.Scheduler.RunFor(time.Second)
		cutPower(nodes[1:])
		s.RecoverGroups(newPrefixRecovery("r02"), s.Nodes[0])
		nodes[0].PowerLoss()
		request := newPrefixRecovery("r02")
		request.ReplaceSource = true
		s.RecoverGroups(request, s.Nodes[0])
		s.Heal()
		s.waitForHealth()
		s.requireValue(write, nodes...)
	})
}
