package table

import (
	"bytes"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// unknownSuccessor makes an insertion search its leaf.
const unknownSuccessor = ^recordID(0)

// AscendingBatch stores up to PrefetchBatchSize records in ascending key order, faster than
// Put: it searches the ordered index for all keys in lockstep, so that their cache misses
// overlap (journal/bulk-writes.md).
type AscendingBatch struct {
	table *Table
	// successors holds, for each absent key, the record that follows it in its leaf, or 0.
	// Only lower keys are inserted before it, so that record remains its successor.
	successors [PrefetchBatchSize]recordID
	// leaves holds the leaf of each absent key, if hasLeaves is set. It remains valid unless
	// it is splitLeaf, since the keys of a leaf are consecutive.
	leaves    [PrefetchBatchSize]nodeID
	hasLeaves bool
	splitLeaf nodeID
}

var prefetcherPool = sync.Pool{New: func() any { return new(Prefetcher) }}

// noLeaf is not the ID of a leaf.
const noLeaf = ^nodeID(0)

// leafFinder finds the leaves of ascending keys. It descends from the root only when a key
// is beyond the parent of the previous leaf.
type leafFinder struct {
	index *orderedIndex
	// parent holds the keys below parentEnd, or all further ones if that is nil.
	parent     *innerNode
	parentEnd  []byte
	childIndex int
}

func (f *leafFinder) findLeaf(key []byte) nodeID {
	x := f.index
	switch {
	case x.height == 0:
		return x.root
	case f.parent == nil || f.parentEnd != nil && bytes.Compare(key, f.parentEnd) >= 0:
		f.parent, f.parentEnd = x.innerNodes[x.root], nil
		for range x.height - 1 {
			childIndex := f.parent.findChildIndex(key)
			if childIndex+1 < len(f.parent.children) {
				f.parentEnd = f.parent.getSeparator(childIndex + 1)
			}
			f.parent = x.innerNodes[f.parent.children[childIndex].node]
		}
		f.childIndex = f.parent.findChildIndex(key)
	default:
		f.childIndex = f.parent.findChildIndexFrom(f.childIndex, key)
	}
	return f.parent.children[f.childIndex].node
}

// findChildIndexFrom is findChildIndex for a key that is usually in or near the child at low, and never before it.
func (n *innerNode) findChildIndexFrom(low int, key []byte) int {
	step := 1
	for ; low+step < len(n.children) && bytes.Compare(n.getSeparator(low+step), key) <= 0; step *= 2 {
		low += step
	}
	for step /= 2; step > 0; step /= 2 {
		if low+step < len(n.children) && bytes.Compare(n.getSeparator(low+step), key) <= 0 {
			low += step
		}
	}
	return low
}

// leafSearch is the state of one binary search. ids holds the remaining candidates.
type leafSearch struct {
	key       []byte
	leaf      *leaf
	ids       []recordID
	successor *recordID
	// location and slot are those of the middle candidate.
	location *location
	slot     []byte
}

// Prepare starts a batch of keys, which must be strictly ascending. Until the batch ends,
// the table may change only through its Put, in the order of keys.
func (b *AscendingBatch) Prepare(table *Table, keys [][]byte) {
	prefetcher := prefetcherPool.Get().(*Prefetcher)
	for _, key := range keys {
		prefetcher.AddKey(table, key)
	}
	prefetcher.LoadBatch()
	prefetcherPool.Put(prefetcher)
	*b = AscendingBatch{table: table, splitLeaf: noLeaf}
	x := &table.ordered
	if x.leaves.GetLength() == 0 || bytes.Compare(keys[0], x.highestKey) > 0 {
		return
	}
	last := len(keys) - 1
	var storage [PrefetchBatchSize]leafSearch
	b.hasLeaves = true
	finder := leafFinder{index: x}
	firstLeaf := finder.findLeaf(keys[0])
	if lastFinder := finder; firstLeaf == lastFinder.findLeaf(keys[last]) {
		x.runSearches(append(storage[:0], leafSearch{key: keys[0], leaf: x.getLeaf(firstLeaf), successor: &b.successors[0]}))
		if successor := b.successors[0]; successor == 0 || bytes.Compare(keys[last], x.records.getKey(successor)) < 0 {
			// All keys fall between the same two records.
			for index := range keys {
				b.successors[index], b.leaves[index] = successor, firstLeaf
			}
			return
		}
	}
	searches := storage[:0]
	var existing record.Record
	for index, key := range keys {
		if b.successors[index] = 0; !table.Find(key, &existing).Exists() {
			b.leaves[index] = finder.findLeaf(key)
			searches = append(searches, leafSearch{key: key, leaf: x.getLeaf(b.leaves[index]), successor: &b.successors[index]})
			cpucache.PrefetchValue(searches[len(searches)-1].leaf)
		}
	}
	x.runSearches(searches)
}

// Put is Table.Put for the key at index.
func (b *AscendingBatch) Put(index int, entry Entry, row *record.Record) {
	t, successor := b.table, b.successors[index]
	if entry.Exists() || !b.hasLeaves || b.leaves[index] == b.splitLeaf {
		t.putBefore(successor, entry, row)
		return
	}
	x := &t.ordered
	current := x.getLeaf(b.leaves[index])
	if current.count == leafCapacity-1 {
		b.splitLeaf = b.leaves[index]
		t.putBefore(successor, entry, row)
		return
	}
	id := t.records.addRecord(row)
	t.hashed.Insert(entry.hash, id)
	if successor == 0 && bytes.Compare(row.Key, x.highestKey) > 0 {
		x.highestKey = append(x.highestKey[:0], row.Key...)
	}
	current.count = uint16(len(slices.Insert(current.getIDs(), findSuccessorIndex(current, successor), id)))
}

// startStep prefetches the location of the middle candidate of search, and reports whether there is one.
func (x *orderedIndex) startStep(search *leafSearch) bool {
	if len(search.ids) == 0 {
		return false
	}
	search.location = x.records.getLocation(search.ids[len(search.ids)/2])
	cpucache.PrefetchValue(search.location)
	return true
}

// runSearches sets each successor whose leaf has a record with at least its key.
func (x *orderedIndex) runSearches(searches []leafSearch) {
	// running holds indexes, because an appended pointer would move searches to the heap.
	var storage [PrefetchBatchSize]int
	running := storage[:0]
	for index := range searches {
		searches[index].ids = searches[index].leaf.getIDs()
		if x.startStep(&searches[index]) {
			running = append(running, index)
		}
	}
	for len(running) > 0 {
		for _, index := range running {
			search := &searches[index]
			search.slot = x.records.getSlotAt(*search.location)
			cpucache.PrefetchSlice(search.slot, min(keyOffset+uintptr(len(search.key)), maxPrefetchBytes))
		}
		stepped := running
		running = running[:0]
		for _, index := range stepped {
			search := &searches[index]
			if middle := len(search.ids) / 2; bytes.Compare(decodeKey(search.slot), search.key) >= 0 {
				*search.successor, search.ids = search.ids[middle], search.ids[:middle]
			} else {
				search.ids = search.ids[middle+1:]
			}
			if x.startStep(search) {
				running = append(running, index)
			}
		}
	}
}

// findSuccessorIndex returns the index of successor in current. If a split has moved it to
// another leaf, or if it is 0, every record of current is lower than the new key.
func findSuccessorIndex(current *leaf, successor recordID) int {
	if successor != 0 {
		if index := slices.Index(current.getIDs(), successor); index >= 0 {
			return index
		}
	}
	return int(current.count)
}
