// Package table holds the latest version of each key of one cell in memory.
//
// Records live in pointer-free size-class slabs, and have IDs that stay the same
// when they move. A hash index serves point operations. An ordered index serves
// ranges, and changes only when a key is inserted or deleted. A deletion keeps the IDs
// of records and of leaves nearly dense, so the indexes shrink with the number of records.
//
// A Table is not safe for concurrent use. The keys and values that it returns
// alias its slabs: they are valid until the next Put, Delete or Release, and must
// not be passed to Put.
package table

import (
	"bytes"
	"iter"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/hashindex"
)

// Table maps keys to records.
type Table struct {
	hashSeed uint64
	hashed   hashindex.Index
	records  recordStore
	ordered  orderedIndex
}

// New returns an empty table. hashSeed affects no result, and should be unknown
// to clients.
func New(hashSeed uint64, memory *arena.Arena) *Table {
	created := &Table{hashSeed: hashSeed, hashed: hashindex.New(memory, 0), records: newRecordStore(memory)}
	created.ordered = newOrderedIndex(&created.records)
	return created
}

// Release returns the memory of the table to its arena, and leaves the table empty.
func (t *Table) Release() {
	t.records.releaseMemory()
	t.hashed.Release()
	t.ordered.releaseMemory()
}

// Entry is the result of Find. It is valid until the next change of the table.
type Entry struct {
	id   recordID
	hash uint32
}

// Exists reports whether the key was found.
func (e Entry) Exists() bool { return e.id != 0 }

// Find looks up key, and stores its record in found if it exists. Passing the
// result to Put or Delete saves them a second lookup.
func (t *Table) Find(key []byte, found *record.Record) Entry {
	hash := t.hashKey(key)
	for id := range t.hashed.ListCandidates(hash) {
		if slot := t.records.getSlot(id); bytes.Equal(decodeKey(slot), key) {
			decodeSlot(slot, found)
			return Entry{id: id, hash: hash}
		}
	}
	return Entry{hash: hash}
}

// Hint names the record that probably has a key. It affects no result, even if it is outdated or of another table.
type Hint struct{ id recordID }

// FindHinted reports whether key exists, and then stores its record in found. With the right hint it neither hashes
// key nor searches the index.
func (t *Table) FindHinted(key []byte, hint Hint, found *record.Record) bool {
	if slot := t.records.findSlot(hint.id); slot != nil && bytes.Equal(decodeKey(slot), key) {
		decodeSlot(slot, found)
		return true
	}
	return t.Find(key, found).Exists()
}

// Put copies row into the table. entry is the result of Find for row.Key. Keys
// that arrive in ascending order skip the search of the ordered index.
func (t *Table) Put(entry Entry, row *record.Record) { t.putBefore(unknownSuccessor, entry, row) }

func (t *Table) putBefore(successor recordID, entry Entry, row *record.Record) {
	if entry.Exists() {
		t.records.replaceRecord(entry.id, row)
		return
	}
	id := t.records.addRecord(row)
	t.hashed.Insert(entry.hash, id)
	t.ordered.insertKey(row.Key, id, successor)
}

// Delete removes the records of entries, which must exist and be in ascending key order. Adjacent records share their
// search of the ordered index.
func (t *Table) Delete(entries ...Entry) {
	for remaining := entries; len(remaining) > 0; {
		remaining = remaining[t.ordered.deleteAdjacent(remaining):]
	}
	for _, entry := range slices.Backward(entries) {
		t.hashed.Delete(entry.hash, entry.id)
		t.records.removeRecord(entry.id)
	}
	t.compactIDs()
}

// Scan yields the records in keys, in key order. The table must not change
// meanwhile, and each record is overwritten by the next.
func (t *Table) Scan(keys keyspace.Range) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) { t.VisitRecords(keys, new(record.Record), yield) }
}

// VisitRecords is Scan without allocations. It decodes each record into row.
func (t *Table) VisitRecords(keys keyspace.Range, row *record.Record, visit func(*record.Record) bool) {
	t.ordered.visitFrom(keys.Start, func(id recordID) bool {
		decodeSlot(t.records.getSlot(id), row)
		return keys.EndsAfter(row.Key) && visit(row)
	})
}

// GetMemoryBytes returns the size of the table in constant time.
func (t *Table) GetMemoryBytes() int64 {
	return t.records.getMemoryBytes() + t.hashed.GetMemoryBytes() + t.ordered.getMemoryBytes()
}

func (t *Table) hashKey(key []byte) uint32 { return uint32(xxh3.HashSeed(key, t.hashSeed)) }
