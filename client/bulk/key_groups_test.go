package bulk

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
)

var firstSegmentGroups = groupAligner{keyspace.KeyGroups{Rules: []keyspace.GroupRule{{Depth: 1}}}}

func TestBatchesDivideOnlyOversizedGroups(t *testing.T) {
	groupSizes := rapid.SampledFrom([]int{1, 2, 30, 3000, cutlinev1.MaxRowBatchRows, cutlinev1.MaxRowBatchRows + 1})
	rapid.Check(t, func(t *rapid.T) {
		rowCounts := rapid.SliceOfN(groupSizes, 1, 4).Draw(t, "rowCounts")
		var run []byte
		for group, rowCount := range rowCounts {
			for index := range rowCount {
				run = cutlinev1.AppendBatchRow(run, fmt.Appendf(nil, "%d/%04d", group, index), make([]byte, 50), 0)
			}
		}
		maxRowCount := rapid.SampledFrom([]int64{1, 20, cutlinev1.MaxRowBatchRows}).Draw(t, "maxRowCount")
		for previousGroup := -1; len(run) > 0; {
			next := firstSegmentGroups.alignBatch(cutBatch(run, "", maxRowCount), run)
			if err := cutlinev1.ValidateRowBatch(next.firstKey, next.encoded, 0); err != nil {
				t.Fatal(err)
			}
			if group := int(next.firstKey[0] - '0'); group == previousGroup && rowCounts[group] <= cutlinev1.MaxRowBatchRows {
				t.Fatalf("a batch starts at key %q, inside its group", next.firstKey)
			}
			previousGroup, run = int(next.lastKey[0]-'0'), run[len(next.encoded):]
		}
	})
}

func TestPartsOfRestoreStartAtGroups(t *testing.T) {
	parts := []client.Range{client.Between("", "a/1"), client.Between("a/1", "a/2"), client.Between("a/2", "b"), client.Between("b", "")}
	expected := []client.Range{client.Between("", "a/"), client.Between("a/", "b"), client.Between("b", "")}
	if actual := firstSegmentGroups.alignRanges(parts); !slices.Equal(actual, expected) {
		t.Fatalf("the parts are %q; expected %q", actual, expected)
	}
}
