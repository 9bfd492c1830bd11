package feed

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/keyspace"
)

// rangeIndex finds the cursors that contain a key. It is an interval tree in an array: the
// root of a subarray is its middle element.
type rangeIndex struct {
	// cursors are distinct, and ordered by their first key.
	cursors []*cursor
	// hulls[i] is the smallest range that covers the subtree with root i.
	hulls []keyspace.Range
}

// newRangeIndex returns an immutable index of cursors, which it retains. They may have duplicates.
func newRangeIndex(cursors []*cursor) *rangeIndex {
	x := new(rangeIndex)
	isListed := make(map[*cursor]bool, len(cursors))
	x.cursors = slices.DeleteFunc(cursors, func(c *cursor) bool {
		isDuplicate := isListed[c]
		isListed[c] = true
		return isDuplicate
	})
	slices.SortStableFunc(x.cursors, func(a, b *cursor) int { return bytes.Compare(a.keys.Start, b.keys.Start) })
	x.hulls = make([]keyspace.Range, len(x.cursors))
	x.buildSubtree(0, len(x.cursors))
	return x
}

func (x *rangeIndex) buildSubtree(low, high int) {
	if low == high {
		return
	}
	middle := (low + high) / 2
	hull := keyspace.Range{Start: x.cursors[low].keys.Start, End: x.cursors[middle].keys.End}
	for _, child := range [2][2]int{{low, middle}, {middle + 1, high}} {
		if x.buildSubtree(child[0], child[1]); child[0] < child[1] {
			if covered := x.hulls[(child[0]+child[1])/2]; len(hull.End) > 0 && covered.EndsAfter(hull.End) {
				hull.End = covered.End
			}
		}
	}
	x.hulls[middle] = hull
}

// getHull returns the smallest range that covers all cursors, of which there must be one.
func (x *rangeIndex) getHull() keyspace.Range { return x.hulls[len(x.hulls)/2] }

func (x *rangeIndex) visitContaining(key []byte, visit func(*cursor)) {
	x.visitSubtree(0, len(x.cursors), key, visit)
}

func (x *rangeIndex) visitSubtree(low, high int, key []byte, visit func(*cursor)) {
	for low < high {
		middle := (low + high) / 2
		if !x.hulls[middle].EndsAfter(key) {
			return
		}
		root := x.cursors[middle]
		if bytes.Compare(key, root.keys.Start) < 0 {
			high = middle
			continue
		}
		if x.visitSubtree(low, middle, key, visit); root.keys.EndsAfter(key) {
			visit(root)
		}
		low = middle + 1
	}
}
