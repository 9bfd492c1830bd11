package lease

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// Applying an attachment depends on these limits, so changing one needs a feature level.
const (
	// maxRangesPerCell bounds the ranges of a lease in the cell of a new key.
	maxRangesPerCell = 16
	// maxExactRangeBytes is the size of all ranges above which those in the cell of a new key are merged.
	maxExactRangeBytes = maxRangeBytes / 4
)

// AddExactKey replaces AddKey from directory.FeatureLevelStrictApply on. It records key alone, so that no later
// split or move makes a release need a cell without a key. Above the limits, it merges the closest ranges: first
// within cellKeys, and across cells only above maxRangeBytes.
func (l *Lease) AddExactKey(key []byte, cellKeys keyspace.Range) (hasChanged bool) {
	ranges := l.ListRanges()
	if slices.ContainsFunc(ranges, func(keys keyspace.Range) bool { return keys.Contains(key) }) {
		return false
	}
	l.insertRange(ranges, keyspace.NewKeyRange(key))
	for {
		cellRanges := slices.DeleteFunc(l.ListRanges(), func(keys keyspace.Range) bool { return !keys.Overlaps(cellKeys) })
		if len(cellRanges) < 2 || len(cellRanges) <= maxRangesPerCell && len(l.encodedRanges) <= maxExactRangeBytes {
			break
		}
		merged, prefixBytes := findClosestPair(cellRanges)
		if prefixBytes < 0 {
			break
		}
		// With the whole common prefix, further keys of a sequence do not change the lease.
		prefixKeys := keyspace.NewPrefixRange(merged.Start[:prefixBytes]).Intersect(cellKeys)
		l.insertRange(l.ListRanges(), merged)
		if prefixBytes > 0 && prefixKeys.Overlaps(merged) && !prefixKeys.Overlaps(Keys) {
			l.insertRange(l.ListRanges(), prefixKeys)
		}
	}
	for ranges = l.ListRanges(); len(l.encodedRanges) > maxRangeBytes && len(ranges) > 1; ranges = l.ListRanges() {
		merged, _ := findClosestPair(ranges)
		l.insertRange(ranges, merged)
	}
	return true
}

// insertRange sets the ranges of l to the union of ranges and added.
func (l *Lease) insertRange(ranges []keyspace.Range, added keyspace.Range) {
	ranges = append(ranges, added)
	slices.SortFunc(ranges, func(left, right keyspace.Range) int { return bytes.Compare(left.Start, right.Start) })
	l.encodedRanges = encodeMergedRanges(ranges, false)
}

// findClosestPair takes at least two ascending ranges. It returns the range that spans those two adjacent ones whose
// starts have the longest common prefix. A pair with Keys in its gap has the prefixBytes -1, and so comes last,
// because Keys has a cell in every region.
func findClosestPair(ranges []keyspace.Range) (merged keyspace.Range, prefixBytes int) {
	for index, right := range ranges[1:] {
		left := ranges[index]
		length := 0
		for length < min(len(left.Start), len(right.Start)) && left.Start[length] == right.Start[length] {
			length++
		}
		if Keys.Overlaps(keyspace.Range{Start: left.End, End: right.Start}) {
			length = -1
		}
		if index == 0 || length > prefixBytes {
			merged, prefixBytes = keyspace.Range{Start: left.Start, End: right.End}, length
		}
	}
	return merged, prefixBytes
}
