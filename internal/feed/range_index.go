package feed

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/keyspace"
)

// rangeIndex finds the cursors that contain a key. It is an interval tree in an array: the
// root of a subarray is its middle element.
type rangeIndex struct {
	// cursors are distinct, and ordered by their first key. nodes[i] belongs to cursors[i].
	cursors []*cursor
	nodes   []rangeNode
	// maxOverlap is the highest number of cursors that contain one key.
	maxOverlap int
}

// rangeNode has its bounds in memory that all nodes share, so that a search has few cache misses.
type rangeNode struct {
	keys keyspace.Range
	// subtreeEnd is the highest end in the subtree of the node.
	subtreeEnd []byte
}

// newRangeIndex returns an immutable index of cursors, which it retains. They may have duplicates.
func newRangeIndex(cursors []*cursor) *rangeIndex {
	isListed, boundBytes := make(map[*cursor]bool, len(cursors)), 0
	x := &rangeIndex{cursors: slices.DeleteFunc(cursors, func(c *cursor) bool {
		isDuplicate := isListed[c]
		isListed[c], boundBytes = true, boundBytes+len(c.keys.Start)+len(c.keys.End)
		return isDuplicate
	})}
	slices.SortStableFunc(x.cursors, func(a, b *cursor) int { return bytes.Compare(a.keys.Start, b.keys.Start) })
	bounds := make([]byte, 0, boundBytes)
	copyBound := func(bound []byte) []byte {
		bounds = append(bounds, bound...)
		return slices.Clip(bounds[len(bounds)-len(bound):])
	}
	x.nodes = make([]rangeNode, len(x.cursors))
	for index, c := range x.cursors {
		x.nodes[index].keys = keyspace.Range{Start: copyBound(c.keys.Start), End: copyBound(c.keys.End)}
	}
	setSubtreeEnds(x.nodes)
	x.maxOverlap = computeMaxOverlap(x.nodes)
	return x
}

func computeMaxOverlap(nodes []rangeNode) (maxOverlap int) {
	ends := make([][]byte, 0, len(nodes))
	for index := range nodes {
		if end := nodes[index].keys.End; len(end) > 0 {
			ends = append(ends, end)
		}
	}
	slices.SortFunc(ends, bytes.Compare)
	endedCount := 0
	for index := range nodes {
		for endedCount < len(ends) && bytes.Compare(ends[endedCount], nodes[index].keys.Start) <= 0 {
			endedCount++
		}
		maxOverlap = max(maxOverlap, index+1-endedCount)
	}
	return maxOverlap
}

func setSubtreeEnds(nodes []rangeNode) {
	if len(nodes) == 0 {
		return
	}
	root := &nodes[len(nodes)/2]
	root.subtreeEnd = root.keys.End
	for _, subtree := range [][]rangeNode{nodes[:len(nodes)/2], nodes[len(nodes)/2+1:]} {
		if setSubtreeEnds(subtree); len(subtree) > 0 && len(root.subtreeEnd) > 0 && subtree[len(subtree)/2].hasSubtreeAfter(root.subtreeEnd) {
			root.subtreeEnd = subtree[len(subtree)/2].subtreeEnd
		}
	}
}

func (n *rangeNode) hasSubtreeAfter(key []byte) bool {
	return keyspace.Range{End: n.subtreeEnd}.EndsAfter(key)
}

// getHull returns the smallest range that covers all cursors, of which there must be one.
func (x *rangeIndex) getHull() keyspace.Range {
	return keyspace.Range{Start: x.nodes[0].keys.Start, End: x.nodes[len(x.nodes)/2].subtreeEnd}
}

func (x *rangeIndex) visitContaining(key []byte, visit func(*cursor)) {
	x.visitSubtree(0, len(x.nodes), key, visit)
}

func (x *rangeIndex) visitSubtree(low, high int, key []byte, visit func(*cursor)) {
	for low < high {
		middle := (low + high) / 2
		root := &x.nodes[middle]
		if bytes.Compare(key, root.keys.Start) < 0 {
			high = middle
			continue
		}
		if !root.hasSubtreeAfter(key) {
			return
		}
		if x.visitSubtree(low, middle, key, visit); root.keys.EndsAfter(key) {
			visit(x.cursors[middle])
		}
		low = middle + 1
	}
}
