package recovery

import (
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/recovery/sources"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Package sources selects among the copies of a cell. A running replica of an ancestor, which has not applied the split,
// is such a copy too. If it is also the source of its own cell, it repeats the split in the new epoch. Otherwise it is a
// donor (multiraft.Donor).

// selectCellSource returns cell with its source, if it has one. preceding holds the lost cells with lower keys.
func (s *survey) selectCellSource(cell *directory.Cell, preceding []lostCell) lostCell {
	lost := lostCell{Cell: cell}
	running, err := s.listRunningCopies(cell, preceding)
	lost.hasRunningCopy, lost.err = len(running) > 0, err
	lost.candidates = s.newCandidateSet(cell.Range, running)
	if err != nil {
		return lost
	}
	// The keys of such a replica are known to the next command. It may be more recent than any copy that is known now.
	hasUninspectedAncestor := slices.ContainsFunc(preceding, func(ancestor lostCell) bool {
		return ancestor.source != nil && ancestor.source.hasAssumedKeys && s.mayBeAncestor(ancestor.ID, cell)
	})
	if !hasUninspectedAncestor || lost.hasRunningCopy {
		s.addCheckpoints(lost.candidates, cell)
	}
	lost.candidates.Recorded, lost.candidates.Names = s.cluster.Forks.SelectRange(cell.Range), s.sourceNames
	for _, candidate := range lost.candidates.Candidates {
		if survivor := lost.candidates.replicas[candidate]; survivor != nil && survivor.isUninspected() {
			// It has the recoveries through its epoch, as far as this command can tell.
			candidate.Lineage = slices.DeleteFunc(slices.Clone(lost.candidates.Recorded), func(fork directory.Fork) bool { return fork.Epoch > candidate.Epoch })
		}
	}
	lost.selection = sources.Select(lost.candidates.Request)
	lost.applySelection()
	switch source := lost.source; {
	case source == nil || lost.isDerived:
	case source.Group == cell.ID:
		lost.err = s.prepareOwnSource(cell, source)
	case slices.ContainsFunc(preceding, func(ancestor lostCell) bool { return ancestor.source == source && !ancestor.isDerived }):
		// Of equal replicas of one cell, both selections return the first.
		lost.err = s.checkRepeatedSplit(cell, source)
	case hasUninspectedAncestor || source.hasStagedKeys(cell.Range):
		lost.source, lost.selection = nil, sources.Selection{}
	default:
		lost.isDerived = true
	}
	return lost
}

// listRunningCopies returns the replicas that can be the source of cell. Those of other cells are older than any of its
// own, so they matter only if there is none, or for their history.
func (s *survey) listRunningCopies(cell *directory.Cell, preceding []lostCell) (own []*replicaReport, err error) {
	isAbsorbed := s.isAbsorbedAfterLostMerge(cell)
	if !isAbsorbed {
		own, err = s.listUsableReplicas(cell.ID)
	}
	lacksHistory := slices.ContainsFunc(own, func(survivor *replicaReport) bool { return survivor.LacksHistory })
	if err != nil || (len(own) > 0 && !lacksHistory) || (cell.ID < directory.FirstChildID && !isAbsorbed) {
		return own, err
	}
	for _, ancestor := range preceding {
		if ancestor.err != nil && s.mayBeAncestor(ancestor.ID, cell) {
			// The source of that cell is not known yet, and may hold these keys.
			return nil, ancestor.err
		}
	}
	ancestors, err := s.listAncestors(cell)
	return append(own, ancestors...), err
}

// prepareOwnSource returns an error unless source, a replica of cell, can start an epoch now.
func (s *survey) prepareOwnSource(cell *directory.Cell, source *replicaReport) error {
	if source.HasUnappliedSplit {
		// The root records a split only before the recovery of its cell.
		return newUnavailableError("the replica of group %d on node %s has yet to apply a split; "+
			"that needs memory, or a disk on which it can flush", cell.ID, s.cluster.GetNode(source.ID.GetNode()).Name)
	}
	if source.isUninspected() {
		// The parent of this child is still deriving its Machine. If this assumption is wrong, the source does not
		// start. It is loaded by then, so the next plan is right.
		source.Keys, source.hasAssumedKeys = cell.Range, true
		source.SplitCount = int(cell.Generation)
	}
	return nil
}

// isUninspected reports whether r is a child on a restored disk that has yet to get its state from its parent.
func (r *replicaReport) isUninspected() bool {
	return r.hasAssumedKeys || (r.Data == multiraft.DataUnverified && !r.hasKnownKeys())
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

// listAncestors returns the replicas of other cells that have all keys of cell.
func (s *survey) listAncestors(cell *directory.Cell) (ancestors []*replicaReport, _ error) {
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
			default:
				ancestors = append(ancestors, survivor)
			}
		}
	}
	return ancestors, nil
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
