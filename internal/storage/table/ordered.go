package table

import (
	"bytes"
	"slices"
	"sort"

	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	// A node splits when it reaches its capacity.
	leafCapacity  = 127
	innerCapacity = 64
	// searchStride is about the square root of leafCapacity.
	searchStride = 11
	// scanBatchSize is the number of records that a scan prefetches together.
	scanBatchSize = 24
)

// nodeID is an index in orderedIndex.leaves at height 0, and in innerNodes above.
type nodeID = uint32

// leaf is a pointer-free B+ tree leaf of 512 bytes. It may be empty.
type leaf struct {
	count uint16
	// nextIndex follows the index of the last searched insertion, and isSequential is set if that insertion directly
	// followed the one before it. Both are only hints, which other changes of the leaf do not update.
	nextIndex    uint8
	isSequential bool
	ids          [leafCapacity]recordID
}

func (l *leaf) getIDs() []recordID { return l.ids[:l.count] }

func (l *leaf) appendIDs(ids []recordID) { l.count += uint16(copy(l.ids[l.count:], ids)) }

// orderedIndex is a B+ tree of record IDs in key order. Leaves hold no key bytes,
// so a key costs about 6 bytes whatever its length.
type orderedIndex struct {
	records *recordStore
	// root is valid unless leaves is empty.
	root       nodeID
	height     int
	leaves     arena.Vector[leaf]
	innerNodes []*innerNode
	// Unused nodes are empty.
	unusedLeaves, unusedInnerNodes []nodeID
	// highestKey is the highest key ever inserted, so no separator exceeds it.
	highestKey     []byte
	separatorBytes int64
}

func newOrderedIndex(records *recordStore) orderedIndex {
	return orderedIndex{records: records, leaves: arena.NewVector[leaf](records.memory, 0)}
}

// getLeaf returns a pointer that is valid until the next allocateNode.
func (x *orderedIndex) getLeaf(node nodeID) *leaf { return x.leaves.GetElement(int(node)) }

func (x *orderedIndex) getUnusedNodes(height int) *[]nodeID {
	if height == 0 {
		return &x.unusedLeaves
	}
	return &x.unusedInnerNodes
}

func (x *orderedIndex) allocateNode(height int) (node nodeID) {
	switch unused := x.getUnusedNodes(height); {
	case len(*unused) > 0:
		node, *unused = (*unused)[len(*unused)-1], (*unused)[:len(*unused)-1]
		return node
	case height == 0:
		x.leaves.Append(leaf{})
		return nodeID(x.leaves.GetLength() - 1)
	default:
		x.innerNodes = append(x.innerNodes, &innerNode{})
		return nodeID(len(x.innerNodes) - 1)
	}
}

func (x *orderedIndex) freeNode(node nodeID, height int) {
	if height == 0 {
		x.getLeaf(node).count = 0
	} else {
		*x.innerNodes[node] = innerNode{}
	}
	unused := x.getUnusedNodes(height)
	*unused = append(*unused, node)
}

func (x *orderedIndex) getFanOut(node nodeID, height int) int {
	if height == 0 {
		return int(x.getLeaf(node).count)
	}
	return len(x.innerNodes[node].children)
}

func getCapacity(height int) int {
	if height == 0 {
		return leafCapacity
	}
	return innerCapacity
}

// findIDIndex returns the index of the first ID in current whose key is at least key.
// It searches every searchStride-th ID, then one stride, and prefetches the candidates
// of each step together: a plain binary search waits for seven records in turn.
func (x *orderedIndex) findIDIndex(current *leaf, key []byte) int {
	cpucache.PrefetchValue(current)
	ids := current.getIDs()
	x.records.prefetchSlots(ids, searchStride, keyOffset+uintptr(len(key)))
	start := x.countLowerKeys(ids, searchStride, key)
	ids = selectStride(ids, start)
	x.records.prefetchSlots(ids, 1, keyOffset+uintptr(len(key)))
	return start + x.countLowerKeys(ids, 1, key)
}

// findInsertionIndex is findIDIndex for a key that the caller then inserts. While keys ascend within one prefix, as
// the events and the versions of a namespace do, it reads two records instead of about twenty.
func (x *orderedIndex) findInsertionIndex(current *leaf, key []byte) int {
	index := int(current.nextIndex)
	if !current.isSequential || !x.belongsAt(current.getIDs(), index, key) {
		index = x.findIDIndex(current, key)
		current.isSequential = index == int(current.nextIndex)
	}
	current.nextIndex = uint8(index + 1)
	return index
}

// belongsAt reports whether exactly the first index of ids have keys below key. index must be positive.
func (x *orderedIndex) belongsAt(ids []recordID, index int, key []byte) bool {
	if index > len(ids) || bytes.Compare(x.records.getKey(ids[index-1]), key) >= 0 {
		return false
	}
	return index == len(ids) || bytes.Compare(x.records.getKey(ids[index]), key) >= 0
}

// countLowerKeys returns the number of ids whose keys are below key, rounded down to a multiple of stride.
func (x *orderedIndex) countLowerKeys(ids []recordID, stride int, key []byte) int {
	return stride * sort.Search(len(ids)/stride, func(index int) bool {
		return bytes.Compare(x.records.getKey(ids[(index+1)*stride-1]), key) >= 0
	})
}

// selectStride returns the IDs that remain candidates once countLowerKeys has returned start for searchStride.
func selectStride(ids []recordID, start int) []recordID {
	return ids[start:min(start+searchStride-1, len(ids))]
}

func (x *orderedIndex) isHighestKey(key []byte) bool { return bytes.Compare(key, x.highestKey) > 0 }

func (x *orderedIndex) insertKey(key []byte, id, successor recordID) {
	if x.leaves.GetLength() == 0 {
		x.root = x.allocateNode(0)
	}
	isHighest := x.isHighestKey(key)
	if isHighest {
		x.highestKey = append(x.highestKey[:0], key...)
	}
	if x.insertBelow(x.root, x.height, key, id, successor, isHighest) {
		previousRoot := x.root
		x.height++
		x.root = x.allocateNode(x.height)
		x.innerNodes[x.root].children = []child{{node: previousRoot}}
		x.splitChild(x.innerNodes[x.root], 0, x.height-1, isHighest)
	}
}

// insertBelow inserts id into the subtree of node, and reports whether node must split.
func (x *orderedIndex) insertBelow(node nodeID, height int, key []byte, id, successor recordID, isHighest bool) (isFull bool) {
	if height == 0 {
		current := x.getLeaf(node)
		var index int
		switch {
		case isHighest:
			index = int(current.count)
		case successor == unknownSuccessor:
			index = x.findInsertionIndex(current, key)
		default:
			index = findSuccessorIndex(current, successor)
		}
		current.count = uint16(len(slices.Insert(current.getIDs(), index, id)))
		return current.count == leafCapacity
	}
	current := x.innerNodes[node]
	index := len(current.children) - 1
	if !isHighest {
		index = current.findChildIndex(key)
	}
	if x.insertBelow(current.children[index].node, height-1, key, id, successor, isHighest) {
		x.splitChild(current, index, height-1, isHighest)
	}
	return len(current.children) == innerCapacity
}

// splitChild splits the full child of parent at index. height is that of the child.
func (x *orderedIndex) splitChild(parent *innerNode, index, height int, isAscending bool) {
	keptCount := getCapacity(height) / 2
	if isAscending {
		// An ascending load leaves nodes nearly full, with room for later inserts.
		keptCount = getCapacity(height) * 7 / 8
	}
	leftID, rightID := parent.children[index].node, x.allocateNode(height)
	if height > 0 {
		left := x.innerNodes[leftID]
		x.innerNodes[rightID].appendChildren(nil, left, keptCount)
		parent.insertChild(index+1, left.getSeparator(keptCount), rightID)
		left.truncateChildren(keptCount)
		return
	}
	left := x.getLeaf(leftID)
	separator := getShortestSeparator(x.records.getKey(left.ids[keptCount-1]), x.records.getKey(left.ids[keptCount]))
	x.getLeaf(rightID).appendIDs(left.getIDs()[keptCount:])
	left.count = uint16(keptCount)
	parent.insertChild(index+1, separator, rightID)
	x.separatorBytes += int64(len(separator)) + childBytes
}

// getShortestSeparator returns the shortest prefix of high that exceeds low.
func getShortestSeparator(low, high []byte) []byte {
	length := 0
	for length < len(low) && low[length] == high[length] {
		length++
	}
	return high[:length+1]
}

// deleteAdjacent removes the first of entries and those that directly follow it in its leaf, and returns their number.
func (x *orderedIndex) deleteAdjacent(entries []Entry) (deletedCount int) {
	deletedCount = x.deleteBelow(x.root, x.height, x.records.getKey(entries[0].id), entries)
	for ; x.height > 0 && x.getFanOut(x.root, x.height) == 1; x.height-- {
		previousRoot := x.root
		x.root = x.innerNodes[previousRoot].children[0].node
		x.freeNode(previousRoot, x.height)
	}
	x.removeUnusedLeaves()
	return deletedCount
}

func (x *orderedIndex) deleteBelow(node nodeID, height int, key []byte, entries []Entry) (deletedCount int) {
	if height == 0 {
		current := x.getLeaf(node)
		cpucache.PrefetchValue(current)
		ids := current.getIDs()
		start := slices.Index(ids, entries[0].id)
		for deletedCount < min(len(entries), len(ids)-start) && ids[start+deletedCount] == entries[deletedCount].id {
			deletedCount++
		}
		current.count = uint16(len(slices.Delete(ids, start, start+deletedCount)))
		return deletedCount
	}
	current := x.innerNodes[node]
	index := current.findChildIndex(key)
	childID := current.children[index].node
	deletedCount = x.deleteBelow(childID, height-1, key, entries)
	if x.getFanOut(childID, height-1) < getCapacity(height-1)/3 && !x.mergeChildren(current, index, height-1) {
		x.mergeChildren(current, index-1, height-1)
	}
	return deletedCount
}

// mergeChildren merges the children of parent at index and index+1, if both exist
// and fit in one node. height is that of the children.
func (x *orderedIndex) mergeChildren(parent *innerNode, index, height int) (isMerged bool) {
	if index < 0 || index+1 >= len(parent.children) {
		return false
	}
	left, separator, right := parent.children[index].node, parent.getSeparator(index+1), parent.children[index+1].node
	if x.getFanOut(left, height)+x.getFanOut(right, height) >= getCapacity(height) {
		return false
	}
	if height == 0 {
		x.getLeaf(left).appendIDs(x.getLeaf(right).getIDs())
		x.separatorBytes -= int64(len(separator)) + childBytes
	} else {
		x.innerNodes[left].appendChildren(separator, x.innerNodes[right], 0)
	}
	x.freeNode(right, height)
	parent.deleteChild(index + 1)
	return true
}

// visitFrom calls visit for the IDs whose keys are at least start, in key order, until
// it returns false.
func (x *orderedIndex) visitFrom(start []byte, visit func(recordID) bool) {
	if x.leaves.GetLength() > 0 {
		x.visitBelow(x.root, x.height, start, visit)
	}
}

func (x *orderedIndex) visitBelow(node nodeID, height int, start []byte, visit func(recordID) bool) (shouldContinue bool) {
	if height > 0 {
		current := x.innerNodes[node]
		for _, next := range current.children[current.findChildIndex(start):] {
			if !x.visitBelow(next.node, height-1, start, visit) {
				return false
			}
			start = nil
		}
		return true
	}
	current, index := x.getLeaf(node), 0
	if len(start) > 0 {
		index = x.findIDIndex(current, start)
	}
	for batch := range slices.Chunk(current.getIDs()[index:], scanBatchSize) {
		x.records.prefetchSlots(batch, 1, maxPrefetchBytes)
		for _, id := range batch {
			if !visit(id) {
				return false
			}
		}
	}
	return true
}

// getMemoryBytes assumes that the arrays of inner nodes are half full.
func (x *orderedIndex) getMemoryBytes() int64 { return x.leaves.GetMemoryBytes() + 2*x.separatorBytes }

func (x *orderedIndex) releaseMemory() {
	x.leaves.Release()
	*x = newOrderedIndex(x.records)
}
