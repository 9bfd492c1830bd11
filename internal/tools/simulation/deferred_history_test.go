package simulation

import (
	"fmt"
	"path"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const (
	// These scenarios have 320 KiB of live rows, and write 6.25 MiB of history.
	deferredPutCount     = 200
	deferredHistoryBytes = deferredPutCount * historyValueBytes
	// At this rate, the copy of that history and its bases takes over a minute.
	backfillBytesPerSecond = 128 << 10
	backfillTimeout        = 5 * time.Minute
)

// deferredScenario has a cell with a long history, and a spare node in the zone of each voter.
type deferredScenario struct {
	*scenario
	leader    *Node
	followers []*Node
	// old lies in the middle of the history.
	old Target
}

func runDeferredScenario(t *testing.T, run func(s *deferredScenario)) {
	options := newSingleCopyOptions()
	options.NodesPerRegion, options.HasRecoveries = 6, true
	options.Tuning.MoveBytesPerSecond = backfillBytesPerSecond
	runSeeds(t, options, func(base *scenario) {
		s := &deferredScenario{scenario: base}
		s.StopLoad()
		s.leader, s.followers = s.getRoles(s.cell.ID)
		s.old = s.writeNumberedValues(deferredPutCount, s.leader)
		run(s)
	})
}

// replaceVoter moves the replica of source to the spare node of its zone, and waits until the change has ended.
func (s *deferredScenario) replaceVoter(source *Node, timeout time.Duration) (target *Node) {
	target = s.findSubstitute(source)
	s.WaitUntil(timeout, "the replica on "+source.Identity.Name+" is replaced", func() bool {
		membership := s.GetMembership(s.cell.ID)
		if !membership.IsChanging() && membership.HasNode(source.GetID()) {
			s.RequestMove(s.cell.ID, source, target)
		}
		return !membership.HasNode(source.GetID()) && target.GetGroup(s.cell.ID).IsServingVoter()
	})
	return target
}

// addIncompleteVoter replaces source, and requires that its successor votes without the older history.
func (s *deferredScenario) addIncompleteVoter(source *Node) *Node {
	target := s.replaceVoter(source, RecoveryTimeout)
	s.require(target.lacksHistory(s.cell.ID), "%s votes only with the whole history", target.Identity.Name)
	return target
}

func (s *deferredScenario) waitForHistory(holders ...*Node) {
	s.WaitUntil(backfillTimeout, "the older history is copied", func() bool {
		return !slices.ContainsFunc(holders, func(holder *Node) bool {
			return holder.lacksAnyHistory() || holder.GetGroup(s.cell.ID) == nil || !holder.GetGroup(s.cell.ID).IsServing()
		})
	})
}

// scanOld scans at s.old on any replica.
func (s *deferredScenario) scanOld(gateway *Node) *checker.SnapshotRead {
	return Await(s.Cluster, func(done func(*checker.SnapshotRead)) {
		s.NewClient("scenario", gateway).Scan(ScanOptions{Target: s.old, Keys: getScenarioRange(s.cell)}, done)
	})
}

func (s *deferredScenario) requireOldRows(read *checker.SnapshotRead) {
	s.require(read.Outcome == checker.OutcomeOK && len(read.Rows) == 10, "the scan has %d rows, and ended as %s: %s",
		len(read.Rows), read.Outcome, read.Error)
}

// countVersions returns the length of the history of the first key, as gateway reads it.
func (s *deferredScenario) countVersions(gateway *Node) (versionCount int) {
	key := keyspace.NewKeyRange([]byte(s.formatNumberedKey(0)))
	feed := &checker.Feed{Kind: checker.FeedHistory, Start: checker.ByteString(key.Start), End: checker.ByteString(key.End)}
	Await(s.Cluster, func(done func(bool)) { s.NewClient("scenario", gateway).StartFeed(feed, func() { done(true) }) })
	for _, batch := range feed.Batches {
		versionCount += len(batch.Changes)
	}
	return versionCount
}

func TestNewReplicaVotesBeforeItHasOlderHistory(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		s.followers[0].Destroy()
		startBytes := s.getReceivedBytes(s.findSubstitute(s.followers[0]))
		target := s.addIncompleteVoter(s.followers[0])
		receivedBytes := s.getReceivedBytes(target) - startBytes
		s.require(receivedBytes < deferredHistoryBytes/4, "the target votes after %d bytes", receivedBytes)

		s.requireOldRows(s.scanOld(target))
		versionCount := s.countVersions(target)
		s.require(versionCount == deferredPutCount/10, "the history of a key has %d versions", versionCount)
		named := s.scanReplica(s.old, getScenarioRange(s.cell), target)
		s.require(named.Outcome == checker.OutcomeRefused, "the scan of the new replica ended as %s: %s", named.Outcome, named.Error)
		s.waitForWarnings(s.leader, fmt.Sprintf("node %s has not yet copied the older history of cell %d", target.Identity.Name, s.cell.ID))
		s.require(target.GetRunning().GetHealth().IncompleteHistoryCount == 1, "the node counts no incomplete replica")

		s.waitForHistory(target)
		s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), target))
		s.WaitUntil(failoverTimeout, "the directory of the copy is removed", func() bool { return len(listFiles(target, "-from-")) == 0 })
	})
}

func TestStopIsUnsafeWhileHistoryHasTwoCopies(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		target := s.addIncompleteVoter(s.followers[0])
		s.WaitUntil(failoverTimeout, "the incomplete replica may stop", func() bool { return s.isSafeToStop(s.leader, target) })
		s.require(!s.isSafeToStop(s.leader, s.followers[1]), "one of two replicas with the history may stop")
		s.waitForHistory(target)
		s.WaitUntil(failoverTimeout, "one of three complete replicas may stop", func() bool { return s.isSafeToStop(s.leader, s.followers[1]) })
	})
}

// The invariant of history_copies.go checks each step.
func TestSuccessiveMovesKeepTwoCopiesOfHistory(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		first := s.addIncompleteVoter(s.followers[0])
		s.replaceVoter(s.followers[1], backfillTimeout)
		s.replaceVoter(s.leader, backfillTimeout)
		s.requireOldRows(s.scanOld(first))
	})
}

func TestCopyOfOlderHistoryResumesAfterRestart(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"receiver", "sources"} {
		t.Run(role, func(t *testing.T) {
			runDeferredScenario(t, func(s *deferredScenario) {
				target := s.addIncompleteVoter(s.followers[0])
				startBytes := s.getReceivedBytes(target)
				totalBytes := max(sumFileBytes(s.leader, formatGroupPath(s.cell.ID)), sumFileBytes(s.followers[1], formatGroupPath(s.cell.ID)))
				s.WaitUntil(backfillTimeout, "two thirds are copied", func() bool { return sumFileBytes(target, "-from-") > 2*totalBytes/3 })
				restartNodes(map[string][]*Node{"receiver": {target}, "sources": {s.leader, s.followers[1]}}[role]...)
				s.waitForHistory(target)
				receivedBytes := s.getReceivedBytes(target) - startBytes
				s.require(receivedBytes < 4*totalBytes/3, "the copy of %d bytes has taken %d", totalBytes, receivedBytes)
				s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), target))
			})
		})
	}
}

func TestChildOfIncompleteReplicaCopiesOlderHistory(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		target := s.addIncompleteVoter(s.followers[0])
		s.splitAt(s.formatNumberedKey(5), s.leader)
		child := s.FindCell([]byte(s.formatNumberedKey(5))).ID
		s.WaitUntil(failoverTimeout, "the child has the gap of its parent", func() bool { return target.lacksHistory(child) })
		s.requireOldRows(s.scanOld(target))
		s.waitForHistory(target)
		s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), target))
	})
}

// Only the leader checks that the key of a restoring write has had no version since a revision.
func TestIncompleteLeaderPassesOnRestoringWrite(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		target := s.addIncompleteVoter(s.leader)
		s.waitForLeader(RecoveryTimeout, s.cell.ID, target)
		restore := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(s.formatNumberedKey(10)), Value: []byte("restored")}
		restore.SetAbsentSince(s.old.AsOf)
		_, err := s.newLeaseStore(target).executeUnrecorded(restore)
		s.requireSuccess(err)
		s.require(target.lacksHistory(s.cell.ID), "the write has waited for the copy of the history")
	})
}

func TestHistoryIsUnavailableUntilItsLastCopyIsGone(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		s.followers[0].Destroy()
		first := s.addIncompleteVoter(s.followers[0])
		s.followers[1].Kill()
		s.followers[1].isLeaving = true
		second := s.addIncompleteVoter(s.followers[1])
		s.leader.Kill()
		s.Scheduler.RunFor(time.Minute)
		s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), first)
		read := s.scanOld(first)
		s.require(read.Outcome == checker.OutcomeRefused && first.lacksHistory(s.cell.ID), "the scan ended as %s: %s", read.Outcome, read.Error)

		third := s.replaceVoter(s.leader, RecoveryTimeout)
		s.waitForHistory(first, second, third)
		for _, holder := range []*Node{first, second, third} {
			read := s.scanReplica(s.old, getScenarioRange(s.cell), holder)
			s.require(read.Outcome == checker.OutcomeExpired, "the scan on %s ended as %s: %s", holder.Identity.Name, read.Outcome, read.Error)
			s.waitForWarnings(first, fmt.Sprintf("node %s lacks history of cell %d from before ", holder.Identity.Name, s.cell.ID))
		}
		s.require(s.countVersions(first) > 0, "the history of a key is unavailable")
	})
}

func TestRecoveredIncompleteReplicaSettles(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		target := s.addIncompleteVoter(s.followers[0])
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), target)
		s.Scheduler.RunFor(time.Second)
		s.leader.Destroy()
		s.followers[1].Destroy()
		s.Scheduler.RunFor(failoverTimeout)
		s.RecoverGroups(newRootRecovery(), target)
		s.RecoverGroups(newPrefixRecovery(""), target)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "other"), target)
		s.requireValue(write, target)
		s.waitForHistory(s.ListReplicaNodes(s.cell.ID)...)
		s.waitForWarnings(target, fmt.Sprintf("node %s lacks history of cell %d from before ", target.Identity.Name, s.cell.ID))
	})
}

// The checker decides, as tests/mutation requires.
func TestRetainedSnapshotsSurviveReplacement(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		target := s.addIncompleteVoter(s.followers[0])
		s.scanReplica(s.old, getScenarioRange(s.cell), target)
		s.waitForHistory(target)
		s.Finish(0)
	})
}

// Each voter is down in turn, and returns before the previous one has copied the history that it has missed.
func TestSuccessiveRestartsKeepHistory(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		voters, targets := append(slices.Clone(s.followers), s.leader), []Target{s.old}
		for index, voter := range voters {
			gateway := voters[(index+1)%len(voters)]
			voter.Kill()
			s.waitForPut(RecoveryTimeout, s.formatNumberedKey(0), gateway)
			targets = append(targets, s.writeNumberedValues(deferredPutCount, gateway))
			voter.Start()
			s.waitForCopy(voter, s.cell.ID)
			s.require(index > 0 || voter.lacksHistory(s.cell.ID), "%s has not deferred the missed history", voter.Identity.Name)
		}
		s.waitForHistory(voters...)
		for _, target := range targets {
			for _, voter := range voters {
				s.requireOldRows(s.scanReplica(target, getScenarioRange(s.cell), voter))
			}
		}
	})
}

// The reads of the only whole history fail with EIO for a while. The peers can supply the current rows, but not that history.
func TestUnreadableReplicaKeepsLastCopyOfHistory(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			runDeferredScenario(t, func(s *deferredScenario) {
				s.followers[0].Destroy()
				first := s.addIncompleteVoter(s.followers[0])
				s.followers[1].Destroy()
				second := s.addIncompleteVoter(s.followers[1])
				s.failHistoryReads(s.leader)
				if isRestarted {
					restartNodes(s.leader)
				}
				s.WaitUntil(backfillTimeout, "the replica has failed to read its files", func() bool {
					s.putRandomValue(s.formatNumberedKey(0), historyValueBytes, first)
					s.Scheduler.RunFor(100 * time.Millisecond)
					return isRestarted || s.countLogLines("checkpoint is unreadable") > 0
				})
				s.Scheduler.RunFor(RecoveryTimeout)
				s.leader.ClearDiskFaults()
				s.waitForHistory(s.leader, first, second)
				s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), first))
			})
		})
	}
}

// The last whole history is on a replica that falls behind, and fails to link its files into the copy that catches up.
func TestFailedLinkKeepsLastCopyOfHistory(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		s.followers[0].Destroy()
		first := s.addIncompleteVoter(s.followers[0])
		s.followers[1].Destroy()
		second := s.addIncompleteVoter(s.followers[1])
		s.failLinksOfLaggingReplica(first, second)
		s.leader.ClearDiskFaults()
		s.Scheduler.RunFor(RecoveryTimeout)
		s.waitForHistory(s.leader, first, second)
		s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), first))
	})
}

// failLinksOfLaggingReplica restarts s.leader once it needs a copy, which cannot link the files of its checkpoint.
func (s *deferredScenario) failLinksOfLaggingReplica(others ...*Node) {
	storePath := path.Dir(listFiles(s.leader, formatGroupPath(s.cell.ID))[0].Path) + "/"
	s.leader.Kill()
	s.writeNumberedValues(deferredPutCount, s.waitForLeader(failoverTimeout, s.cell.ID, others...))
	s.leader.Start()
	s.stepUntil(failoverTimeout, "the copy has started", func() bool {
		return s.leader.GetGroup(s.cell.ID) != nil && s.leader.GetGroup(s.cell.ID).GetCopiedBytes() > 0
	})
	s.leader.InjectDiskFault(environment.Fault{Operations: environment.OperationLookup, PathSubstring: storePath + "0"})
	s.WaitUntil(backfillTimeout, "a link has failed", func() bool { return s.countLogLines("could not be linked") > 0 })
}

func TestLastingLinkFailureKeepsLastCopyOfHistory(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		s.followers[0].Destroy()
		first := s.addIncompleteVoter(s.followers[0])
		s.followers[1].Destroy()
		second := s.addIncompleteVoter(s.followers[1])
		s.failLinksOfLaggingReplica(first, second)
		s.Scheduler.RunFor(30 * time.Second)
		s.leader.ClearDiskFaults()
		s.waitForHistory(s.leader, first, second)
		s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), first))
	})
}

func TestReplicaThatCannotLinkItsFilesCopiesWholeHistory(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		s.failLinksOfLaggingReplica(s.followers...)
		s.WaitUntil(RecoveryTimeout, "the replica has caught up", func() bool { return s.isCaughtUp(s.leader) })
		s.waitForHistory(s.leader)
		s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), s.leader))
	})
}

// missInterval lets follower return with a gap, and returns a snapshot in that gap.
func (s *deferredScenario) missInterval(follower *Node) Target {
	follower.Kill()
	copyCount := s.countInstalledCheckpoints(follower, s.cell.ID)
	missed := s.writeNumberedValues(deferredPutCount, s.leader)
	follower.Start()
	// The gap stays open until replaceLostLeader.
	follower.InjectDiskFault(environment.Fault{Operations: environment.OperationWrite, PathSubstring: "-from-"})
	s.WaitUntil(RecoveryTimeout, "the copy is installed", func() bool { return s.countInstalledCheckpoints(follower, s.cell.ID) > copyCount })
	s.require(follower.lacksHistory(s.cell.ID), "%s has not deferred the missed history", follower.Identity.Name)
	return missed
}

// replaceLostLeader destroys s.leader, the only replica with the whole history, and returns its successor.
func (s *deferredScenario) replaceLostLeader() *Node {
	s.Scheduler.RunFor(time.Second)
	s.leader.Destroy()
	for _, follower := range s.followers {
		follower.ClearDiskFaults()
	}
	s.waitForLeader(failoverTimeout, s.cell.ID, s.followers...)
	return s.replaceVoter(s.leader, RecoveryTimeout)
}

// The followers miss different intervals, so together they have the whole history when the disk of the leader is lost.
func TestReplicasWithDisjointGapsFillEachOther(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		targets := []Target{s.old, s.missInterval(s.followers[0]), s.missInterval(s.followers[1])}
		holders := []*Node{s.followers[0], s.followers[1], s.replaceLostLeader()}
		s.waitForHistory(holders[1])
		s.waitForHistory(holders[0])
		s.waitForHistory(holders[2])
		for _, s.old = range targets {
			for _, holder := range holders {
				s.requireOldRows(s.scanReplica(s.old, getScenarioRange(s.cell), holder))
			}
		}
	})
}

// The gap of the first follower spans both its outages, and so includes the interval that only that follower still has.
func TestReplicaKeepsHistoryBetweenTwoMissedIntervals(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		targets := []Target{s.missInterval(s.followers[0]), s.missInterval(s.followers[1]), s.missInterval(s.followers[0])}
		s.replaceLostLeader()
		s.Scheduler.RunFor(backfillTimeout)
		for _, s.old = range targets {
			s.requireOldRows(s.scanOld(s.followers[0]))
		}
	})
}

func TestMoveKeepsLastCopyOfIntervalBetweenGaps(t *testing.T) {
	runDeferredScenario(t, func(s *deferredScenario) {
		holder := s.followers[0]
		targets := []Target{s.missInterval(holder), s.missInterval(s.followers[1]), s.missInterval(holder)}
		s.replaceLostLeader()
		for range 30 {
			if membership := s.GetMembership(s.cell.ID); !membership.IsChanging() && membership.HasNode(holder.GetID()) {
				s.RequestMove(s.cell.ID, holder, s.findSubstitute(holder))
			}
			s.Scheduler.RunFor(2 * time.Second)
		}
		for _, s.old = range targets {
			s.requireOldRows(s.scanOld(s.followers[1]))
		}
	})
}
