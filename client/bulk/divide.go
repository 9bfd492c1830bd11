package bulk

import (
	"context"

	"github.com/muralto/cutline/client"
)

// DivideRange divides keys into at most partCount ranges with similar numbers of cells, in
// key order. They cover keys exactly, so workers that scan them at one snapshot read every
// row once.
func DivideRange(ctx context.Context, store Source, keys client.Range, partCount int) ([]client.Range, error) {
	return divideCells(partCount, func() ([]client.Range, error) { return store.ListCellRanges(ctx, keys) })
}

// DivideCut is DivideRange with the cells that the cut with cutNumber has. A cut never changes, so
// all workers of a job compute the same parts, even while cells split. They need to share only
// cutNumber: worker i scans part i, if there is one, at that cut.
func DivideCut(
	ctx context.Context, store client.SnapshotSource, keys client.Range, cutNumber uint64, partCount int,
) ([]client.Range, error) {
	return divideCells(partCount, func() ([]client.Range, error) {
		cut, err := store.GetCut(ctx, cutNumber, client.WithRanges(keys))
		var cells []client.Range
		for _, position := range cut.Ranges {
			if position.Start > keys.Start && keys.Contains(position.Start) {
				cells = append(cells, client.Between(keys.Start, position.Start))
				keys.Start = position.Start
			}
		}
		return append(cells, keys), err
	})
}

// divideCells joins the adjacent ranges that listCells returns into at most partCount parts.
func divideCells(partCount int, listCells func() ([]client.Range, error)) ([]client.Range, error) {
	if partCount < 1 {
		return nil, newInvalidError("the number of parts is %d; it must be positive", partCount)
	}
	cells, err := listCells()
	if err != nil {
		return nil, err
	}
	parts := make([]client.Range, min(partCount, len(cells)))
	for index := range parts {
		parts[index] = client.Between(cells[index*len(cells)/len(parts)].Start, cells[(index+1)*len(cells)/len(parts)-1].End)
	}
	return parts, nil
}
