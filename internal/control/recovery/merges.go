package recovery

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Package control/merge has the steps of a merge. A recovery meets one in three states.
//
//   - The root has recorded it. Each replica of the left cell has staged it, and commits it as a source.
//   - It is undecided. If the left cell has a majority, that decides it first. Otherwise its lost voters may have
//     committed it and accepted writes, so both cells start new epochs, with lost intervals that cover those writes.
//   - A recovered root has lost it, and the right cell has a new epoch. The left cell then refuses writes until it has
//     one too.

// applyRecordedMerge gives described the keys that it has as a source, if it has staged a merge that the root has
// recorded.
func (s *survey) applyRecordedMerge(described *replicaReport) {
	merge := described.OpenMerge
	if merge != nil && merge.Left == described.Group && s.cluster.HasCommittedMerge(merge) {
		described.Keys.End = merge.Keys.End
		described.SplitCount = int(merge.LeftGeneration) + 1
	}
}

// hasStagedKeys reports whether r has some of keys only in a staged merge, which a donor cannot pass on.
func (r *replicaReport) hasStagedKeys(keys keyspace.Range) bool {
	return r.OpenMerge != nil && r.OpenMerge.Left == r.Group && r.OpenMerge.Keys.Overlaps(keys)
}

// listUndecidedMerges returns the open merges of the directory, and those of frozen cells that a recovered root has
// lost.
func (s *survey) listUndecidedMerges() []directory.Merge {
	merges := slices.Clone(s.cluster.OpenMerges)
	for index := range s.cluster.Cells {
		cell := &s.cluster.Cells[index]
		merge := s.findOpenMerge(cell.ID)
		if merge == nil || merge.Right != cell.ID || merge.Epoch != cell.Membership.GetEpoch() {
			continue
		}
		isListed := slices.ContainsFunc(merges, func(listed directory.Merge) bool { return listed.ID == merge.ID })
		if !isListed && !s.cluster.HasCancelledMerge(merge) {
			merges = append(merges, *merge)
		}
	}
	return merges
}

// findOpenMerge returns the open merge of the most recent replica of a cell, or nil.
func (s *survey) findOpenMerge(id directory.GroupID) *directory.Merge {
	if newest := s.findNewestReplica(id); newest != nil {
		return newest.OpenMerge
	}
	return nil
}

// findNewestReplica returns the replica of a cell with the highest epoch and position, or nil.
func (s *survey) findNewestReplica(id directory.GroupID) *replicaReport {
	if len(s.replicas[id]) == 0 {
		return nil
	}
	return slices.MaxFunc(s.replicas[id], func(left, right *replicaReport) int {
		epochOrder := cmp.Compare(left.Membership.GetEpoch(), right.Membership.GetEpoch())
		return cmp.Or(epochOrder, cmp.Compare(left.Position, right.Position))
	})
}

// findReplicaWithLostMerge returns the most recent replica of the cell with id if the root can never record one of its
// merges, or else nil.
func (s *survey) findReplicaWithLostMerge(id directory.GroupID) *replicaReport {
	newest := s.findNewestReplica(id)
	if id == directory.RootGroupID || newest == nil || !newest.hasKnownKeys() ||
		!s.cluster.HasLostMerge(id, newest.Membership.GetEpoch(), newest.Keys, newest.SplitCount, newest.UnrecordedSplits) {
		return nil
	}
	return newest
}

// hasLostMerge reports whether the cell with id has absorbed cells that have all been recovered without it. Its source
// drops their keys, like those of a split that it has missed.
func (s *survey) hasLostMerge(id directory.GroupID) bool {
	absorber := s.findReplicaWithLostMerge(id)
	return absorber != nil && !s.hasUnrecoveredKeys(absorber)
}

// hasUnrecoveredKeys reports whether another cell may still need keys that absorber has.
func (s *survey) hasUnrecoveredKeys(absorber *replicaReport) bool {
	return slices.ContainsFunc(s.cluster.ListCellsInside(absorber.Keys), func(cell directory.Cell) bool {
		return cell.Membership.GetEpoch() <= absorber.Membership.GetEpoch() ||
			cell.GetDonorID() == absorber.Group && !s.hasStartedEpoch(cell.ID, cell.Membership)
	})
}

// isAbsorbedAfterLostMerge reports whether a cell with a lost merge has absorbed cell too. That cell is its donor, because
// it may have later writes than a frozen replica. The next command recovers the donor.
func (s *survey) isAbsorbedAfterLostMerge(cell *directory.Cell) bool {
	isActive := func(own *replicaReport) bool { return own.Data == multiraft.DataLoaded && own.OpenMerge == nil }
	if s.cluster.RecoveryVersion == 0 || slices.ContainsFunc(s.replicas[cell.ID], isActive) {
		return false
	}
	isMergeOfCell := func(split directory.Split) bool { return split.Merge != nil && split.Child == cell.ID }
	for id := range s.replicas {
		absorber := s.findReplicaWithLostMerge(id)
		if absorber != nil && absorber.Keys.Includes(cell.Range) && absorber.Membership.GetEpoch() >= cell.Membership.GetEpoch() &&
			slices.ContainsFunc(directory.FlattenSplits(absorber.UnrecordedSplits), isMergeOfCell) {
			return true
		}
	}
	return false
}

// addAbsorbedKeys extends keys by those of the cells whose recovery must precede that of a cell in keys.
func (s *survey) addAbsorbedKeys(keys keyspace.Range) keyspace.Range {
	extended := keys
	for id := range s.replicas {
		if absorber := s.findReplicaWithLostMerge(id); absorber != nil && absorber.Keys.Overlaps(keys) && s.hasUnrecoveredKeys(absorber) {
			extended = extended.Extend(absorber.Keys)
		}
	}
	return extended
}

// isBlockedByMerge reports whether the cell with id needs a recovery even if it has a leader.
func (s *survey) isBlockedByMerge(id directory.GroupID) bool {
	return s.isFrozenForGood(id) || s.hasLostMerge(id)
}

// getLeftCell returns the predecessor of the right cell of merge. That is merge.Left, unless the root has lost its
// split.
func (s *survey) getLeftCell(merge *directory.Merge) *directory.Cell {
	return &s.cluster.Cells[s.cluster.FindCellIndex(merge.Keys.Start)-1]
}

// isFrozenForGood reports whether the cell with id waits for the decision of a left cell that can make none.
func (s *survey) isFrozenForGood(id directory.GroupID) bool {
	return slices.ContainsFunc(s.undecidedMerges, func(merge directory.Merge) bool {
		if open := s.findOpenMerge(merge.Right); merge.Right != id || open == nil || open.ID != merge.ID {
			return false
		}
		left := s.getLeftCell(&merge)
		return left.Membership.GetEpoch() > merge.Epoch || s.isLost(left)
	})
}

// planMergingCells extends isPlanned, which has each lost cell, to both cells of each undecided merge. It reports
// whether it has added a cell, and fails while a cell with a majority has yet to settle its merge.
func (s *survey) planMergingCells(isPlanned map[directory.GroupID]bool) (hasAdded bool, _ error) {
	for _, merge := range s.undecidedMerges {
		left := s.getLeftCell(&merge)
		isLeftPlanned, isLeftLost := isPlanned[left.ID]
		isRightPlanned, isRightLost := isPlanned[merge.Right]
		switch {
		case isLeftPlanned == isRightPlanned || left.Membership.GetEpoch() > merge.Epoch:
		case isLeftLost && isRightLost:
			isPlanned[left.ID] = true
			isPlanned[merge.Right] = true
			hasAdded = true
		case s.cluster.FindOpenMerge(merge.Right) != nil || s.mayHaveAbsorbed(left, &merge):
			return false, newUnavailableError("cells %d and %d are still settling their merge", merge.Left, merge.Right)
		}
	}
	return hasAdded, nil
}

// mayHaveAbsorbed reports whether a replica of left has staged or committed merge.
func (s *survey) mayHaveAbsorbed(left *directory.Cell, merge *directory.Merge) bool {
	return slices.ContainsFunc(s.replicas[left.ID], func(survivor *replicaReport) bool {
		return survivor.hasStagedKeys(merge.Keys) || survivor.SplitCount > int(left.Generation)
	})
}

// findMergePartner returns the other cell of the undecided merge of the cell with id, or 0.
func (s *survey) findMergePartner(id directory.GroupID) directory.GroupID {
	for _, merge := range s.undecidedMerges {
		switch leftID := s.getLeftCell(&merge).ID; id {
		case leftID:
			return merge.Right
		case merge.Right:
			return leftID
		}
	}
	return 0
}
