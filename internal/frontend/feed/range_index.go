package feed

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// rangeIndex finds the cursors that contain a key. It is an interval tree in an array: the
// root of a subarray is its middle element.
type rangeIndex struct {
	// cursors are distinct, and ordered by their first key. nodes[i] belongs to cursors[i].
	cursors []*cursor
	nodes   []rangeNode
	// abbreviated[i] holds the bounds of nodes[i] after prefix, in a tenth of the cache lines.
	abbreviated []abbreviatedNode
	prefix      []byte
	// maxOverlap is the highest number of cursors that contain one key.
	maxOverlap int
}

// rangeNode has its bounds in memory that all nodes share, so that a search has few cache misses.
type rangeNode struct {
	keys keyspace.Range
	// subtreeEnd is the highest end in the subtree of the node.
	subtreeEnd []byte
}

type abbreviatedNode struct{ start, end, subtreeEnd uint64 }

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
	x.abbreviateNodes()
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

// abbreviateKey returns the 8 bytes of key that follow x.prefix. A higher key never has a lower result.
func (x *rangeIndex) abbreviateKey(key []byte) uint64 {
	suffix, hasPrefix := bytes.CutPrefix(key, x.prefix)
	if !hasPrefix && bytes.Compare(key, x.prefix) > 0 {
		return math.MaxUint64
	} else if !hasPrefix {
		return 0
	}
	var padded [8]byte
	copy(padded[:], suffix)
	return binary.BigEndian.Uint64(padded[:])
}

func (x *rangeIndex) abbreviateEnd(end []byte) uint64 {
	if len(end) == 0 {
		return math.MaxUint64
	}
	return x.abbreviateKey(end)
}

func (x *rangeIndex) abbreviateNodes() {
	if len(x.nodes) == 0 {
		return
	}
	// The first range often starts with its cell, far below the others.
	first, last := x.nodes[min(1, len(x.nodes)-1)].keys.Start, x.nodes[len(x.nodes)-1].keys.Start
	x.prefix, x.abbreviated = first[:keyspace.GetCommonPrefixLength(first, last)], make([]abbreviatedNode, len(x.nodes))
	for index, node := range x.nodes {
		x.abbreviated[index] = abbreviatedNode{x.abbreviateKey(node.keys.Start), x.abbreviateEnd(node.keys.End), x.abbreviateEnd(node.subtreeEnd)}
	}
}

func (x *rangeIndex) visitContaining(key []byte, visit func(*cursor)) {
	x.visitSubtree(0, len(x.nodes), key, x.abbreviateKey(key), visit)
}

// visitSubtree reads a node only if one of its abbreviated bounds equals abbreviatedKey.
func (x *rangeIndex) visitSubtree(low, high int, key []byte, abbreviatedKey uint64, visit func(*cursor)) {
	for low < high {
		middle := (low + high) / 2
		root, bounds := &x.nodes[middle], &x.abbreviated[middle]
		if abbreviatedKey < bounds.start || abbreviatedKey == bounds.start && bytes.Compare(key, root.keys.Start) < 0 {
			high = middle
			continue
		}
		if abbreviatedKey > bounds.subtreeEnd || abbreviatedKey == bounds.subtreeEnd && !root.hasSubtreeAfter(key) {
			return
		}
		x.visitSubtree(low, middle, key, abbreviatedKey, visit)
		if abbreviatedKey < bounds.end || abbreviatedKey == bounds.end && root.keys.EndsAfter(key) {
			visit(x.cursors[middle])
		}
		low = middle + 1
	}
}
