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
	table   *Table
	hash    uint32
	address *location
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

// LoadBatch loads the records of the batch, and empties it.
func (p *Prefetcher) LoadBatch() {
	lookups := p.lookups[:p.keyCount]
	for index := range lookups {
		lookups[index].table.hashed.PrefetchSlots(lookups[index].hash)
	}
	for index := range lookups {
		lookup := &lookups[index]
		for id := range lookup.table.hashed.ListCandidates(lookup.hash) {
			lookup.address = lookup.table.records.getLocation(id)
			cpucache.PrefetchValue(lookup.address)
			break
		}
	}
	for index := range lookups {
		if lookup := &lookups[index]; lookup.address != nil {
			cpucache.PrefetchSlice(lookup.table.records.getSlotAt(*lookup.address), maxPrefetchBytes)
		}
	}
	clear(lookups)
	p.keyCount = 0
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
