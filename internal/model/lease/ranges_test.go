package lease

import (
	"fmt"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestMergedRangesOmitUnrelatedPrefixes(t *testing.T) {
	const keyCount = 10_000
	var stored Lease
	changeCount := 0
	for index := range keyCount {
		prefix := []string{"dns/", "host/", "\xff/"}[index%3]
		if stored.AddExactKey(fmt.Appendf(nil, "%s%05d", prefix, index), keyspace.Range{}) {
			changeCount++
		}
	}
	ranges := stored.ListRanges()
	if len(ranges) > maxRangesPerCell || changeCount > keyCount/5 {
		t.Errorf("%d keys have made %d ranges with %d changes", keyCount, len(ranges), changeCount)
	}
	for _, unrelated := range []keyspace.Range{keyspace.NewPrefixRange([]byte("event/")), Keys} {
		if slices.ContainsFunc(ranges, unrelated.Overlaps) {
			t.Errorf("the ranges %v overlap %v", ranges, unrelated)
		}
	}
}

func TestKeysWithoutCommonPrefixOmitLeaseRecords(t *testing.T) {
	var stored Lease
	for firstByte := range 256 {
		stored.AddExactKey([]byte{byte(firstByte)}, keyspace.Range{})
	}
	if ranges := stored.ListRanges(); len(ranges) > maxRangesPerCell || slices.ContainsFunc(ranges, Keys.Overlaps) {
		t.Fatalf("the ranges are %v; expected at most %d outside %v", ranges, maxRangesPerCell, Keys)
	}
}

// A release waits for each cell that overlaps a range, so also for a later one that has only the keys of between.
func TestKnownBugMergedRangeIncludesKeysBetweenThoseOfLease(t *testing.T) {
	between := keyspace.NewPrefixRange([]byte("host/00/other/"))
	for keyCount, isIncluded := range map[int]bool{maxRangesPerCell: false, maxRangesPerCell + 1: true} {
		var stored Lease
		stored.AddExactKey([]byte("host/00/zone"), keyspace.Range{})
		for index := range keyCount - 1 {
			stored.AddExactKey(fmt.Appendf(nil, "host/%02d/address", index), keyspace.Range{})
		}
		if ranges := stored.ListRanges(); slices.ContainsFunc(ranges, between.Overlaps) != isIncluded {
			t.Errorf("the ranges of %d keys are %v; expected an overlap with %v: %v", keyCount, ranges, between, isIncluded)
		}
	}
}
