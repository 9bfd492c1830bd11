package table

import "github.com/muralto/cutline/internal/platform/cpucache"

const (
	// PrefetchBatchSize is the number of keys whose cache misses overlap.
	PrefetchBatchSize = 32
	maxPrefetchBytes  = 8 * cpucache.LineBytes
)

// Prefetcher loads the records of a batch of keys, in any tables, into the CPU
// cache. A lookup is a chain of dependent cache misses; Prefetcher takes each step
// for the whole batch, so that the misses of different keys overlap. It affects no
// result. The zero Prefetcher is empty.
type Prefetcher struct {
	lookups  [PrefetchBatchSize]pendingLookup
	keyCount int
}

type pendingLookup struct {
	table *Table
	hash  uint32
	// writtenBytes estimates the slot size of the record that will replace this one. It is 0 for a read.
	writtenBytes uint32
	address      *location
}

// AddKey adds key of table to the batch. A full batch is loaded first.
func (p *Prefetcher) AddKey(table *Table, key []byte) {
	if p.keyCount == len(p.lookups) {
		p.LoadBatch()
	}
	hash := table.hashKey(key)
	table.hashed.PrefetchSegment(hash)
	p.lookups[p.keyCount] = pendingLookup{table: table, hash: hash}
	p.keyCount++
}

// AddWrite is AddKey ahead of a Put with a value of valueBytes. A record whose size changes moves to
// another size class, so the batch also loads both classes, and the slot that the record would get.
func (p *Prefetcher) AddWrite(table *Table, key []byte, valueBytes int) {
	p.AddKey(table, key)
	if valueBytes > 0 {
		// The version and the principal usually have one byte each.
		p.lookups[p.keyCount-1].writtenBytes = uint32(keyOffset + len(key) + 2 + valueBytes)
	}
}

// LoadBatch loads the records of the batch, and empties it.
func (p *Prefetcher) LoadBatch() {
	lookups := p.lookups[:p.keyCount]
	for index := range lookups {
		lookups[index].prefetchHashSlots()
	}
	for index := range lookups {
		lookups[index].prefetchLocation()
	}
	for index := range lookups {
		lookups[index].prefetchRecord()
	}
	for index := range lookups {
		if lookup := &lookups[index]; lookup.writtenBytes != 0 && lookup.address != nil {
			lookup.table.records.classes[lookup.address.classIndex].prefetchFreeList()
		}
	}
	clear(lookups)
	p.keyCount = 0
}

// getWrittenClass returns nil if the lookup is for a read, or the table has no such class yet.
func (l *pendingLookup) getWrittenClass() (class *sizeClass, classIndex uint16) {
	if l.writtenBytes == 0 {
		return nil, 0
	}
	classIndex = getClassIndex(int(l.writtenBytes))
	if classes := l.table.records.classes; int(classIndex) < len(classes) {
		class = &classes[classIndex]
	}
	return class, classIndex
}

func (l *pendingLookup) prefetchHashSlots() {
	l.table.hashed.PrefetchSlots(l.hash)
	if class, _ := l.getWrittenClass(); class != nil {
		cpucache.PrefetchValue(class)
	}
}

func (l *pendingLookup) prefetchLocation() {
	for id := range l.table.hashed.ListCandidates(l.hash) {
		l.address = l.table.records.getLocation(id)
		cpucache.PrefetchValue(l.address)
		break
	}
	if class, _ := l.getWrittenClass(); class != nil {
		class.prefetchFreeList()
	}
}

func (l *pendingLookup) prefetchRecord() {
	records := &l.table.records
	if l.address != nil {
		cpucache.PrefetchSlice(records.getSlotAt(*l.address), maxPrefetchBytes)
	}
	class, classIndex := l.getWrittenClass()
	if class == nil || l.address != nil && l.address.classIndex == classIndex {
		l.writtenBytes = 0
		return
	}
	if l.address != nil {
		cpucache.PrefetchValue(&records.classes[l.address.classIndex])
	}
	cpucache.PrefetchSlice(records.getFreeSpace(class), min(uintptr(l.writtenBytes), maxPrefetchBytes))
}

// prefetchFreeList prefetches what allocateSlot and freeSlot read of c.
func (c *sizeClass) prefetchFreeList() {
	if len(c.holes) > 0 {
		cpucache.PrefetchValue(&c.holes[len(c.holes)-1])
	} else if len(c.slabs) > 0 {
		cpucache.PrefetchValue(&c.slabs[len(c.slabs)-1])
	}
}

// getFreeSpace returns the memory at which allocateSlot continues class, unless it needs a new slab.
func (s *recordStore) getFreeSpace(class *sizeClass) []byte {
	switch {
	case len(class.holes) > 0:
		return s.getSlotAt(class.holes[len(class.holes)-1])
	case len(class.slabs) > 0:
		return s.getSlab(class.slabs[len(class.slabs)-1])[class.usedBytes:]
	default:
		return nil
	}
}

// prefetchSlots prefetches the first maxBytes of the slot of every stride-th ID.
func (s *recordStore) prefetchSlots(ids []recordID, stride int, maxBytes uintptr) {
	for index := stride - 1; index < len(ids); index += stride {
		cpucache.PrefetchValue(s.getLocation(ids[index]))
	}
	for index := stride - 1; index < len(ids); index += stride {
		cpucache.PrefetchSlice(s.getSlot(ids[index]), min(maxBytes, maxPrefetchBytes))
	}
}
