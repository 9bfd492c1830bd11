package directory

import "github.com/muralto/cutline/internal/model/keyspace"

// FindLostThrough returns a revision at or above the end of every lost interval of keys, or 0 if they have none.
func (d *Directory) FindLostThrough(keys keyspace.Range) (lostThrough int64) {
	first := d.FindCellIndex(keys.Start)
	end := first + 1 + len(d.ListCellsInside(keys))
	// The child of a split has the epoch of its parent, but only the parent has the Recovery.
	for first > 0 && d.Cells[first].Recovery == nil && d.Cells[first].Membership.GetEpoch() > 0 {
		first--
	}
	for index := first; index < end; index++ {
		if recovery := d.Cells[index].Recovery; recovery != nil {
			lostThrough = max(lostThrough, recovery.LostThrough)
		}
	}
	return lostThrough
}
