package state

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// beginMerge adds requested to the open merges of cluster, with its final ID. cluster gets the next version afterwards.
func beginMerge(cluster *directory.Directory, requested *directory.Merge) error {
	planned, err := policy.PlanMerge(cluster, requested.Keys.Start)
	if err != nil {
		return err
	}
	if planned.Left != requested.Left || planned.Right != requested.Right {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"cells %d and %d are no longer adjacent", requested.Left, requested.Right)
	}
	planned.IsAutomatic = requested.IsAutomatic
	planned.AuthorID = requested.AuthorID
	cluster.OpenMerges = append(slices.Clip(cluster.OpenMerges), *planned)
	return nil
}

// recordMerge removes merge.Right from cluster and positions. The commit at revision counts as a report of both ranges.
// It needs no open merge, which a recovery of the root may have lost.
func recordMerge(
	cluster *directory.Directory, positions *cut.Positions, merge *directory.Merge, revision int64,
) *cutlinev1.Error {
	index := cluster.FindCellIndex(merge.Keys.Start)
	isCell := func(index int, id directory.GroupID, generation uint32) bool {
		cell := &cluster.Cells[index]
		return cell.ID == id && cell.GetReportGeneration() == merge.Epoch.GetReportGeneration(generation)
	}
	if index == 0 || !isCell(index-1, merge.Left, merge.LeftGeneration) ||
		!isCell(index, merge.Right, merge.RightGeneration) {
		return newInvalid("merge %d does not follow the generations of cells %d and %d", merge.ID, merge.Left, merge.Right)
	}
	cluster.Cells[index-1].Generation++
	cluster.RemoveCell(merge.GetMergedCell())
	positions.Values[index-1] = max(positions.Values[index-1], positions.Values[index], revision)
	positions.Starts = slices.Delete(positions.Starts, index, index+1)
	positions.Values = slices.Delete(positions.Values, index, index+1)
	return nil
}

// closeRecoveredMerges ends the open merges of the cells of recoveries, which must have both cells of each. The lost
// voters of the left cell may have committed the merge, and then served the keys of the right one.
func closeRecoveredMerges(cluster *directory.Directory, recoveries []CellRecovery) *cutlinev1.Error {
	isRecovered := func(id directory.GroupID) bool {
		return slices.ContainsFunc(recoveries, func(recovery CellRecovery) bool { return recovery.Cell == id })
	}
	for _, merge := range cluster.OpenMerges {
		if isRecovered(merge.Left) != isRecovered(merge.Right) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
				"cells %d and %d have begun to merge; repeat the command", merge.Left, merge.Right)
		}
		if isRecovered(merge.Left) {
			cluster.CloseMerge(merge.ID)
		}
	}
	return nil
}
