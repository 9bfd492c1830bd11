package state

import (
	"bytes"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

// applySplits records splits and merges in order, and returns the error of the first that does not fit
// the directory yet. If it records any, it seals one cut that has their ranges.
func (s *State) applySplits(splits []directory.Split) (err *cutlinev1.Error) {
	next := s.Directory.Clone()
	positions := cut.Positions{Starts: slices.Clone(s.Latest.Positions.Starts), Values: slices.Clone(s.Latest.Positions.Values)}
	for index := 0; index < len(splits) && err == nil; index++ {
		err = recordSplit(next, &positions, splits[index])
	}
	if len(next.Cells) > len(s.Directory.Cells) || len(next.MergedCells) > len(s.Directory.MergedCells) {
		next.Version++
		s.Directory = next
		s.rangeIndexes = indexCells(next)
		s.publishCut(s.Latest.Number+1, positions)
	}
	return err
}

// recordSplit adds split to cluster and positions, unless they have it. The split counts as a
// report of the whole range of the parent, so the reports from before it are obsolete.
func recordSplit(cluster *directory.Directory, positions *cut.Positions, split directory.Split) *cutlinev1.Error {
	index := cluster.FindCellIndex(split.Key)
	parent := &cluster.Cells[index]
	switch {
	case cluster.HasRecordedSplit(split):
		return nil
	case split.Merge != nil:
		err := recordMerge(cluster, positions, split.Merge, split.Revision)
		if left := cluster.FindCellIndex(split.Key); err == nil && cluster.Cells[left].ID == split.Parent {
			setLayoutRevision(cluster, left, split.Revision)
		}
		return err
	case parent.ID != split.Parent || parent.Generation+1 != split.Generation || bytes.Equal(parent.Range.Start, split.Key):
		return newInvalid("split %d of cell %d does not follow generation %d of cell %d, which owns its key", split.Generation, split.Parent, parent.Generation, parent.ID)
	case split.Membership.GetEpoch() < parent.Membership.GetEpoch():
		return newInvalid("split %d of cell %d is from before its recovery", split.Generation, split.Parent)
	case split.Child < directory.FirstChildID || cluster.FindCellByID(split.Child) != nil:
		return newInvalid("the ID %d of the child of cell %d is reserved or in use", split.Child, split.Parent)
	}
	if err := cluster.ValidateMembership(split.Child, split.Membership); err != nil {
		return newInvalid("%v", err)
	}
	parent.Generation = split.Generation
	cluster.WithdrawKeyGroups(split.Key)
	cluster.InsertCell(split.Key, split.Child, split.Membership)
	cluster.AssignRevisionClass(index + 1)
	setLayoutRevision(cluster, index, split.Revision)
	setLayoutRevision(cluster, index+1, split.Revision)
	positions.Values[index] = max(positions.Values[index], split.Revision)
	positions.Starts, positions.Values = slices.Insert(positions.Starts, index+1, split.Key), slices.Insert(positions.Values, index+1, positions.Values[index])
	return nil
}

func setLayoutRevision(cluster *directory.Directory, index int, revision int64) {
	if cluster.FeatureLevel >= directory.FeatureLevelLineages {
		cluster.Cells[index].LayoutRevision = max(cluster.Cells[index].LayoutRevision, revision)
	}
}
