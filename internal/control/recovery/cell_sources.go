package recovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// The source of a cell is the most recent replica that has its keys, whichever cell that replica belongs to. A replica
// of the cell itself is more recent than one of an ancestor, which has not applied the split. An ancestor that is the
// source of its own cell repeats the split in the new epoch. Any other is a donor (multiraft.Donor).

// selectCellSource returns cell with its source, if it has one. preceding holds the lost cells with lower keys.
func (s *survey) selectCellSource(cell *directory.Cell, preceding []lostCell) lostCell {
	lost := lostCell{Cell: cell}
	isAbsorbed := s.isAbsorbedAfterLostMerge(cell)
	if !isAbsorbed {
		lost.source, lost.err = s.selectSource(cell.ID)
	}
	if source := lost.source; source != nil && source.Data == multiraft.DataUnverified && !source.hasKnownKeys() {
		// The parent of this child is still deriving its Machine. If this assumption is wrong, the source does not
		// start. It is loaded by then, so the next plan is right.
		source.Keys, source.hasAssumedKeys = cell.Range, true
		source.SplitCount = int(cell.Generation)
	}
	if lost.source != nil || lost.err != nil || cell.ID < directory.FirstChildID && !isAbsorbed {
		return lost
	}
	hasUninspectedAncestor := false
	for _, ancestor := range preceding {
		if ancestor.err != nil && s.mayBeAncestor(ancestor.ID, cell) {
			// The source of that cell is not known yet, and may hold these keys.
			lost.err = ancestor.err
			return lost
		}
		if ancestor.source != nil && ancestor.source.hasAssumedKeys && s.mayBeAncestor(ancestor.ID, cell) {
			hasUninspectedAncestor = true
		}
	}
	if lost.source, lost.err = s.selectAncestor(cell); lost.source == nil {
		return lost
	}
	for _, ancestor := range preceding {
		// Of equal replicas of one cell, both selections return the first.
		if ancestor.source == lost.source && !ancestor.isDerived {
			lost.err = s.checkRepeatedSplit(cell, lost.source)
			return lost
		}
	}
	if hasUninspectedAncestor || lost.source.hasStagedKeys(cell.Range) {
		// That replica may be more recent than the donor. The next command knows its keys.
		return lostCell{Cell: cell, mayGetSource: true}
	}
	lost.isDerived = true
	return lost
}

// hasKnownKeys reports whether r.Keys is set. The zero Range is also that of a cell with all keys.
func (r *replicaReport) hasKnownKeys() bool {
	return r.Data == multiraft.DataLoaded || r.Position != 0 || !r.Keys.Equal(keyspace.Range{})
}

// lacksKeys reports whether survivor cannot be the source of its cell, because it is from before a merge, as on an old disk,
// or has applied a split that the root can never record. checkSplitsAreRecorded waits for any other split.
func (s *survey) lacksKeys(survivor *replicaReport) bool {
	if survivor.Group == directory.RootGroupID || !survivor.hasKnownKeys() {
		return false
	}
	cell := &s.cluster.Cells[s.cluster.FindCellIndex(survivor.Keys.Start)]
	isAhead := survivor.SplitCount > int(cell.Generation) && survivor.Membership.GetEpoch() >= cell.Membership.GetEpoch()
	return cell.ID == survivor.Group && !isAhead && !survivor.Keys.Includes(cell.Range) || s.isIncompleteSource(survivor)
}

func (s *survey) isIncompleteSource(survivor *replicaReport) bool {
	return s.cluster.IsIncompleteSource(survivor.Group, survivor.ID, survivor.Membership.GetEpoch(), survivor.Keys, survivor.UnrecordedSplits)
}

// checkLostSplitsAreKept fails while the parent or a child of a lost split has keys of cell, which has no source. Their
// nodes turn both into kept checkpoints within seconds.
func (s *survey) checkLostSplitsAreKept(cell *directory.Cell) error {
	for _, group := range slices.Sorted(maps.Keys(s.replicas)) {
		for _, survivor := range s.replicas[group] {
			if group == directory.RootGroupID || survivor.Data != multiraft.DataLoaded || survivor.Position == 0 || !survivor.Keys.Overlaps(cell.Range) {
				continue
			}
			if s.cluster.IsUnusableLostChild(group, survivor.Membership.GetEpoch(), survivor.Keys) || s.isIncompleteSource(survivor) {
				return newUnavailableError("node %s has only a part of the keys of cell %d in its replica of group %d, and has yet to save that as a checkpoint",
					s.cluster.GetNode(survivor.ID.GetNode()).Name, cell.ID, group)
			}
		}
	}
	return nil
}

// hasKeysInLostChild reports whether a running replica of a split that a recovery has lost holds keys of cell, which must
// therefore not start empty. It becomes a kept checkpoint once no other cell needs it as a donor.
func (s *survey) hasKeysInLostChild(cell *directory.Cell) bool {
	for group, survivors := range s.replicas {
		if group != directory.RootGroupID && s.cluster.FindCellByID(group) == nil && slices.ContainsFunc(survivors, func(survivor *replicaReport) bool {
			return survivor.Data == multiraft.DataLoaded && survivor.Position != 0 && survivor.Keys.Overlaps(cell.Range) &&
				survivor.Membership.GetEpoch() < cell.Membership.GetEpoch()
		}) {
			return true
		}
	}
	return false
}

// selectAncestor returns the most recent replica of another cell that has all keys of cell, or nil.
func (s *survey) selectAncestor(cell *directory.Cell) (best *replicaReport, _ error) {
	for _, group := range slices.Sorted(maps.Keys(s.replicas)) {
		if group == directory.RootGroupID || group == cell.ID {
			continue
		}
		for _, survivor := range s.replicas[group] {
			switch {
			case survivor.Data == multiraft.DataLoading || survivor.IsInspecting:
				if s.mayBeAncestor(group, cell) {
					return nil, s.newLoadingError(survivor)
				}
			case survivor.Data == multiraft.DataAbsent || survivor.IsCorrupt || !survivor.hasKnownKeys():
			case !survivor.Keys.Includes(cell.Range) || s.isIncompleteSource(survivor):
			case survivor.Position == 0 && !s.mayBeAncestor(group, cell):
				// A replica that has closed during the survey reports the zero Range.
			case best == nil || compareAncestors(survivor, best) > 0:
				best = survivor
			}
		}
	}
	return best, nil
}

// mayBeAncestor reports whether cell may have split off from group. The cells between them have then split off too.
func (s *survey) mayBeAncestor(group directory.GroupID, cell *directory.Cell) bool {
	cells := s.cluster.Cells
	for index := s.cluster.FindCellIndex(cell.Range.Start); index > 0 && cells[index].ID >= directory.FirstChildID; index-- {
		if cells[index-1].ID == group {
			return true
		}
	}
	return false
}

// compareAncestors orders replicas that have a common key. Within an epoch, the one with the higher first key belongs
// to a cell that has split off after the last entry of the other.
func compareAncestors(left, right *replicaReport) int {
	return cmp.Or(
		cmp.Compare(left.Membership.GetEpoch(), right.Membership.GetEpoch()),
		bytes.Compare(left.Keys.Start, right.Keys.Start),
		compareLogs(left, right),
	)
}

// checkRepeatedSplit returns an error unless source can create the replica of cell on its node.
func (s *survey) checkRepeatedSplit(cell *directory.Cell, source *replicaReport) error {
	node := source.ID.GetNode()
	if other := s.findReplica(cell.ID, node); other != nil && other.ID != directory.NewChildReplicaID(node) {
		return newUnavailableError("an empty replica of cell %d on node %s prevents the split of its source",
			cell.ID, s.cluster.GetNode(node).Name)
	}
	return nil
}

// canDeriveSource reports whether the recovery of cell, which has a donor, can still start. own is the replica of cell
// on the node of that donor, or nil.
func (s *survey) canDeriveSource(cell *directory.Cell, own *replicaReport) bool {
	if own != nil && cell.Membership.IsVoter(own.ID) {
		return own.Data != multiraft.DataAbsent && !own.IsCorrupt
	}
	donor := s.findReplica(cell.GetDonorID(), cell.Recovery.SourceNode)
	if donor == nil || donor.Data == multiraft.DataAbsent || donor.IsCorrupt {
		return false
	}
	return donor.Data != multiraft.DataLoaded || donor.Keys.Includes(cell.Range)
}

func (s *survey) newLoadingError(survivor *replicaReport) error {
	return newUnavailableError("the replica of group %d on node %s is still loading",
		survivor.Group, s.cluster.GetNode(survivor.ID.GetNode()).Name)
}
