package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func (s *scenario) restartOnAcceptedCopies() {
	restartOnCopies(s.Nodes...)
	createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
}

// The copies have the recovery of the cell, but not the start of its epoch.
func TestCopiesTakenDuringRecoveryGetLostInterval(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		key := formatKey(s.cell, "key")
		s.requireAcknowledged(s.putKey(key, s.Nodes...))
		s.Scheduler.RunFor(time.Second)
		s.restartOnAcceptedCopies()
		s.stepUntil(RecoveryTimeout, "the root has recorded the recovery of the cell", func() bool {
			running := s.Nodes[0].GetRunning()
			return running != nil && running.GetDirectory().GetMembership(s.cell.ID).GetEpoch() > 0
		})
		s.require(s.countLogLines("starting a new epoch") == 1, "a cell has started its epoch")
		olderImages := stopNodes(s.Nodes...)
		restartOnIntactDisks(olderImages, s.Nodes...)
		// The originals must not recover the root again, because the restore would give it the same epoch.
		confirmCopies(s.Nodes...)
		lostWrite := s.waitForPut(2*RecoveryTimeout, key, s.Nodes...)
		stopNodes(s.Nodes...)
		startOnWrongDirectories((*environment.Disk).RestoreFiles, olderImages, s.Nodes...)
		createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
		s.waitForPut(2*RecoveryTimeout, formatKey(s.cell, "other"), s.Nodes...)
		s.requireLostInterval(s.Nodes[0], Target{AsOf: lostWrite.Revision}, s.cell.Range)
	})
}

func TestUnconfirmedCopyOfOnlyVoterIsRecoveredByCommand(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		survivor := s.Nodes[2]
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), s.Nodes...)
		s.Scheduler.RunFor(time.Second)
		for _, victim := range s.Nodes[:2] {
			victim.Destroy()
		}
		for epoch := range directory.Epoch(2) {
			if epoch > 0 {
				restartOnCopies(survivor)
				s.Scheduler.RunFor(failoverTimeout)
			}
			s.RecoverGroups(newRootRecovery(), survivor)
			s.RecoverGroups(newPrefixRecovery(""), survivor)
		}
		s.Scheduler.RunFor(failoverTimeout)
		s.requireValue(write, survivor)
	})
}

// The empty learners of the root leave tombstones with an epoch that its source has announced, and never starts.
func TestInterruptedRootRecoveryOfCopiesIsRepeated(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		s.restartOnAcceptedCopies()
		s.stepUntil(RecoveryTimeout, "the root has a learner", func() bool { return s.countLogLines("created a learner") > 0 })
		source := s.FindLeader(directory.RootGroupID)
		s.Scheduler.RunFor(time.Millisecond)
		s.restartOnAcceptedCopies()
		source.SetDiskDelay(50 * time.Millisecond)
		s.stepUntil(RecoveryTimeout, "a learner has a tombstone of the second epoch", func() bool {
			return slices.ContainsFunc(s.Nodes, func(learner *Node) bool {
				running := learner.GetRunning()
				return running != nil && running.Host.GetTombstone(directory.RootGroupID).GetEpoch() == 2
			})
		})
		s.require(source.GetGroup(directory.RootGroupID).GetStartedEpoch() == 1, "the source has started the second epoch")
		source.SetDiskDelay(0)
		cutPower([]*Node{source})()
		s.waitForPut(2*RecoveryTimeout, formatKey(s.cell, "key"), s.Nodes...)
	})
}

func TestCopiesAreRecoveredAfterRootSourceRestartsBeforeItsEpoch(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		s.restartOnAcceptedCopies()
		for _, member := range s.Nodes {
			member.SetDiskDelay(50 * time.Millisecond)
		}
		s.stepUntil(RecoveryTimeout, "two replicas are fenced", func() bool { return s.countLogLines("fenced the replica") == 2 })
		s.require(s.countLogLines("starting a new epoch") == 0, "the source has started its epoch")
		for _, member := range s.Nodes {
			member.SetDiskDelay(0)
		}
		index := slices.IndexFunc(s.Nodes, func(member *Node) bool {
			return !strings.Contains(s.log.String(), `recovered without it" node=`+member.Identity.Name)
		})
		cutPower(s.Nodes[index : index+1])()
		s.waitForPut(2*RecoveryTimeout, formatKey(s.cell, "key"), s.Nodes...)
	})
}
