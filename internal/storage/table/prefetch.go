package table

import (
	"unsafe"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	// PrefetchBatchSize is the number of keys whose cache misses overlap.
	PrefetchBatchSize = 32
	maxPrefetchBytes  = 8 * cpucache.LineBytes
	// typicalVarintBytes is the usual size of the version and the principal in a slot.
	typicalVarintBytes = 2
)

// Prefetcher loads the records of a batch of keys, in any tables, into the CPU
// cache. A lookup is a chain of dependent cache misses; Prefetcher takes each step
// for the whole batch, so that the misses of different keys overlap. It affects no
// result. The zero Prefetcher is empty.
type Prefetcher struct {
	lookups  []pendingLookup
	searches []pendingSearch
	memory   cpucache.Batch
}

type accessKind uint8

const (
	accessRead accessKind = iota
	accessPut
	accessDelete
)

type pendingLookup struct {
	table   *Table
	key     []byte
	address *location
	// hint, if set, receives the first candidate.
	hint *Hint
	hash uint32
	// classIndex estimates the size class of the record that an accessPut writes.
	classIndex uint16
	kind       accessKind
}

// AddKey adds key of table to the batch, ahead of a Find. Neither may change until LoadBatch.
func (p *Prefetcher) AddKey(table *Table, key []byte) {
	table.AddHeader(&p.memory)
	p.addLookup(table, key, accessRead, 0)
}

// AddHintedKey is AddKey ahead of a FindHinted. LoadBatch sets hint. The caller has used Table.AddHeader.
func (p *Prefetcher) AddHintedKey(table *Table, key []byte, hint *Hint) {
	p.addLookup(table, key, accessRead, 0)
	p.lookups[len(p.lookups)-1].hint = hint
}

// AddPut is AddKey ahead of a Put with a value of valueBytes. The caller has used Table.AddHeader.
func (p *Prefetcher) AddPut(table *Table, key []byte, valueBytes int) {
	p.addLookup(table, key, accessPut, getClassIndex(keyOffset+len(key)+typicalVarintBytes+valueBytes))
}

// AddDelete is AddPut for a Delete.
func (p *Prefetcher) AddDelete(table *Table, key []byte) { p.addLookup(table, key, accessDelete, 0) }

// AddHeader adds what each point operation reads of t itself to batch.
func (t *Table) AddHeader(batch *cpucache.Batch) {
	cpucache.AddPrefix(batch, t, unsafe.Offsetof(t.ordered))
}

func (p *Prefetcher) addLookup(table *Table, key []byte, kind accessKind, classIndex uint16) {
	p.lookups = append(p.lookups, pendingLookup{})
	lookup := &p.lookups[len(p.lookups)-1]
	lookup.table = table
	lookup.key = key
	lookup.kind = kind
	lookup.classIndex = classIndex
}

// LoadBatch loads the records of the batch, and empties it.
func (p *Prefetcher) LoadBatch() {
	p.memory.PrefetchRanges()
	for index := range p.lookups {
		lookup := &p.lookups[index]
		lookup.hash = lookup.table.hashKey(lookup.key)
		lookup.table.hashed.AddSegment(&p.memory, lookup.hash)
		if index == 0 || lookup.table != p.lookups[index-1].table {
			lookup.table.records.locations.AddPageNumbers(&p.memory)
		}
	}
	p.memory.PrefetchRanges()
	for index := range p.lookups {
		p.lookups[index].table.hashed.AddSlots(&p.memory, p.lookups[index].hash)
	}
	p.memory.PrefetchRanges()
	for index := range p.lookups {
		p.addLocation(&p.lookups[index])
	}
	p.memory.PrefetchRanges()
	for index := range p.lookups {
		p.addSlots(&p.lookups[index])
	}
	p.memory.PrefetchRanges()
	if len(p.searches) > 0 {
		p.loadSearches()
	}
	clear(p.lookups)
	p.lookups = p.lookups[:0]
}

// getWrittenClass returns nil unless the lookup is for a Put, and the table already has its class.
func (l *pendingLookup) getWrittenClass() *sizeClass {
	if classes := l.table.records.classes; l.kind == accessPut && int(l.classIndex) < len(classes) {
		return &classes[l.classIndex]
	}
	return nil
}

func (p *Prefetcher) addLocation(lookup *pendingLookup) {
	id := lookup.table.hashed.FindFirstCandidate(lookup.hash)
	if lookup.hint != nil {
		lookup.hint.id = id
	}
	if id != 0 {
		lookup.address = lookup.table.records.getLocation(id)
		cpucache.AddValue(&p.memory, lookup.address)
	}
	if class := lookup.getWrittenClass(); class != nil {
		cpucache.AddValue(&p.memory, class)
	}
	if id == 0 && lookup.kind == accessPut || id != 0 && lookup.kind == accessDelete {
		p.addSearch(&lookup.table.ordered, lookup.key, id == 0)
	}
}

// addSlots adds the slot of the record. A record whose size changes moves to another size class, so a
// write also needs the class that it leaves, and the slot that it would get.
func (p *Prefetcher) addSlots(lookup *pendingLookup) {
	records := &lookup.table.records
	if address := lookup.address; address != nil {
		slot := records.getSlotAt(*address)
		if lookup.kind == accessRead || address.classIndex == lookup.classIndex {
			cpucache.AddSlice(&p.memory, slot, maxPrefetchBytes)
			return
		}
		cpucache.AddSlice(&p.memory, slot, uintptr(keyOffset+len(lookup.key)+typicalVarintBytes))
		cpucache.AddValue(&p.memory, &records.classes[address.classIndex])
	}
	if class := lookup.getWrittenClass(); class != nil {
		cpucache.AddSlice(&p.memory, records.getFreeSpace(class), uintptr(getSlotBytes(lookup.classIndex)))
	}
}

// getFreeSpace returns the memory at which allocateSlot continues class, unless it needs a new slab.
func (s *recordStore) getFreeSpace(class *sizeClass) []byte {
	switch {
	case class.holeCount > 0:
		return s.getSlotAt(class.firstHole)
	case class.slotCount > 0:
		return s.getSlab(class.lastSlab)[class.usedBytes:]
	default:
		return nil
	}
}

// addLocations adds the location of every stride-th ID to batch.
func (s *recordStore) addLocations(batch *cpucache.Batch, ids []recordID, stride int) {
	for index := stride - 1; index < len(ids); index += stride {
		cpucache.AddValue(batch, s.getLocation(ids[index]))
	}
}

// addSlots adds the first maxBytes of the slot of every stride-th ID to batch.
func (s *recordStore) addSlots(batch *cpucache.Batch, ids []recordID, stride int, maxBytes uintptr) {
	for index := stride - 1; index < len(ids); index += stride {
		cpucache.AddSlice(batch, s.getSlot(ids[index]), min(maxBytes, maxPrefetchBytes))
	}
}

// prefetchSlots prefetches the first maxBytes of the slot of every stride-th ID.
func (s *recordStore) prefetchSlots(ids []recordID, stride int, maxBytes uintptr) {
	var batch cpucache.Batch
	s.addLocations(&batch, ids, stride)
	batch.PrefetchRanges()
	s.addSlots(&batch, ids, stride, maxBytes)
	batch.PrefetchRanges()
}
