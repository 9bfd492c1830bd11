package simulation

import (
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// putAroundSplitKey writes one key on each side of the key that splitWithoutRoot uses.
func (s *scenario) putAroundSplitKey() []*checker.Operation {
	writes := []*checker.Operation{
		s.waitForPut(failoverTimeout, formatKey(s.cell, "a"), s.Nodes...),
		s.waitForPut(failoverTimeout, formatKey(s.cell, "z"), s.Nodes...),
	}
	s.Scheduler.RunFor(time.Second)
	return writes
}

// splitWithoutRoot splits s.cell while its region is partitioned, and stops voters before the partition ends.
func (s *scenario) splitWithoutRoot(voters []*Node) (startVoters func()) {
	s.partitionNodes(s.ListRegionNodes(2)...)
	s.Scheduler.RunFor(time.Second)
	s.NewClient("splitter", voters...).SplitCell([]byte(formatKey(s.cell, "m")), func(error) {})
	s.WaitUntil(failoverTimeout, "the voters have split", func() bool { return s.countLogLines("split a cell") >= len(voters) })
	s.Scheduler.RunFor(2 * time.Second)
	startVoters = cutPower(voters)
	s.Network.Heal()
	return startVoters
}

func (s *scenario) requireValues(writes []*checker.Operation) {
	s.waitForHealth()
	for _, write := range writes {
		s.requireValue(write, s.Nodes...)
	}
}

func TestReplacedSourceKeepsBothHalvesOfUnrecordedSplit(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		nodes, writes := s.ListRegionNodes(2), s.putAroundSplitKey()
		startSource := cutPower(nodes[:1])
		s.Scheduler.RunFor(failoverTimeout)
		startMajority := s.splitWithoutRoot(nodes[1:])
		startSource()
		s.Scheduler.RunFor(failoverTimeout)
		request := newPrefixRecovery("r02")
		s.RecoverGroups(request, s.Nodes[0])
		startSource = cutPower(nodes[:1])
		startMajority()
		s.Scheduler.RunFor(failoverTimeout)
		request.ReplaceSource, request.AllowEmpty = true, true
		s.RecoverGroups(request, s.Nodes[0])
		startSource()
		s.requireValues(writes)
	})
}

// pauseBeforeUnrecordedSplit returns the only running voter of s.cell, whose flushes fail before a committed split.
func (s *scenario) pauseBeforeUnrecordedSplit() (survivor *Node, startMajority func()) {
	leader, followers := s.getRoles(s.cell.ID)
	survivor = followers[0]
	survivor.InjectDiskFault(environment.Fault{
		Operations: environment.OperationMetadata, PathSubstring: formatGroupPath(s.cell.ID), Err: syscall.ENOSPC,
	})
	const backlogBytes, valueBytes = 20 << 20, 512 << 10
	for range backlogBytes / valueBytes {
		s.WaitUntil(failoverTimeout, "a large put is acknowledged", func() bool {
			return isAcknowledgedWrite(s.putRandomValue(formatKey(s.cell, "large"), valueBytes, leader))
		})
		s.Scheduler.RunFor(50 * time.Millisecond)
	}
	startMajority = s.splitWithoutRoot([]*Node{leader, followers[1]})
	s.Scheduler.RunFor(failoverTimeout)
	s.require(len(survivor.GetRunning().Replicas.ListSplits(s.cell.ID)) == 0, "the survivor has applied the split")
	return survivor, startMajority
}

func TestRecoveryWaitsForSplitOfPausedSource(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		writes := s.putAroundSplitKey()
		survivor, startMajority := s.pauseBeforeUnrecordedSplit()
		request := newPrefixRecovery("r02")
		_, err := s.requestRecovery(request, s.Nodes[0])
		s.require(checker.ClassifyError(err) != checker.OutcomeOK, "the recovery has begun before the split")
		survivor.ClearDiskFaults()
		s.RecoverGroups(request, s.Nodes[0])
		startMajority()
		s.requireValues(writes)
		for _, write := range writes {
			s.requireRowAt(survivor, Target{AsOf: write.Revision}, write)
		}
	})
}

// The first plan is that of release 0.4, which does not wait for the split.
func TestSourceThatSplitsAfterSurveyKeepsBothHalves(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		writes := s.putAroundSplitKey()
		survivor, startMajority := s.pauseBeforeUnrecordedSplit()
		planned := state.CellRecovery{
			Cell: s.cell.ID, Membership: directory.Epoch(1).NewMembership(survivor.GetGroup(s.cell.ID).GetReplicaID()),
			Recovery: directory.Recovery{SourceNode: survivor.GetID(), SourceCell: s.cell.ID, SourceEnd: s.cell.Range.End},
		}
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.Nodes[0].GetRunning().Root.RecoverCellsAs(0, []state.CellRecovery{planned}, recoverTimeout,
				func(_ *directory.Directory, err error) { done(err) })
		}))
		survivor.ClearDiskFaults()
		s.WaitUntil(RecoveryTimeout, "the source has split", func() bool { return s.countLogLines("split a cell") == 3 })
		request := newPrefixRecovery("r02")
		request.AllowEmpty = true
		s.RecoverGroups(request, s.Nodes[0])
		startMajority()
		s.requireValues(writes)
	})
}

// loseSplitsAndSplitAgain loses the splits of s.cell at lostKeys in a recovery. The only voter of the new epoch then
// splits at newKey and stops, and the earlier majority returns.
func (s *scenario) loseSplitsAndSplitAgain(newKey string, lostKeys ...string) (writes []*checker.Operation, startSource func()) {
	s.StopLoad()
	nodes, writes := s.ListRegionNodes(2), s.putAroundSplitKey()
	startSource = cutPower(nodes[:1])
	s.Scheduler.RunFor(failoverTimeout)
	s.partitionNodes(nodes...)
	s.Scheduler.RunFor(time.Second)
	for index, key := range lostKeys {
		s.NewClient("splitter", nodes[1:]...).SplitCell([]byte(formatKey(s.cell, key)), func(error) {})
		s.WaitUntil(failoverTimeout, "the voters have split", func() bool { return s.countLogLines("split a cell") >= 2*(index+1) })
		s.Scheduler.RunFor(2 * time.Second)
	}
	startMajority := cutPower(nodes[1:])
	s.Network.Heal()
	startSource()
	s.Scheduler.RunFor(failoverTimeout)
	s.RecoverGroups(newPrefixRecovery("r02"), s.Nodes[0])
	s.splitAt(formatKey(s.cell, newKey), s.Nodes[0])
	s.Scheduler.RunFor(2 * time.Second)
	startSource = cutPower(nodes[:1])
	startMajority()
	s.Scheduler.RunFor(failoverTimeout)
	return writes, startSource
}

func TestAllowEmptyKeepsHalvesOfLostSplitBelowNewSplit(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		writes, startSource := s.loseSplitsAndSplitAgain("t", "m")
		request := newPrefixRecovery("r02")
		request.ReplaceSource, request.AllowEmpty = true, true
		s.RecoverGroups(request, s.Nodes[0])
		startSource()
		s.requireValues(writes)
	})
}

func TestOneNodeRecoversBothCellsAroundLostSplit(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		writes, _ := s.loseSplitsAndSplitAgain("t", "m")
		cutPower(s.ListRegionNodes(2)[2:])
		request := newPrefixRecovery("r02")
		request.ReplaceSource = true
		s.RecoverGroups(request, s.Nodes[0])
		s.Scheduler.RunFor(failoverTimeout)
		for _, write := range writes {
			s.requireValue(write, s.Nodes[0])
		}
	})
}

func TestRecoveryUsesLostChildThatOverlapsTwoCells(t *testing.T) {
	runScenario(t, recoveryOptions, func(s *scenario) {
		writes := []*checker.Operation{
			s.waitForPut(failoverTimeout, formatKey(s.cell, "n"), s.Nodes...),
			s.waitForPut(failoverTimeout, formatKey(s.cell, "q"), s.Nodes...),
		}
		outerWrites, startSource := s.loseSplitsAndSplitAgain("p", "m", "t")
		writes = append(writes, outerWrites...)
		request := newPrefixRecovery("r02")
		request.ReplaceSource = true
		s.RecoverGroups(request, s.Nodes[0])
		startSource()
		s.requireValues(writes)
	})
}
