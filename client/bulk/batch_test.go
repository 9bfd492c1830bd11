package bulk

import (
	"fmt"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestBatchesLeaveNoSmallRemainder(t *testing.T) {
	for _, test := range []struct {
		rowCount, valueBytes int
		expectedRowCounts    []int64
	}{
		{rowCount: 14, valueBytes: 10_000, expectedRowCounts: []int64{14}},
		{rowCount: 20, valueBytes: 10_000, expectedRowCounts: []int64{13, 7}},
		{rowCount: 27, valueBytes: 10_000, expectedRowCounts: []int64{13, 14}},
		{rowCount: 2, valueBytes: cutlinev1.MaxValueBytes, expectedRowCounts: []int64{1, 1}},
		{rowCount: 5000, expectedRowCounts: []int64{4096, 904}},
	} {
		var run []byte
		for index := range test.rowCount {
			run = cutlinev1.AppendBatchRow(run, fmt.Appendf(nil, "%04d", index), make([]byte, test.valueBytes), 0)
		}
		var rowCounts []int64
		for len(run) > 0 {
			next := cutBatch(run, "", cutlinev1.MaxRowBatchRows)
			rowCounts = append(rowCounts, next.rowCount)
			run = run[len(next.encoded):]
		}
		if !slices.Equal(rowCounts, test.expectedRowCounts) {
			t.Errorf("case %+v has batches of %v rows", test, rowCounts)
		}
	}
}
