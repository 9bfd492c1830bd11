package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func TestConfirmedOlderCopiesGiveNoCutSecondMeaning(t *testing.T) {
	for _, regionCount := range []int{1, 3} {
		t.Run(fmt.Sprint("regions=", regionCount), func(t *testing.T) {
			options := scenarioOptions{Config: Config{RegionCount: regionCount, HasRecoveries: true}, seedCount: 2}
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				kept := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), s.Nodes...)
				s.requireSuccess(s.createPin("kept", Target{Cut: s.waitForContainingCut(kept, s.Nodes...).Number}, s.Nodes...))
				s.Scheduler.RunFor(2 * time.Second)
				olderImages := s.takeOlderImages(s.Nodes...)
				lost := s.waitForPut(failoverTimeout, formatKey(s.cell, "lost"), s.Nodes...)
				lostCut := s.waitForContainingCut(lost, s.Nodes...).Number
				stopNodes(s.Nodes...)
				startOnWrongDirectories((*environment.Disk).RestoreFiles, olderImages, s.Nodes...)
				createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
				s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
				later := s.waitForContainingCut(s.waitForPut(failoverTimeout, formatKey(s.cell, "later"), s.Nodes...), s.Nodes...)
				s.require(later.Number > 1e12, "the cuts continue at %d, although the copies lack cut %d", later.Number, lostCut)

				reader, _ := s.getRoles(s.cell.ID)
				s.requireValue(kept, s.Nodes...)
				s.requireRowAt(reader, Target{Pin: "kept"}, kept)
				s.requireLostInterval(reader, Target{AsOf: lost.Revision}, s.cell.Range)
				read := s.scanThrough(reader, Target{Cut: lostCut}, s.cell.Range)
				s.require(read.Outcome == checker.OutcomeExpired, "a scan at lost cut %d ended as %s", lostCut, read.Outcome)
				for _, member := range s.Nodes {
					s.WaitUntil(failoverTimeout, "the copy is accepted", func() bool { return !member.GetRunning().Host.IsUnconfirmedCopy() })
				}
			})
		})
	}
}

func TestConfirmedCopiesWaitForEveryVoterAndForConsentOfMajority(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 1, HasRecoveries: true}}, func(s *scenario) {
		s.StopLoad()
		key := formatKey(s.cell, "kept")
		write := s.waitForPut(failoverTimeout, key, s.Nodes...)
		requireNoRecovery := func() {
			s.Scheduler.RunFor(20 * time.Second)
			result := s.getKey(key, s.Nodes[0])
			s.require(result.Outcome == checker.OutcomeRefused && s.countLogLines("starting a new epoch") == 0, "a get ended as %s", result.Outcome)
		}
		restartOnCopies(s.Nodes...)
		createConfirmationFiles(node.ConfirmationFileName, s.Nodes[0])
		requireNoRecovery()
		s.Nodes[2].Kill()
		createConfirmationFiles(node.ConfirmationFileName, s.Nodes[1])
		requireNoRecovery()
		s.Nodes[2].Start()
		s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
		s.requireValue(write, s.Nodes...)
	})
}

func TestConfirmedCopiesKeepPinFromJustBeforeTheirStop(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 1, HasRecoveries: true}, seedCount: 3}, func(s *scenario) {
		s.StopLoad()
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "kept"), s.Nodes...)
		s.requireSuccess(s.createPin("kept", Target{Cut: s.waitForContainingCut(write, s.Nodes...).Number}, s.Nodes...))
		restartOnCopies(s.Nodes...)
		createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
		s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
		s.requireRowAt(s.Nodes[0], Target{Pin: "kept"}, write)
	})
}

// The invariants of a simulation permit one history for each epoch, so two clusters stand for the two restores.
func TestLaterRestoreOfCopiesStartsAtHigherCut(t *testing.T) {
	t.Parallel()
	const delay = 10 * time.Second
	getCutAfterRestore := func(downtime, uptime time.Duration) uint64 {
		c := StartCluster(t, Config{Seed: 1, RegionCount: 1, CellsPerRegion: 1, HasRecoveries: true})
		s := &scenario{Cluster: c, cell: c.Initial.Cells[0]}
		s.waitForPut(failoverTimeout, "first", s.Nodes...)
		restartOnCopies(s.Nodes...)
		s.Scheduler.RunFor(downtime)
		createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
		s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
		s.Scheduler.RunFor(uptime)
		return s.getLatestCut(s.Nodes...).Number
	}
	if last, first := getCutAfterRestore(0, delay), getCutAfterRestore(2*delay, 0); first <= last {
		t.Errorf("the later restore has cut %d, and the earlier one had reached %d", first, last)
	}
}

func TestConfirmedCopyOfOnlyVoterIsRecovered(t *testing.T) {
	runSeeds(t, newSingleRegionRecoveryOptions(), func(s *scenario) {
		s.StopLoad()
		key, survivor := formatKey(s.cell, "key"), s.Nodes[2]
		s.requireAcknowledged(s.putKey(key, s.Nodes...))
		s.Scheduler.RunFor(time.Second)
		for _, victim := range s.Nodes[:2] {
			victim.Destroy()
		}
		s.RecoverGroups(newRootRecovery(), survivor)
		s.RecoverGroups(newPrefixRecovery(""), survivor)
		olderImages := stopNodes(survivor)
		restartOnIntactDisks(olderImages, survivor)
		s.Scheduler.RunFor(failoverTimeout)
		lostTime := s.GetTrueTime()
		stopNodes(survivor)
		startOnWrongDirectories((*environment.Disk).RestoreFiles, olderImages, survivor)
		// The source needs its disk before it starts the new epoch, and could win an election of the earlier one meanwhile.
		survivor.SetDiskDelay(50 * time.Millisecond)
		createConfirmationFiles(node.ConfirmationFileName, survivor)
		s.WaitUntil(RecoveryTimeout, "the root and the cell serve their second epochs", func() bool {
			running := survivor.GetRunning()
			return running != nil && running.GetDirectory().Root.GetEpoch() == 2 &&
				running.GetDirectory().FindCellByID(s.cell.ID).Membership.GetEpoch() > 64 && running.CheckReplicas() == nil
		})
		s.Scheduler.RunFor(4 * failoverTimeout)
		read := s.executeUnrecorded(survivor, buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, key), failoverTimeout)
		s.require(read.Row != nil, "the get returned {%v}", read)
		s.requireLostInterval(survivor, Target{AsOf: lostTime}, s.cell.Range)
		epoch := survivor.GetRunning().GetDirectory().Root.GetEpoch()
		s.require(epoch == 2, "the root has epoch %d; expected no further recovery", epoch)
	})
}
