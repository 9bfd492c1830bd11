package table

const (
	// PrefetchBatchSize is the number of keys that one Prefetcher holds.
	PrefetchBatchSize = 32
	cacheLineBytes    = 64
	maxPrefetchBytes  = 8 * cacheLineBytes
)

// Prefetcher loads the records of a batch of keys, in any tables, into the CPU
// cache. A lookup is a chain of dependent cache misses; Prefetcher takes each step
// for the whole batch, so that the misses of different keys overlap. It affects no
// result. The zero Prefetcher is empty.
type Prefetcher struct {
	lookups  [PrefetchBatchSize]pendingLookup
	keyCount int
	// sink keeps the compiler from removing the loads.
	sink uint64
}

type pendingLookup struct {
	table   *Table
	hash    uint32
	id      recordID
	address location
	slot    []byte
}

// AddKey adds key of table to the batch, which must not be full.
func (p *Prefetcher) AddKey(table *Table, key []byte) {
	p.lookups[p.keyCount] = pendingLookup{table: table, hash: table.hashKey(key)}
	p.keyCount++
}

// LoadBatch loads the records of the batch, and empties it.
func (p *Prefetcher) LoadBatch() {
	lookups := p.lookups[:p.keyCount]
	var sink uint64
	for index := range lookups {
		sink += lookups[index].table.hashed.LoadHomeSlot(lookups[index].hash)
	}
	found := lookups[:0]
	for _, lookup := range lookups {
		for lookup.id = range lookup.table.hashed.ListCandidates(lookup.hash) {
			found = append(found, lookup)
			break
		}
	}
	for index := range found {
		found[index].address = *found[index].table.records.getLocation(found[index].id)
	}
	for index := range found {
		lookup := &found[index]
		lookup.slot = lookup.table.records.classes[lookup.address.classIndex].getSlot(lookup.address.slotIndex)
	}
	for index := range found {
		slot := found[index].slot
		slot = slot[:min(len(slot), maxPrefetchBytes)]
		for offset := 0; offset < len(slot); offset += cacheLineBytes {
			sink += uint64(slot[offset])
		}
		sink += uint64(slot[len(slot)-1])
	}
	clear(lookups)
	p.keyCount, p.sink = 0, sink
}

// loadKeys loads the keys of every stride-th ID into the CPU cache. Its iterations
// are independent, so their cache misses overlap.
func (s *recordStore) loadKeys(ids []recordID, stride int) {
	var sink byte
	for index := stride - 1; index < len(ids); index += stride {
		slot := s.getSlot(ids[index])
		sink += slot[keyLengthOffset] + slot[min(keyLengthOffset+cacheLineBytes, len(slot)-1)]
	}
	s.sink = sink
}
