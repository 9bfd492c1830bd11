package table

import (
	"bytes"
	"slices"
	"unsafe"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

// innerNode is a B+ tree node above the leaves. Child i holds the keys from separator
// i up to separator i+1. Separator 0 is empty.
type innerNode struct {
	children []child
	// separators holds the concatenated separators, so a node is two heap objects.
	separators []byte
}

// child is a node, and the offset in innerNode.separators at which its separator ends.
type child struct {
	node         nodeID
	separatorEnd uint32
}

const (
	childBytes           = int64(unsafe.Sizeof(child{}))
	maxNodePrefetchBytes = 32 * cpucache.LineBytes
)

// getSeparator requires index > 0.
func (n *innerNode) getSeparator(index int) []byte {
	return n.separators[n.children[index-1].separatorEnd:n.children[index].separatorEnd]
}

func (n *innerNode) findChildIndex(key []byte) int {
	cpucache.PrefetchSlice(n.children, maxNodePrefetchBytes)
	cpucache.PrefetchSlice(n.separators, maxNodePrefetchBytes)
	low, high := 0, len(n.children)
	for high-low > 1 {
		if middle := (low + high) / 2; bytes.Compare(n.getSeparator(middle), key) <= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// insertChild requires index > 0.
func (n *innerNode) insertChild(index int, separator []byte, node nodeID) {
	start := n.children[index-1].separatorEnd
	n.separators = slices.Insert(n.separators, int(start), separator...)
	n.children = slices.Insert(n.children, index, child{node: node, separatorEnd: start})
	for ; index < len(n.children); index++ {
		n.children[index].separatorEnd += uint32(len(separator))
	}
}

// deleteChild requires index > 0.
func (n *innerNode) deleteChild(index int) {
	start, end := n.children[index-1].separatorEnd, n.children[index].separatorEnd
	n.separators = slices.Delete(n.separators, int(start), int(end))
	n.children = slices.Delete(n.children, index, index+1)
	for ; index < len(n.children); index++ {
		n.children[index].separatorEnd -= end - start
	}
}

// appendChildren appends the children of source from start on, and gives the first of
// them separator.
func (n *innerNode) appendChildren(separator []byte, source *innerNode, start int) {
	for index := start; index < len(source.children); index++ {
		if index > start {
			separator = source.getSeparator(index)
		}
		n.separators = append(n.separators, separator...)
		n.children = append(n.children, child{node: source.children[index].node, separatorEnd: uint32(len(n.separators))})
	}
}

// truncateChildren keeps the first count children.
func (n *innerNode) truncateChildren(count int) {
	n.children, n.separators = n.children[:count], n.separators[:n.children[count-1].separatorEnd]
}
