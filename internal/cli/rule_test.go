package cli

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestUnconfirmedCellIsNotPlaced(t *testing.T) {
	for cell, expected := range map[*cutlinev1.CellStatus]int{
		{Leader: "n1", Mirrors: []*cutlinev1.MirrorStatus{{LagMs: new(uint64(0))}}}: 0,
		{Leader: "n1", Mirrors: []*cutlinev1.MirrorStatus{{Node: "silent"}}}:        1,
		{Leader: ""}: 1,
	} {
		if count := countUnplacedCells(&cutlinev1.Status{Cells: []*cutlinev1.CellStatus{cell}}, ""); count != expected {
			t.Errorf("the count for cell %v is %d; expected %d", cell, count, expected)
		}
	}
}
