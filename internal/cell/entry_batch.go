package cell

import (
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/storage/table"
)

const (
	// prefetchedCommandCount is the number of commands whose cache misses overlap.
	prefetchedCommandCount = 64
	// maxRetainedCommands bounds the memory that an empty EntryBatch keeps.
	maxRetainedCommands = 1 << 14
)

// EntryBatch decodes committed entries of any cells, and loads what their commands access into the CPU cache.
// An entry often has one command, whose chain of cache misses would overlap with no other
// (journal/apply-batches.md). A batch changes no result. It reads all its cells, so no other goroutine may change
// one from its AddEntry until the Apply of the last entry, or DropEntries. The zero EntryBatch is empty.
type EntryBatch struct {
	entries []DecodedEntry
	// takenCount is the length of the prefix of entries that TakeEntry has returned or skipped.
	takenCount int
	// commands holds those of all entries, and cells the cell of each.
	commands []command
	cells    []*Cell
	// prefetchedCount is the length of the prefix of commands that needs no prefetching.
	prefetchedCount int

	tables table.Prefetcher
	memory cpucache.Batch
}

var entryBatchPool = sync.Pool{New: func() any { return new(EntryBatch) }}

// DecodedEntry is an entry of an EntryBatch.
type DecodedEntry struct {
	batch *EntryBatch
	cell  *Cell
	data  []byte
	// number is the Cell.entryCount at which the entry is the next one of cell.
	number uint64
	time   int64
	// The commands of the entry are batch.commands[start:end].
	start, end int
	err        error
}

// AddEntry announces the entry in data, which must not change until cell has applied it. The entries of one
// cell must be added consecutively, from its next one on. The first call after TakeEntry starts a new batch.
func (b *EntryBatch) AddEntry(cell *Cell, data []byte) {
	if b.takenCount > 0 {
		b.DropEntries()
	}
	b.entries = append(b.entries, DecodedEntry{batch: b, cell: cell, data: data})
	cpucache.AddValue(&b.memory, cell)
	cpucache.AddSlice(&b.memory, data, decodeAheadBytes)
}

// TakeEntry returns the next entry of cell, which is in data. The caller applies it before it uses b again. An
// entry that was not announced replaces the batch.
//
// A replica may pause instead of applying an announced entry, and apply it later without b. The memory of that
// entry may then hold a later one, so the address of data alone does not identify an entry.
func (b *EntryBatch) TakeEntry(cell *Cell, data []byte) *DecodedEntry {
	if b.takenCount == 0 {
		b.decodeEntries()
	}
	for b.takenCount < len(b.entries) && !b.entries[b.takenCount].isNextEntry(cell, data) {
		b.takenCount++
	}
	if b.takenCount == len(b.entries) {
		b.DropEntries()
		b.AddEntry(cell, data)
		b.decodeEntries()
	}
	entry := &b.entries[b.takenCount]
	b.takenCount++
	// The caller may hold a lock during Apply, which prefetches only the later parts of a long entry.
	if entry.end > b.prefetchedCount {
		b.prefetchCommands(max(entry.start, b.prefetchedCount))
	}
	return entry
}

func (e *DecodedEntry) isNextEntry(cell *Cell, data []byte) bool {
	hasSameData := len(e.data) == len(data) && len(data) > 0 && &e.data[0] == &data[0]
	return e.cell == cell && e.number == cell.entryCount && hasSameData
}

// CountCommands returns 0 if e is compressed.
func (e *DecodedEntry) CountCommands() int { return e.end - e.start }

// Apply is Cell.Apply for e.
func (e *DecodedEntry) Apply(observer Observer) error {
	err := e.cell.applyEntry(e, observer)
	if b := e.batch; b.takenCount == len(b.entries) {
		b.DropEntries()
	}
	return err
}

// DropEntries empties b. It must follow if an announced entry is not applied.
func (b *EntryBatch) DropEntries() {
	clear(b.entries)
	clear(b.commands)
	clear(b.cells)
	b.entries = b.entries[:0]
	b.commands = b.commands[:0]
	b.cells = b.cells[:0]
	if cap(b.commands) > maxRetainedCommands {
		b.commands = nil
		b.cells = nil
	}
	b.takenCount = 0
	b.prefetchedCount = 0
}

func (b *EntryBatch) decodeEntries() {
	b.memory.PrefetchRanges()
	for index := range b.entries {
		b.entries[index].cell.addHeaders(&b.memory)
	}
	b.memory.PrefetchRanges()
	for index := range b.entries {
		entry := &b.entries[index]
		entry.number = entry.cell.entryCount
		if index > 0 && b.entries[index-1].cell == entry.cell {
			entry.number = b.entries[index-1].number + 1
		}
		entry.start = len(b.commands)
		if !IsLossEntry(entry.data) && !IsCompressedEntry(entry.data) {
			entry.time, b.commands, entry.err = decodeEntry(entry.data, b.commands)
		}
		entry.end = len(b.commands)
		for len(b.cells) < entry.end {
			b.cells = append(b.cells, entry.cell)
		}
	}
}

// addHeaders adds the objects that each command reaches directly from c to batch.
func (c *Cell) addHeaders(batch *cpucache.Batch) {
	c.table.AddHeader(batch)
	cpucache.AddSlice(batch, c.keys.Start, cpucache.LineBytes)
	cpucache.AddSlice(batch, c.keys.End, cpucache.LineBytes)
	c.results.addRecentBucket(batch)
}

// getCommand returns the command at index, after it has been prefetched.
func (b *EntryBatch) getCommand(index int) *command {
	if index >= b.prefetchedCount {
		b.prefetchCommands(index)
	}
	return &b.commands[index]
}

func (b *EntryBatch) prefetchCommands(start int) {
	b.prefetchedCount = min(start+prefetchedCommandCount, len(b.commands))
	commands := b.commands[start:b.prefetchedCount]
	cells := b.cells[start:b.prefetchedCount]
	for index, cell := range cells {
		if index == 0 || cell != cells[index-1] {
			cell.results.addDirectory(&b.memory)
		}
		commands[index].addKey(&b.tables, cell.table)
	}
	b.memory.PrefetchRanges()
	b.tables.LoadBatch()
	for index, cell := range cells {
		cell.results.addOutcomeMemory(&b.memory, &commands[index].request)
	}
	b.memory.PrefetchRanges()
}

// addKey adds the access of c to records to the batch of prefetcher.
func (c *command) addKey(prefetcher *table.Prefetcher, records *table.Table) {
	const typicalCounterBytes = 3
	switch c.operationType {
	case cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationResolve:
		prefetcher.AddPut(records, c.key, len(c.value))
	case cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		prefetcher.AddPut(records, c.key, typicalCounterBytes)
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE:
		prefetcher.AddDelete(records, c.key)
	default:
		prefetcher.AddKey(records, c.key)
	}
}
