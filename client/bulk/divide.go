package bulk

import (
	"context"

	"github.com/muralto/cutline/client"
)

// DivideRange divides keys into at most partCount ranges with similar numbers of cells, in
// key order. They cover keys exactly, so workers that scan them at one snapshot read every
// row once.
func DivideRange(ctx context.Context, store *client.Client, keys client.Range, partCount int) ([]client.Range, error) {
	if partCount < 1 {
		return nil, newInvalidError("the number of parts is %d; it must be positive", partCount)
	}
	cells, err := store.ListCellRanges(ctx, keys)
	if err != nil {
		return nil, err
	}
	parts := make([]client.Range, min(partCount, len(cells)))
	for index := range parts {
		parts[index] = client.Between(cells[index*len(cells)/len(parts)].Start, cells[(index+1)*len(cells)/len(parts)-1].End)
	}
	return parts, nil
}
