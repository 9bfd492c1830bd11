package recovery

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// sourceKey is equal for the cells that one replica has continued in one recovery. Their lost intervals can differ.
type sourceKey struct {
	// initialCell is the cell of the initial directory from which they have split off.
	initialCell directory.GroupID
	node        directory.NodeID
	epoch       directory.Epoch
}

// selectRecoveredCells returns the cells that overlap keys and have had a recovery, if only as part of an ancestor.
// Like selectLostCells, it adds the other cells of their sources and of their merges.
func (s *survey) selectRecoveredCells(keys keyspace.Range) map[directory.GroupID]bool {
	isListed := make(map[directory.GroupID]bool)
	for index := range s.cluster.Cells {
		cell := &s.cluster.Cells[index]
		isListed[cell.ID] = cell.Range.Overlaps(keys) && s.getNewestMembership(cell.ID, cell.Membership).GetEpoch() > 0
	}
	for hasAdded := true; hasAdded; {
		s.listCellsOfSources(isListed)
		hasAdded = false
		for index := range s.cluster.Cells {
			if cell := &s.cluster.Cells[index]; cell.Recovery != nil && isListed[cell.Recovery.MergePartner] {
				hasAdded = hasAdded || !isListed[cell.ID]
				isListed[cell.ID] = true
			}
		}
	}
	return isListed
}

// listCellsOfSources extends isListed to the cells that were recovered from the source of a listed cell.
func (s *survey) listCellsOfSources(isListed map[directory.GroupID]bool) {
	sources, isSelected := make(map[directory.GroupID]sourceKey), make(map[sourceKey]bool)
	var initialCell directory.GroupID
	for index := range s.cluster.Cells {
		cell := &s.cluster.Cells[index]
		if cell.ID < directory.FirstChildID {
			initialCell = cell.ID
		}
		if cell.Recovery != nil {
			source := sourceKey{initialCell, cell.Recovery.SourceNode, cell.Membership.GetEpoch()}
			sources[cell.ID], isSelected[source] = source, isSelected[source] || isListed[cell.ID]
		}
	}
	for id, source := range sources {
		isListed[id] = isSelected[source]
	}
	for index := range s.cluster.Cells {
		// The cell of a donor precedes the cell that it has given keys to.
		if cell := &s.cluster.Cells[index]; cell.Recovery != nil && isListed[cell.Recovery.SourceCell] {
			donorEpoch := s.cluster.GetMembership(cell.Recovery.SourceCell).GetEpoch()
			isListed[cell.ID] = isListed[cell.ID] || donorEpoch == cell.Membership.GetEpoch()
		}
	}
}

// listLostIntervals returns the most recent list that the directory or any replica of cell has.
func (s *survey) listLostIntervals(cell *directory.Cell) (intervals []directory.LostInterval) {
	if cell.Losses != nil {
		intervals = cell.Losses.Intervals
	}
	for _, survivor := range s.replicas[cell.ID] {
		if survivor.LastLoss.Through > getLastLostRevision(intervals) {
			intervals = append(slices.Clip(survivor.EarlierLosses), survivor.LastLoss)
		}
	}
	return intervals
}

func getLastLostRevision(intervals []directory.LostInterval) int64 {
	if len(intervals) == 0 {
		return 0
	}
	return intervals[len(intervals)-1].Through
}

// describeLastRecovery completes described for cell, which has had a recovery and needs no other.
func (s *survey) describeLastRecovery(described *cutlinev1.GroupRecovery, cell *directory.Cell) {
	intervals, recovery := s.listLostIntervals(cell), cell.Recovery
	membership := s.getNewestMembership(cell.ID, cell.Membership)
	// An earlier release recorded no interval if the revision of the source was above Recovery.LostThrough.
	isComplete := slices.ContainsFunc(s.replicas[cell.ID], func(survivor *replicaReport) bool {
		return survivor.Data == multiraft.DataLoaded &&
			survivor.Membership.Generation > membership.GetEpoch().GetFirstGeneration()
	})
	hasInterval := len(intervals) > 0
	if recovery != nil && getLastLostRevision(intervals) < recovery.LostThrough && !isComplete {
		// Only the source knows the start of the interval.
		intervals = append(slices.Clip(intervals), directory.LostInterval{Through: recovery.LostThrough})
		hasInterval = false
	} else if recovery != nil && getLastLostRevision(intervals) > recovery.LostThrough {
		// A recovery of the root has lost the record of a later recovery.
		recovery = nil
	}
	s.describeRecovered(described, recovery, intervals)
	if !hasInterval && !isComplete || !s.hasStartedEpoch(cell.ID, membership) {
		described.State = stateStarting
	}
	described.Empty = recovery != nil && recovery.SourceCell == 0
}
