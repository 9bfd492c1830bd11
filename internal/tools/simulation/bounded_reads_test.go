package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/checker"
)

// maxRegionalDuration is below one round trip between any two regions.
const maxRegionalDuration = 10 * time.Millisecond

// boundedOptions gives each node separate client and consensus loops.
var boundedOptions = scenarioOptions{Config: Config{RegionCount: 3, Retention: time.Minute, CoreCounts: []int{4}}}

func (s *scenario) requireLocalRow(gateway *Node, operation *cutlinev1.Operation, expected *checker.Operation) {
	read := s.awaitBoundedRead(gateway, operation)
	duration := time.Duration(read.Return - read.Call)
	s.require(len(read.Rows) == 1 && read.Rows[0].Value == expected.Value && duration < maxRegionalDuration,
		"{%v} through %s returned %v after %v, and ended as %s: %s",
		operation, gateway.Identity.Name, read.Rows, duration, read.Outcome, read.Error)
}

func (s *scenario) newStaleMirror() staleReplica {
	s.MirrorPrefix("r02", "r01")
	target := faultTarget{key: formatKey(s.cell, "policy"), leader: s.FindLeader(s.cell.ID), cell: s.cell.ID}
	return staleReplica{injector: newInjector(s.Cluster), target: target, reader: s.findMirror(s.cell.ID)}
}

func TestBoundedReadsAreLocalUntilTheirBoundInPartition(t *testing.T) {
	runScenario(t, boundedOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		key, readers := formatKey(s.cell, "policy"), s.ListRegionNodes(1)
		write := s.waitForPut(failoverTimeout, key, s.ListRegionNodes(2)...)
		// The cell is idle, and no read has asked for a probe.
		s.Scheduler.RunFor(5 * time.Second)
		list := newBoundedGet(key, 2*time.Second, 0)
		list.Type = cutlinev1.OperationType_OPERATION_TYPE_LIST
		list.End = []byte(key + "~")
		for _, gateway := range readers {
			s.requireLocalRow(gateway, newBoundedGet(key, 2*time.Second, 0), write)
			s.requireLocalRow(gateway, list, write)
		}

		s.partitionNodes(readers...)
		missed := s.waitForPut(failoverTimeout, key, s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(2 * time.Second)
		for _, gateway := range readers {
			s.requireLocalRow(gateway, newBoundedGet(key, time.Minute, 0), write)
			s.requireLocalRow(gateway, newBoundedGet(key, 0, write.Revision), write)
			for _, refused := range []*cutlinev1.Operation{
				newBoundedGet(key, 2*time.Second, 0), newBoundedGet(key, time.Minute, missed.Revision), list,
			} {
				read := s.awaitBoundedRead(gateway, refused)
				s.require(read.Outcome == checker.OutcomeRefused, "{%v} ended as %s in a partition", refused, read.Outcome)
			}
		}
	})
}

func TestBoundedReadsOnSuspendedMirror(t *testing.T) {
	runScenario(t, boundedOptions, func(s *scenario) {
		// Without other writes, the mirror has the revision of the probe that is in flight.
		s.StopLoad()
		stale := s.newStaleMirror()
		for range 3 {
			stale.readAfterSuspend()
			s.waitForHealth()
		}
	})
}

func TestBoundedReadsOnStalledMirror(t *testing.T) {
	runScenario(t, boundedOptions, func(s *scenario) {
		mirror := s.newStaleMirror()
		mirror.readDuringStall()
		// No write of the load can raise the voters to this revision before the read arrives there.
		minRevision := s.GetTrueTime() + (400 * time.Millisecond).Microseconds()
		s.awaitBoundedRead(mirror.reader, newBoundedGet(mirror.target.key, 0, minRevision))
	})
}

func TestBoundedReadsAfterWallClockStepsBack(t *testing.T) {
	runScenario(t, boundedOptions, func(s *scenario) {
		stale := s.newStaleMirror()
		stale.renewProof()
		s.partitionNodes(stale.reader)
		stale.reader.Machine.StepClock(-time.Hour)
		stale.writePastBound()
		stale.sendReads()
	})
}

// The revision of the cell is ahead of its clock, so the mirror that has missed the split is only two revisions behind
// the parent, which its probes still reach.
func TestBoundedReadsOnMirrorThatMissedSplit(t *testing.T) {
	runScenario(t, boundedOptions, func(s *scenario) {
		const bound, revisionLead = 300 * time.Millisecond, 950 * time.Millisecond
		stale := s.newStaleMirror()
		key, leader := stale.target.key, stale.target.leader
		s.StopLoad()
		// An idle cell advances at each full second.
		s.Scheduler.RunFor(time.Second + 10*time.Millisecond - time.Duration(s.GetTrueTime())*time.Microsecond%time.Second)
		writer := s.NewClient("writer", leader)
		writer.highestRevision = s.GetTrueTime() + revisionLead.Microseconds()
		s.requireAcknowledged(Await(s.Cluster, func(done func(*checker.Operation)) { writer.Put(key, done) }))
		s.stepUntil(time.Second, "the mirror has the put", func() bool {
			return stale.reader.GetRunning().Replicas.GetPosition(s.cell.ID) >= writer.highestRevision
		})
		stale.reader.GetProcess().SetExecutorStalled("raft", true)
		// The mirror must not learn the split from the root.
		s.blockLinks(s.ListRegionNodes(0), excludeNodes(s.Nodes, s.ListRegionNodes(0)...))
		s.splitAt(key, leader)
		s.requireAcknowledged(s.putKey(key, leader))
		reader := s.NewClient("bounded", stale.reader)
		for range 30 {
			reader.ReadWithinBounds(newBoundedGet(key, bound, 0), func(*checker.SnapshotRead) {})
			s.Scheduler.RunFor(bound / 10)
		}
		stale.reader.GetProcess().SetExecutorStalled("raft", false)
	})
}

// The source of a recovery raises its revision before it repeats a split that it has missed. Its consensus loop is
// preempted between those two entries. The child has moved to another region, so its writes are not lost.
func TestBoundedReadsBeforeRecoveryRepeatsSplit(t *testing.T) {
	options := boundedOptions
	options.HasRecoveries = true
	runScenario(t, options, func(s *scenario) {
		stale := s.newStaleMirror()
		childKey, source := stale.target.key, stale.reader
		survivors, lostNodes := s.ListRegionNodes(0), s.ListRegionNodes(2)
		s.StopLoad()
		parentWrite := s.waitForPut(failoverTimeout, formatKey(s.cell, "parent"), lostNodes...)
		stale.renewProof()
		s.blockLinks(lostNodes, []*Node{source})
		s.splitAt(childKey, lostNodes...)
		operator := s.NewClient("operator", survivors...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion(childKey, "r00", done) }))
		s.WaitUntil(RecoveryTimeout, "the child has moved", func() bool {
			voters := s.findNodes(s.GetMembership(s.FindCell([]byte(childKey)).ID).ListVoters())
			return len(excludeNodes(voters, survivors...)) == 0
		})
		write := s.waitForPut(failoverTimeout, childKey, survivors...)
		s.Scheduler.RunFor(time.Second)
		cutPower(lostNodes)

		reader := s.NewClient("bounded", source)
		preemptionCount := 0
		s.ObserveSplits(func(applier *Node, split directory.Split) {
			if applier != source || split.Parent != s.cell.ID {
				return
			}
			preemptionCount++
			source.GetProcess().SetExecutorStalled("raft", true)
			// This minimum covers write, and is above the lost interval.
			minRevision := source.GetRunning().Replicas.GetPosition(s.cell.ID)
			s.require(minRevision > write.Revision, "the source is at revision %d", minRevision)
			for _, maxStaleness := range []time.Duration{0, time.Hour} {
				list := newBoundedGet(string(parentWrite.Key), maxStaleness, minRevision)
				list.Type = cutlinev1.OperationType_OPERATION_TYPE_LIST
				list.End = []byte(childKey + "~")
				reader.ReadWithinBounds(list, func(*checker.SnapshotRead) {})
			}
			s.Scheduler.RunFor(maxRegionalDuration)
			source.GetProcess().SetExecutorStalled("raft", false)
		})
		s.RecoverGroups(newPrefixRecovery("r02"), source)
		s.require(preemptionCount > 0, "node %s has repeated no split of cell %d", source.Identity.Name, s.cell.ID)
		s.requireValue(write, survivors...)

		// After the split, the recovered replica answers without its new voters.
		laterWrite := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "a"), source)
		s.partitionNodes(source)
		s.requireLocalRow(source, newBoundedGet(string(parentWrite.Key), 0, laterWrite.Revision), parentWrite)
	})
}

func TestBoundedReadsOnMirrorThatMissedMerge(t *testing.T) {
	runScenario(t, boundedOptions, func(s *scenario) {
		stale := s.newStaleMirror()
		s.splitAt(stale.target.key, stale.target.leader)
		s.waitForHealth()
		stale.renewProof()
		process := stale.reader.GetProcess()
		isStalled := false
		s.ObserveMerges(func(_ *Node, _ cell.MergeEntry, isCommitted bool) {
			if isCommitted && !isStalled {
				isStalled = true
				process.SetExecutorStalled("raft", true)
			}
		})
		s.mergeAt(stale.target.key, stale.target.leader)
		s.require(isStalled, "the merge has not stalled the mirror")
		stale.writePastBound()
		stale.sendReads()
		process.SetExecutorStalled("raft", false)
	})
}

func TestBoundedReadsFollowSplitMergeAndMove(t *testing.T) {
	runScenario(t, boundedOptions, func(s *scenario) {
		s.StartBoundedLoad()
		s.MirrorPrefix("r02", "r01")
		key := formatKey(s.cell, "policy")
		requireLocalReads := func() {
			write := s.waitForPut(failoverTimeout, key, s.Nodes...)
			s.Scheduler.RunFor(3 * time.Second)
			for _, gateway := range s.ListRegionNodes(1) {
				s.requireLocalRow(gateway, newBoundedGet(key, 2*time.Second, write.Revision), write)
			}
		}
		s.splitAt(key, s.ListRegionNodes(2)...)
		requireLocalReads()
		s.mergeAt(key, s.ListRegionNodes(2)...)
		requireLocalReads()
		operator := s.NewClient("operator", s.Nodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion("r02", "r00", done) }))
		s.WaitUntil(RecoveryTimeout, "the cell has moved", func() bool {
			leader := s.FindLeader(s.FindCell([]byte(key)).ID)
			return leader != nil && leader.RegionIndex == 0 && s.IsHealthy()
		})
		requireLocalReads()
	})
}

func TestMinRevisionAdvancesIdleCell(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		key := formatKey(s.cell, "idle")
		for _, gateway := range s.Nodes {
			s.Scheduler.RunFor(300 * time.Millisecond)
			read := s.awaitBoundedRead(gateway, newBoundedGet(key, 0, s.GetTrueTime()))
			duration := time.Duration(read.Return - read.Call)
			s.require(read.Outcome == checker.OutcomeOK && duration < 100*time.Millisecond,
				"a get at the current time ended as %s after %v: %s", read.Outcome, duration, read.Error)
		}
		for _, step := range []struct {
			lead     time.Duration
			expected checker.Outcome
		}{{3 * time.Second, checker.OutcomeRefused}, {time.Hour, checker.OutcomeInvalid}} {
			read := s.awaitBoundedRead(s.Nodes[0], newBoundedGet(key, 0, s.GetTrueTime()+step.lead.Microseconds()))
			s.require(read.Outcome == step.expected, "a minimum %v ahead ended as %s: %s", step.lead, read.Outcome, read.Error)
		}
		write := s.requireAcknowledged(s.putKey(key, s.Nodes...))
		lead := time.Duration(write.Revision-s.GetTrueTime()) * time.Microsecond
		s.require(lead < 5*time.Millisecond, "the reads have moved the cell %v ahead", lead)
	})
}

func TestRestartedMirrorServesMinimumRevisionWithoutVoters(t *testing.T) {
	runSeeds(t, boundedOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		key := formatKey(s.cell, "policy")
		write := s.waitForPut(failoverTimeout, key, s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(3 * time.Second)
		mirror := s.findMirror(s.cell.ID)
		cutPower(s.ListRegionNodes(2))
		restartNodes(mirror)
		s.Scheduler.RunFor(5 * time.Second)
		for _, gateway := range s.ListRegionNodes(1) {
			s.requireLocalRow(gateway, newBoundedGet(key, 0, write.Revision), write)
		}
	})
}
