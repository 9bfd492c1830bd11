package table

import (
	"bytes"
	"slices"
	"sort"
	"unsafe"
)

const (
	// maxFanOut is the most IDs in a leaf, and the most children of an inner node.
	maxFanOut = 127
	// searchStride is about the square root of maxFanOut.
	searchStride = 11
	leafBytes    = int64(unsafe.Sizeof(node{})) + (maxFanOut+1)*int64(unsafe.Sizeof(recordID(0)))
	// separatorOverheadBytes approximates the cost of a separator in its inner node.
	separatorOverheadBytes = 64
)

// node is a B+ tree node. A leaf has only ids, and may be empty. In an inner node,
// children[i] holds the keys in [separators[i-1], separators[i]).
type node struct {
	ids        []recordID
	separators [][]byte
	children   []*node
}

// orderedIndex is a B+ tree of record IDs in key order. Leaves hold no key bytes,
// so a key costs about 6 bytes whatever its length.
type orderedIndex struct {
	records *recordStore
	root    *node
	// highestKey is the highest key ever inserted, so no separator exceeds it.
	highestKey  []byte
	memoryBytes int64
}

func (n *node) isLeaf() bool { return len(n.children) == 0 }

func (n *node) getFanOut() int { return len(n.ids) + len(n.children) }

func (n *node) findChildIndex(key []byte) int {
	return sort.Search(len(n.separators), func(index int) bool { return bytes.Compare(n.separators[index], key) > 0 })
}

// findIDIndex returns the index of the first ID in leaf whose key is at least key.
// It searches every searchStride-th ID, then one stride, and loads the candidates of
// each step together: a plain binary search waits for seven records in turn.
func (x *orderedIndex) findIDIndex(leaf *node, key []byte) int {
	countLowerKeys := func(ids []recordID, stride int) int {
		x.records.loadKeys(ids, stride)
		return stride * sort.Search(len(ids)/stride, func(index int) bool {
			return bytes.Compare(x.records.getKey(ids[(index+1)*stride-1]), key) >= 0
		})
	}
	start := countLowerKeys(leaf.ids, searchStride)
	return start + countLowerKeys(leaf.ids[start:min(start+searchStride-1, len(leaf.ids))], 1)
}

func (x *orderedIndex) newLeaf() *node {
	x.memoryBytes += leafBytes
	return &node{ids: make([]recordID, 0, maxFanOut+1)}
}

func (x *orderedIndex) insertKey(key []byte, id recordID) {
	if x.root == nil {
		x.root = x.newLeaf()
	}
	isHighest := bytes.Compare(key, x.highestKey) > 0
	if isHighest {
		x.highestKey = append(x.highestKey[:0], key...)
	}
	if separator, right := x.insertBelow(x.root, key, id, isHighest); right != nil {
		x.root = &node{separators: [][]byte{separator}, children: []*node{x.root, right}}
	}
}

// insertBelow inserts id into the subtree of current, and returns the new right
// sibling of current if it split.
func (x *orderedIndex) insertBelow(current *node, key []byte, id recordID, isHighest bool) (separator []byte, right *node) {
	if current.isLeaf() {
		index := len(current.ids)
		if !isHighest {
			index = x.findIDIndex(current, key)
		}
		current.ids = slices.Insert(current.ids, index, id)
	} else {
		index := len(current.separators)
		if !isHighest {
			index = current.findChildIndex(key)
		}
		if separator, right := x.insertBelow(current.children[index], key, id, isHighest); right != nil {
			current.separators = slices.Insert(current.separators, index, separator)
			current.children = slices.Insert(current.children, index+1, right)
		}
	}
	switch {
	case current.getFanOut() <= maxFanOut:
		return nil, nil
	case isHighest:
		// An ascending load leaves nodes nearly full, with room for later inserts.
		return x.splitNode(current, maxFanOut*7/8)
	default:
		return x.splitNode(current, current.getFanOut()/2)
	}
}

// splitNode moves all but the first keptCount elements of left to a new node.
func (x *orderedIndex) splitNode(left *node, keptCount int) (separator []byte, right *node) {
	if left.isLeaf() {
		separator = getShortestSeparator(x.records.getKey(left.ids[keptCount-1]), x.records.getKey(left.ids[keptCount]))
		x.memoryBytes += int64(len(separator)) + separatorOverheadBytes
		right = x.newLeaf()
		left.ids, right.ids = left.ids[:keptCount], append(right.ids, left.ids[keptCount:]...)
		return separator, right
	}
	separator = left.separators[keptCount-1]
	right = &node{separators: slices.Clone(left.separators[keptCount:]), children: slices.Clone(left.children[keptCount:])}
	left.separators = slices.Delete(left.separators, keptCount-1, len(left.separators))
	left.children = slices.Delete(left.children, keptCount, len(left.children))
	return separator, right
}

// getShortestSeparator copies the shortest prefix of high that exceeds low.
func getShortestSeparator(low, high []byte) []byte {
	length := 0
	for length < len(low) && low[length] == high[length] {
		length++
	}
	return bytes.Clone(high[:length+1])
}

func (x *orderedIndex) deleteKey(key []byte, id recordID) {
	x.deleteBelow(x.root, key, id)
	for len(x.root.children) == 1 {
		x.root = x.root.children[0]
	}
}

func (x *orderedIndex) deleteBelow(current *node, key []byte, id recordID) {
	if current.isLeaf() {
		index := slices.Index(current.ids, id)
		current.ids = slices.Delete(current.ids, index, index+1)
		return
	}
	index := current.findChildIndex(key)
	x.deleteBelow(current.children[index], key, id)
	if current.children[index].getFanOut() < maxFanOut/3 && !x.mergeChildren(current, index) {
		x.mergeChildren(current, index-1)
	}
}

// mergeChildren merges the children of parent at index and index+1, if both exist
// and fit in one node.
func (x *orderedIndex) mergeChildren(parent *node, index int) (isMerged bool) {
	if index < 0 || index >= len(parent.separators) {
		return false
	}
	left, separator, right := parent.children[index], parent.separators[index], parent.children[index+1]
	if left.getFanOut()+right.getFanOut() > maxFanOut {
		return false
	}
	if left.isLeaf() {
		left.ids = append(left.ids, right.ids...)
		x.memoryBytes -= leafBytes + int64(len(separator)) + separatorOverheadBytes
	} else {
		left.separators = append(append(left.separators, separator), right.separators...)
		left.children = append(left.children, right.children...)
	}
	parent.separators = slices.Delete(parent.separators, index, index+1)
	parent.children = slices.Delete(parent.children, index+1, index+2)
	return true
}

// visitFrom calls visit for the IDs below current whose keys are at least start,
// in key order. It returns false as soon as visit does.
func (x *orderedIndex) visitFrom(current *node, start []byte, visit func(recordID) bool) bool {
	if current == nil {
		return true
	}
	if !current.isLeaf() {
		for _, child := range current.children[current.findChildIndex(start):] {
			if !x.visitFrom(child, start, visit) {
				return false
			}
			start = nil
		}
		return true
	}
	ids := current.ids
	if len(start) > 0 {
		ids = ids[x.findIDIndex(current, start):]
	}
	for _, id := range ids {
		if !visit(id) {
			return false
		}
	}
	return true
}
