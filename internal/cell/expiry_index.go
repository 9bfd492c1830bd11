package cell

import (
	"encoding/binary"
	"iter"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/table"
)

// The expiry index is a table with one entry for each record that has a record.Expiry. It is derived
// from the records, so it is neither stored nor copied. The key of an entry is its section, a number
// in big-endian order, and the key of the record.
type indexSection byte

const (
	// deadlineSection holds keys with a TTL and live leases, by their deadline in measured time.
	deadlineSection indexSection = iota
	// attachmentSection holds the keys of leases, by lease ID.
	attachmentSection
	// endedLeaseSection holds ended leases, by lease ID.
	endedLeaseSection
)

const (
	indexPrefixBytes = 9
	// endedLeaseBasis is the record.Expiry.Basis of an ended lease. Every deadline is above it.
	endedLeaseBasis = 0
)

func appendIndexKey(buffer []byte, section indexSection, number int64, key []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(section)), uint64(number))
	return append(buffer, key...)
}

// findIndexEntry leaves the key of the entry in c.indexKey.
func (c *Cell) findIndexEntry(key []byte, expiry *record.Expiry) table.Entry {
	switch {
	case expiry.ExpiresAt == 0:
		c.indexKey = appendIndexKey(c.indexKey[:0], attachmentSection, expiry.Lease, key)
	case expiry.Basis == endedLeaseBasis:
		c.indexKey = appendIndexKey(c.indexKey[:0], endedLeaseSection, expiry.Lease, key)
	default:
		c.indexKey = appendIndexKey(c.indexKey[:0], deadlineSection, expiry.Basis, key)
	}
	var unused record.Record
	return c.index.Find(c.indexKey, &unused)
}

// updateIndex must follow or precede every change of the table. The expiry of an absent or deleted
// record is zero.
func (c *Cell) updateIndex(key []byte, previous, next *record.Expiry) {
	if previous.IsSet() || next.IsSet() {
		c.replaceIndexEntry(key, previous, next)
	}
}

func (c *Cell) replaceIndexEntry(key []byte, previous, next *record.Expiry) {
	if c.index == nil {
		c.index = table.New(c.results.hashSeed, c.results.memory)
	}
	if previous.IsSet() {
		// An expiry may already have dropped the entry of a record that a split has given away.
		if entry := c.findIndexEntry(key, previous); entry.Exists() {
			c.index.Delete(entry)
		}
	}
	if next.IsSet() {
		entry := c.findIndexEntry(key, next)
		c.index.Put(entry, &record.Record{Key: c.indexKey})
	}
}

// scanIndex yields the numbers and the record keys of section, from firstNumber and firstKey on. The
// keys alias the index. They include those that a split has given away, until PurgeBatch removes them,
// which replicas do at different times. No result of Apply may depend on those.
func (c *Cell) scanIndex(section indexSection, firstNumber int64, firstKey []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		if c.index == nil {
			return
		}
		start := appendIndexKey(nil, section, firstNumber, firstKey)
		for entry := range c.index.Scan(keyspace.Range{Start: start, End: []byte{byte(section) + 1}}) {
			if !yield(int64(binary.BigEndian.Uint64(entry.Key[1:])), entry.Key[indexPrefixBytes:]) {
				return
			}
		}
	}
}

func (c *Cell) getIndexBytes() int64 {
	if c.index == nil {
		return 0
	}
	return c.index.GetMemoryBytes()
}

// purgeIndex removes the entries of the records that the next PurgeBatch deletes.
func (c *Cell) purgeIndex() {
	if c.index == nil {
		return
	}
	rowCount := 0
	for row := range c.table.Scan(keyspace.Range{Start: c.keys.End}) {
		c.updateIndex(row.Key, &row.Expiry, &record.Expiry{})
		rowCount++
		if rowCount == purgeBatchSize {
			return
		}
	}
}
