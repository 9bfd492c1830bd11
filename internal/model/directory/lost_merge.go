package directory

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// A recovery of the root can lose a merge. If the absorbed cell is then recovered while the left one is unreachable, the
// directory can never record that merge, nor a later split of the absorbed keys. The left cell returns in three steps:
//
//  1. It reports its other splits, with generations that omit the lost ones (OmitLostSplits).
//  2. Each part whose keys or generation then differ from the directory stops (HasLostMerge).
//  3. A recovery gives each such part a new epoch, which drops the absorbed keys and sets its generation.

// GetEpoch returns the epoch in which s.Parent has applied s.
func (s Split) GetEpoch() Epoch {
	if s.Merge != nil {
		return s.Merge.Epoch
	}
	return s.Membership.GetEpoch()
}

// hasLostSplit reports whether d lacks split, which may be a merge, and has given its key to a later epoch.
func (d *Directory) hasLostSplit(split Split) bool {
	return d.Cells[d.FindCellIndex(split.Key)].Membership.GetEpoch() > split.GetEpoch() && !d.HasRecordedSplit(split)
}

// endsAtLostSplit reports whether keys, those of a replica with splits, end inside a cell of d because of a split that d
// can never record. The child of that split has the other keys of the cell.
func (d *Directory) endsAtLostSplit(keys keyspace.Range, splits []Split) bool {
	return slices.ContainsFunc(splits, func(split Split) bool {
		return split.Merge == nil && bytes.Equal(split.Key, keys.End) && d.hasLostSplit(split) &&
			!bytes.Equal(d.Cells[d.FindCellIndex(split.Key)].Range.Start, split.Key)
	})
}

// IsIncompleteSource reports whether replica, of the cell with id and in epoch, must become a kept checkpoint because of
// endsAtLostSplit. A recovery can then join it with that of its child. The present source of a cell is exempt if it has
// all keys of that cell, as after a lost merge.
func (d *Directory) IsIncompleteSource(id GroupID, replica ReplicaID, epoch Epoch, keys keyspace.Range, splits []Split) bool {
	owner := &d.Cells[d.FindCellIndex(keys.Start)]
	return d.FeatureLevel >= FeatureLevelCorrectedApply && owner.ID == id && owner.Membership.GetEpoch() > epoch &&
		d.endsAtLostSplit(keys, splits) && (!owner.Membership.Contains(replica) || !keys.Includes(owner.Range))
}

// OmitLostSplits returns FlattenSplits(splits) without those that d can never record. The later ones of the same parent
// and epoch get lower generations, so that they follow that of d. A replica that reports such a generation has applied
// fewer splits than d, so its position is true for the range in d.
func (d *Directory) OmitLostSplits(splits []Split) (kept []Split) {
	type cellEpoch struct {
		id    GroupID
		epoch Epoch
	}
	lostCounts := make(map[cellEpoch]uint32)
	for _, split := range FlattenSplits(splits) {
		parent := cellEpoch{split.Parent, split.GetEpoch()}
		if d.hasLostSplit(split) {
			lostCounts[parent]++
			continue
		}
		split.Generation -= lostCounts[parent]
		if split.Merge != nil && len(lostCounts) > 0 {
			split.Merge = new(*split.Merge)
			split.Merge.LeftGeneration -= lostCounts[parent]
			split.Merge.RightGeneration -= lostCounts[cellEpoch{split.Child, parent.epoch}]
		}
		kept = append(kept, split)
	}
	return kept
}

// HasLostMerge reports whether a replica of the cell with id needs a recovery because of a lost merge, its own or that of
// an ancestor. The replica is in epoch, has keys, and has applied splitCount splits and merges. splits holds at least
// those of them that d lacks.
func (d *Directory) HasLostMerge(id GroupID, epoch Epoch, keys keyspace.Range, splitCount int, splits []Split) bool {
	recorded := &d.Cells[d.FindCellIndex(keys.Start)]
	if recorded.Membership.GetEpoch() != epoch || recorded.ID == id && splitCount < int(recorded.Generation) {
		return false
	}
	hasLaterEpoch := func(cell Cell) bool { return cell.Membership.GetEpoch() > epoch }
	isLost := func(split Split) bool {
		return split.Parent == id && split.GetEpoch() == epoch && d.hasLostSplit(split)
	}
	return slices.ContainsFunc(d.ListCellsInside(keys), hasLaterEpoch) ||
		splitCount > int(recorded.Generation) && slices.ContainsFunc(splits, isLost)
}

// OmitRecoveredKeys returns keys, those of a replica with membership and splitCount splits and merges, up to the first
// following cell whose rows a recovery has replaced. The source of a recovery keeps such keys until it has applied the
// last entry that starts its epoch.
func (d *Directory) OmitRecoveredKeys(membership Membership, keys keyspace.Range, splitCount int) keyspace.Range {
	isStarting := membership.IsEpochStart() && splitCount < int(d.Cells[d.FindCellIndex(keys.Start)].Generation)
	following := d.ListCellsInside(keys)
	for index := range following {
		if isStarting || following[index].Membership.GetEpoch() > membership.GetEpoch() {
			return keyspace.Range{Start: keys.Start, End: following[index].Range.Start}
		}
	}
	return keys
}

// IsRecoveredAfterLostSplit reports whether d has a later epoch for a replica in epoch with keys, and lacks one of its
// splits or merges. Such a replica may still have a majority, and HasLostMerge no longer holds for it.
func (d *Directory) IsRecoveredAfterLostSplit(epoch Epoch, keys keyspace.Range, splits []Split) bool {
	return d.Cells[d.FindCellIndex(keys.Start)].Membership.GetEpoch() > epoch && slices.ContainsFunc(splits, d.hasLostSplit)
}
