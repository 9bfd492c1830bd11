package cell

import (
	"encoding/binary"
	"iter"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/table"
)

// The expiry index is a table with one entry for each key that has a TTL or a lease. It is derived
// from the records, so it is neither stored nor copied. The key of an entry is its section, a number
// in big-endian order, and the key of the record. The revision of an entry is the commit delay of its deadline.
type indexSection byte

const (
	// deadlineSection holds keys with a TTL, by their deadline in measured time.
	deadlineSection indexSection = iota
	// attachmentSection holds the keys of leases, by lease ID.
	attachmentSection
)

const indexPrefixBytes = 9

func appendIndexKey(buffer []byte, section indexSection, number int64, key []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(section)), uint64(number))
	return append(buffer, key...)
}

// findIndexEntry leaves the key of the entry in c.indexKey.
func (c *Cell) findIndexEntry(key []byte, expiry *record.Expiry) (entry table.Entry, commitDelay int64) {
	if expiry.ExpiresAt == 0 {
		c.indexKey = appendIndexKey(c.indexKey[:0], attachmentSection, expiry.Lease, key)
	} else {
		c.indexKey = appendIndexKey(c.indexKey[:0], deadlineSection, expiry.Basis, key)
	}
	var found record.Record
	entry = c.index.Find(c.indexKey, &found)
	return entry, found.Revision
}

// updateIndex must follow or precede every change of the table. The expiry of an absent or deleted
// record is zero.
func (c *Cell) updateIndex(key []byte, previous, next *record.Expiry) {
	if previous.IsSet() || next.IsSet() {
		c.replaceIndexEntry(key, previous, next, 0)
	}
}

// replaceIndexEntry is updateIndex for a next with commitDelay. An unchanged expiry keeps a longer delay.
func (c *Cell) replaceIndexEntry(key []byte, previous, next *record.Expiry, commitDelay int64) {
	if previousDelay := c.removeIndexEntry(key, previous); *previous == *next {
		commitDelay = max(commitDelay, previousDelay)
	}
	if commitDelay != 0 && next.ExpiresAt != 0 {
		c.timing.lastDelayedDeadline = max(c.timing.lastDelayedDeadline, next.Basis)
	}
	if next.IsLeaseRecord() {
		c.leases.addLease(next, commitDelay)
	} else if next.IsSet() {
		if c.index == nil {
			c.index = table.New(c.results.hashSeed, c.results.memory)
		}
		entry, _ := c.findIndexEntry(key, next)
		c.index.Put(entry, &record.Record{Key: c.indexKey, Revision: commitDelay})
	}
}

func (c *Cell) removeIndexEntry(key []byte, expiry *record.Expiry) (commitDelay int64) {
	if expiry.IsLeaseRecord() {
		return c.leases.removeLease(expiry)
	}
	if !expiry.IsSet() {
		return 0
	}
	// An expiry may already have dropped the entry of a record that a split has given away.
	entry, commitDelay := c.findIndexEntry(key, expiry)
	if entry.Exists() {
		c.index.Delete(entry)
	}
	return commitDelay
}

// findCommitDelay returns the commit delay of row, which the cell holds or has given away.
func (c *Cell) findCommitDelay(row *record.Record) int64 {
	expiry := &row.Expiry
	if expiry.ExpiresAt == 0 || expiry.Basis > c.timing.lastDelayedDeadline {
		return 0
	}
	if expiry.IsLeaseRecord() {
		if found, exists := c.leases.entries.Get(leaseEntry{deadline: expiry.Basis, id: expiry.Lease}); exists {
			return found.commitDelay
		}
	} else if entry, commitDelay := c.findIndexEntry(row.Key, expiry); entry.Exists() {
		return commitDelay
	}
	return UnknownTime
}

// deadlineEntry is a lease with its ID, or a key that aliases the index.
type deadlineEntry struct {
	deadline, commitDelay int64
	leaseID               int64
	key                   []byte
}

func (e *deadlineEntry) getKey() []byte {
	if e.key == nil {
		return lease.BuildKey(e.leaseID)
	}
	return e.key
}

// deadlineScanner yields the entries of an index from firstDeadline on, in ascending order.
type deadlineScanner func(firstDeadline int64) iter.Seq[deadlineEntry]

// scanKeyDeadlines is the deadlineScanner of the keys with a TTL. It yields the same keys as scanIndex.
func (c *Cell) scanKeyDeadlines(firstDeadline int64) iter.Seq[deadlineEntry] {
	return func(yield func(deadlineEntry) bool) {
		for deadline, entry := range c.scanIndexEntries(deadlineSection, firstDeadline, nil) {
			if !yield(deadlineEntry{deadline: deadline, commitDelay: entry.Revision, key: entry.Key[indexPrefixBytes:]}) {
				return
			}
		}
	}
}

// scanIndex yields the numbers and the record keys of section, from firstNumber and firstKey on. The
// keys alias the index. They include those that a split has given away, until PurgeBatch removes them,
// which replicas do at different times. No result of Apply may depend on those.
func (c *Cell) scanIndex(section indexSection, firstNumber int64, firstKey []byte) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for number, entry := range c.scanIndexEntries(section, firstNumber, firstKey) {
			if !yield(number, entry.Key[indexPrefixBytes:]) {
				return
			}
		}
	}
}

func (c *Cell) scanIndexEntries(section indexSection, firstNumber int64, firstKey []byte) iter.Seq2[int64, *record.Record] {
	return func(yield func(int64, *record.Record) bool) {
		if c.index == nil {
			return
		}
		start := appendIndexKey(nil, section, firstNumber, firstKey)
		for entry := range c.index.Scan(keyspace.Range{Start: start, End: []byte{byte(section) + 1}}) {
			if !yield(int64(binary.BigEndian.Uint64(entry.Key[1:])), entry) {
				return
			}
		}
	}
}

func (c *Cell) getIndexBytes() int64 {
	leaseBytes := c.leases.getMemoryBytes() + c.expiry.leases.GetMemoryBytes()
	if c.index == nil {
		return leaseBytes
	}
	return c.index.GetMemoryBytes() + leaseBytes
}

// purgeIndexes removes the entries of the first records that splits have given away, and returns how
// many records PurgeBatch may delete.
func (c *Cell) purgeIndexes() (maxRowCount int) {
	if !c.HasExpiries() {
		return purgeBatchSize
	}
	remainingCost := purgeBatchSize
	for row := range c.table.Scan(keyspace.Range{Start: c.keys.End}) {
		c.updateIndex(row.Key, &row.Expiry, &record.Expiry{})
		maxRowCount++
		remainingCost -= getSplitCostFactor(row)
		if remainingCost <= 0 {
			return maxRowCount
		}
	}
	return purgeBatchSize
}

// getSplitCostFactor returns how many permanent records row counts as in a step of a split. Its index
// entry takes time too. Cells of leases split under the load of their renewals, several at once, and
// would saturate the event loop at a higher pace (journal/leases.md).
func getSplitCostFactor(row *record.Record) int {
	switch {
	case row.Expiry.IsLeaseRecord():
		return 16
	case row.Expiry.IsSet():
		return 4
	default:
		return 1
	}
}
