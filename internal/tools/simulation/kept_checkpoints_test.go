package simulation

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

func (s *scenario) listFencedFiles(holder *Node) []environment.FileEntry {
	return listFiles(holder, fmt.Sprintf("/%s/%d-", multiraft.FencedDirectoryName, s.cell.ID))
}

// planCellRecovery waits for a plan for the prefix r02, and returns the part of s.cell.
func (s *scenario) planCellRecovery(gateways ...*Node) (planned *cutlinev1.GroupRecovery) {
	request := newPrefixRecovery("r02")
	request.AcceptDataLoss = false
	s.WaitUntil(RecoveryTimeout, "the cell has a plan", func() bool {
		response, _ := s.requestRecovery(request, gateways...)
		planned = findRecovery(response, s.cell.ID)
		return planned != nil && planned.State != cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED
	})
	return planned
}

// startOnOutdatedCopies restarts the region of s.cell on copies of images, and waits until its nodes have joined as new ones.
func (s *scenario) startOnOutdatedCopies(images diskImages) {
	nodes := s.ListRegionNodes(2)
	var formerIDs []uint32
	for _, restored := range nodes {
		formerIDs = append(formerIDs, uint32(restored.GetID()))
	}
	stopNodes(nodes...)
	startOnWrongDirectories((*environment.Disk).RestoreFiles, images, nodes...)
	s.WaitUntil(RecoveryTimeout, "the nodes have joined as new ones", func() bool {
		return !slices.ContainsFunc(nodes, func(restored *Node) bool {
			return restored.GetRunning() == nil || slices.Contains(formerIDs, uint32(restored.GetID()))
		})
	})
}

func TestRecoveryContinuesFromAbandonedReplicas(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		nodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(0)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "copied"), nodes...)
		s.Scheduler.RunFor(2 * time.Second)
		images := stopNodes(nodes...)
		restartNodes(nodes...)
		lost := s.waitForPut(2*failoverTimeout, formatKey(s.cell, "lost"), nodes...)
		s.Scheduler.RunFor(witnessDelay)
		s.startOnOutdatedCopies(images)

		planned := s.planCellRecovery(survivors...)
		s.require(planned.Source != "" && len(planned.Checkpoints) == 3, "the plan is {%v}; expected a checkpoint as its source", planned)
		recovered := findRecovery(s.RecoverGroups(newPrefixRecovery("r02"), survivors...), s.cell.ID)
		s.require(write.Revision <= recovered.LostAfter && recovered.LostAfter < lost.Revision,
			"the result is {%v}; expected an interval that starts between %d and %d", recovered, write.Revision, lost.Revision)
		s.waitForHealth()
		s.requireValue(write, survivors...)
		s.Scheduler.RunFor(5 * time.Second)
		for _, holder := range nodes {
			isKept := slices.ContainsFunc(listFiles(holder, multiraft.FencedDirectoryName), func(file environment.FileEntry) bool {
				return strings.Contains(file.Path, fmt.Sprintf("/%d-", s.cell.ID))
			})
			s.require(isKept, "%s has deleted its replica of the earlier epoch", holder.Identity.Name)
		}
		s.Finish(0)
	})
}

// A checkpoint need not follow the commit of a merge, so the right half is only in the staged merge and in the WAL.
func TestAbandonedReplicaHasKeysOfMergeInItsLog(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		nodes, survivors, boundary := s.ListRegionNodes(2), s.ListRegionNodes(0), formatKey(s.cell, "m")
		s.splitAt(boundary, nodes...)
		writes := []*checker.Operation{s.waitForPut(failoverTimeout, formatKey(s.cell, "x"), nodes...)}
		s.mergeAt(boundary, nodes...)
		for _, name := range []string{"a", "z"} {
			writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, name), nodes...))
		}
		s.Scheduler.RunFor(2 * time.Second)
		images := stopNodes(nodes...)
		restartNodes(nodes...)
		s.waitForPut(2*failoverTimeout, formatKey(s.cell, "lost"), nodes...)
		s.Scheduler.RunFor(witnessDelay)
		s.startOnOutdatedCopies(images)

		planned := s.planCellRecovery(survivors...)
		s.require(planned.Source != "", "the plan is {%v}; expected a source", planned)
		nodeName, storePath, _ := strings.Cut(planned.Checkpoints[0], ":")
		kept, err := node.OpenKeptReplica(s.nodesByName[nodeName].GetProcess().GetFileSystem(), storePath)
		s.requireSuccess(err)
		inspected, err := replica.OpenKeptHistory(kept)
		s.requireSuccess(err)
		values := make(map[checker.ByteString]checker.ByteString)
		s.requireSuccess(inspected.VisitRows(func(row *record.Record) { values[checker.ByteString(row.Key)] = checker.ByteString(row.Value) }))
		inspected.Close()

		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		s.waitForHealth()
		for _, write := range writes {
			s.require(values[write.Key] == write.Value, "the inspected replica has %q for %q; expected %q", values[write.Key], write.Key, write.Value)
			s.requireValue(write, survivors...)
			s.requireRowAt(survivors[0], Target{AsOf: write.Revision}, write)
		}
		s.Finish(0)
	})
}

// The last survivor has a corrupt WAL, so it joins as a new node.
func TestRecoveryContinuesFromReplicaWithCorruptWAL(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.StopLoad()
		nodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(0)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), nodes...)
		damaged, formerID := nodes[0], nodes[0].GetID()
		s.Scheduler.RunFor(2 * time.Second)
		damaged.GetRunning().Host.ReleaseLog([]directory.GroupID{s.cell.ID})
		s.Scheduler.RunFor(2 * time.Second)
		stopNodes(nodes...)
		damaged.MayLoseData = true
		s.damageFiles(damaged, `/wal/manifest$`, flipBits)
		damaged.Start()
		replaceDisks(nodes[1:]...)
		s.WaitUntil(RecoveryTimeout, "the node has joined as a new one", func() bool {
			return damaged.GetRunning() != nil && damaged.GetID() != formerID
		})
		s.RecoverGroups(newPrefixRecovery(string(s.cell.Range.Start)), survivors...)
		s.requireValue(write, survivors...)
		s.WaitUntil(RecoveryTimeout, "the replica of the earlier epoch is kept", func() bool { return len(s.listFencedFiles(damaged)) > 0 })
	})
}

// recoverBesideOutdatedVoter runs missChanges while one voter of s.cell is down. It then loses another, abandons the disk of
// the third, and requires that the recovery keeps the writes that missChanges has returned.
func (s *scenario) recoverBesideOutdatedVoter(missChanges func(running []*Node) []*checker.Operation) {
	s.StopLoad()
	nodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(0)
	damaged, formerID := nodes[0], nodes[0].GetID()
	startOutdated := cutPower(nodes[2:])
	writes := missChanges(nodes[:2])
	s.Scheduler.RunFor(2 * time.Second)
	var groups []directory.GroupID
	for _, cell := range s.GetDirectory().Cells {
		if cell.Range.Overlaps(s.cell.Range) {
			groups = append(groups, cell.ID)
		}
	}
	damaged.GetRunning().Host.ReleaseLog(groups)
	s.Scheduler.RunFor(2 * time.Second)
	stopNodes(nodes[:2]...)
	damaged.MayLoseData = true
	s.damageFiles(damaged, `/wal/manifest$`, flipBits)
	damaged.Start()
	startOutdated()
	s.WaitUntil(RecoveryTimeout, "the node has joined as a new one", func() bool {
		return damaged.GetRunning() != nil && damaged.GetID() != formerID
	})
	s.RecoverGroups(newPrefixRecovery(string(s.cell.Range.Start)), survivors...)
	for _, write := range writes {
		s.requireValue(write, survivors...)
	}
}

func TestRecoveryPrefersAbandonedReplicaToOutdatedVoter(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.recoverBesideOutdatedVoter(func(running []*Node) []*checker.Operation {
			return []*checker.Operation{s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), running...)}
		})
	})
}

func TestRecoveryPrefersAbandonedReplicasToVoterThatMissedSplit(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.recoverBesideOutdatedVoter(func(running []*Node) []*checker.Operation {
			s.waitForPut(failoverTimeout, formatKey(s.cell, "early"), running...)
			s.splitAt(formatKey(s.cell, "m"), running[0])
			return []*checker.Operation{
				s.waitForPut(failoverTimeout, formatKey(s.cell, "a"), running...),
				s.waitForPut(failoverTimeout, formatKey(s.cell, "z"), running...),
			}
		})
	})
}

// The outdated voter has missed a split, and the abandoned disk has only one of its halves.
func TestRecoveryCombinesAbandonedHalfWithVoterThatMissedSplit(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"a", "z"}, {"z", "a"}} {
		keptName, missingName := names[0], names[1]
		t.Run("kept "+keptName, func(t *testing.T) {
			runSeeds(t, recoveryOptions, func(s *scenario) {
				s.StopLoad()
				nodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(0)
				early := s.waitForPut(failoverTimeout, formatKey(s.cell, missingName), nodes...)
				s.Scheduler.RunFor(time.Second)
				startOutdated := cutPower(nodes[2:])
				s.splitAt(formatKey(s.cell, "m"), nodes[0])
				late := s.waitForPut(failoverTimeout, formatKey(s.cell, keptName), nodes[:2]...)
				missingID := s.FindCell([]byte(early.Key)).ID
				nodes[0].GetRunning().Host.ReleaseLog([]directory.GroupID{missingID, s.FindCell([]byte(late.Key)).ID})
				s.Scheduler.RunFor(2 * time.Second)
				stopNodes(nodes[:2]...)
				s.requireSuccess(nodes[0].Machine.GetDisk().Mount().RemoveAll(path.Dir(listFiles(nodes[0], formatGroupPath(missingID))[0].Path)))
				startOutdated()
				s.abandonIntactDisks(nodes[0])
				s.RecoverGroups(newPrefixRecovery(string(s.cell.Range.Start)), survivors...)
				s.requireValue(early, survivors...)
				s.requireValue(late, survivors...)
			})
		})
	}
}

// The left cell has committed the merge, and has acknowledged puts in both halves. Neither the root nor the mirrors know that.
func TestRecoveryPrefersAbandonedReplicaDuringMerge(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		nodes, survivors, boundary := s.ListRegionNodes(2), s.ListRegionNodes(0), formatKey(s.cell, "m")
		s.splitAt(boundary, nodes...)
		s.waitForHealth()
		isCommitted := false
		s.ObserveMerges(func(_ *Node, entry cell.MergeEntry, _ bool) {
			if entry.Step == cell.CommitStep && !isCommitted {
				isCommitted = true
				s.partitionNodes(nodes...)
			}
		})
		s.NewClient("operator", nodes...).MergeCell([]byte(boundary), func(error) {})
		s.WaitUntil(RecoveryTimeout, "the merge has committed", func() bool { return isCommitted })
		var writes []*checker.Operation
		for _, name := range []string{"a", "z"} {
			writes = append(writes, s.waitForPut(2*failoverTimeout, formatKey(s.cell, name), nodes...))
		}
		s.Scheduler.RunFor(time.Second)
		stopNodes(nodes...)
		s.Network.Heal()
		s.abandonIntactDisks(nodes[0])
		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		for _, write := range writes {
			s.requireValue(write, survivors...)
		}
	})
}

// loseCellAfterFence recovers s.cell from its mirror in r01, lets its former voters return, and then stops r01.
func (s *scenario) loseCellAfterFence() {
	formerVoters := s.ListRegionNodes(2)
	startFormerVoters := cutPower(formerVoters)
	s.RecoverGroups(newPrefixRecovery("r02"), s.ListRegionNodes(0)...)
	operator := s.NewClient("operator", s.ListRegionNodes(0)...)
	s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetRegion("r02", "r01", done) }))
	s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetMirrors("r02", nil, done) }))
	startFormerVoters()
	s.waitForHealth()
	s.WaitUntil(RecoveryTimeout, "the former voters are fenced", func() bool {
		return !slices.ContainsFunc(formerVoters, func(holder *Node) bool { return len(s.listFencedFiles(holder)) == 0 })
	})
	cutPower(s.ListRegionNodes(1))
}

func TestRecoveryContinuesFromFencedReplica(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		survivors := s.ListRegionNodes(0)
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), survivors...)
		s.Scheduler.RunFor(2 * time.Second)
		s.loseCellAfterFence()

		planned := s.planCellRecovery(survivors...)
		isFenced := len(planned.Checkpoints) == 3 && strings.Contains(planned.Checkpoints[0], multiraft.FencedDirectoryName)
		s.require(planned.Source != "" && isFenced, "the plan is {%v}; expected a fenced checkpoint as its source", planned)
		request := newPrefixRecovery("r02")
		_, err := s.requestRecovery(request, survivors...)
		s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"a recovery without replace_source has returned %v; expected CONDITION_FAILED", err)
		request.ReplaceSource = true
		recovered := findRecovery(s.RecoverGroups(request, survivors...), s.cell.ID)
		s.require(recovered.LostAfter == directory.MinSharedRevision, "the result is {%v}; expected that the interval includes all history", recovered)
		s.Scheduler.RunFor(time.Second)
		emptiedThrough := s.GetDirectory().FindCellByID(s.cell.ID).GetEmptiedThrough()
		s.require(emptiedThrough == 0, "the cell counts as emptied through %d, which would close its namespaces", emptiedThrough)
		s.requireValue(write, survivors...)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "later"), survivors...)
	})
}

// Each node has the state of a crash between the moves of the checkpoints and their tombstones, so no peer can fence the child again.
func TestChildOfLostSplitIsDeletedAfterInterruptedFence(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		s.StopLoad()
		mirror, lostNodes, key := s.findMirror(s.cell.ID), s.ListRegionNodes(2), formatKey(s.cell, "child")
		s.partitionNodes(lostNodes...)
		s.splitAt(key, lostNodes...)
		child := s.FindCell([]byte(key)).ID
		s.waitForPut(failoverTimeout, key, lostNodes...)
		s.Scheduler.RunFor(failoverTimeout)
		cutPower(lostNodes)
		s.Network.Heal()
		s.RecoverGroups(newPrefixRecovery("r02"), mirror)
		for _, returning := range lostNodes {
			for _, id := range []directory.GroupID{s.cell.ID, child} {
				storePath := path.Dir(listFiles(returning, formatGroupPath(id))[0].Path)
				_, err := multiraft.MoveToFencedDirectory(returning.Machine.GetDisk().Mount(), storePath)
				s.requireSuccess(err)
			}
		}
		restartNodes(lostNodes...)
		s.waitForHealth()
	})
}
