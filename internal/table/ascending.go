package table

import (
	"bytes"
	"slices"

	"github.com/muralto/cutline/internal/cpucache"
	"github.com/muralto/cutline/internal/record"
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
}

// leafSearch is the state of one binary search. ids holds the remaining candidates.
type leafSearch struct {
	key       []byte
	leaf      *leaf
	ids       []recordID
	successor *recordID
}

// Prepare starts a batch of keys, which must be strictly ascending. Until the batch ends,
// the table may change only through its Put, in the order of keys.
func (b *AscendingBatch) Prepare(table *Table, keys [][]byte) {
	var prefetcher Prefetcher
	for _, key := range keys {
		prefetcher.AddKey(table, key)
	}
	prefetcher.LoadBatch()
	*b = AscendingBatch{table: table}
	x := &table.ordered
	if x.leaves.GetLength() == 0 || bytes.Compare(keys[0], x.highestKey) > 0 {
		return
	}
	last := len(keys) - 1
	var storage [PrefetchBatchSize]leafSearch
	if firstLeaf := x.findLeaf(keys[0]); firstLeaf == x.findLeaf(keys[last]) {
		x.runSearches(append(storage[:0], leafSearch{key: keys[0], leaf: firstLeaf, successor: &b.successors[0]}))
		if successor := b.successors[0]; successor == 0 || bytes.Compare(keys[last], x.records.getKey(successor)) < 0 {
			// All keys fall between the same two records.
			for index := range keys {
				b.successors[index] = successor
			}
			return
		}
	}
	searches := storage[:0]
	var existing record.Record
	for index, key := range keys {
		if b.successors[index] = 0; !table.Find(key, &existing).Exists() {
			searches = append(searches, leafSearch{key: key, leaf: x.findLeaf(key), successor: &b.successors[index]})
			cpucache.PrefetchValue(searches[len(searches)-1].leaf)
		}
	}
	x.runSearches(searches)
}

// Put is Table.Put for the key at index.
func (b *AscendingBatch) Put(index int, entry Entry, row *record.Record) {
	b.table.putBefore(b.successors[index], entry, row)
}

func (x *orderedIndex) findLeaf(key []byte) *leaf {
	node := x.root
	for range x.height {
		current := x.innerNodes[node]
		node = current.children[current.findChildIndex(key)].node
	}
	return x.getLeaf(node)
}

// runSearches sets each successor whose leaf has a record with at least its key.
func (x *orderedIndex) runSearches(searches []leafSearch) {
	for index := range searches {
		searches[index].ids = searches[index].leaf.getIDs()
	}
	for {
		if searches = slices.DeleteFunc(searches, func(search leafSearch) bool { return len(search.ids) == 0 }); len(searches) == 0 {
			return
		}
		for index := range searches {
			ids := searches[index].ids
			cpucache.PrefetchValue(x.records.getLocation(ids[len(ids)/2]))
		}
		for index := range searches {
			ids := searches[index].ids
			cpucache.PrefetchSlice(x.records.getSlot(ids[len(ids)/2]), min(keyOffset+uintptr(len(searches[index].key)), maxPrefetchBytes))
		}
		for index := range searches {
			search := &searches[index]
			if middle := len(search.ids) / 2; bytes.Compare(x.records.getKey(search.ids[middle]), search.key) >= 0 {
				*search.successor, search.ids = search.ids[middle], search.ids[:middle]
			} else {
				search.ids = search.ids[middle+1:]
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
