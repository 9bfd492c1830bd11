// Package keylog records which keys the most recent entries of a Raft log may change. A get that is confirmed through
// some index need not wait for the entries that leave its key unchanged.
//
// Every answer is conservative: a collision of hashes, or an entry that is no longer recorded, counts as a change.
package keylog

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

// Hash stands for a key. It is part of the peer protocol.
type Hash uint16

// AllKeys matches every key.
const AllKeys Hash = 0

// HashKey never returns AllKeys.
func HashKey(key []byte) Hash { return max(Hash(xxh3.Hash(key)), AllKeys+1) }

const (
	// MaxEntryKeys is the number of keys above which an entry counts as a change of all keys.
	MaxEntryKeys = 64
	// maxScannedRecords bounds the work of one query, and the size of a Filter.
	maxScannedRecords = 128
	// ringRecords leaves room for two further entries during a query.
	ringRecords = maxScannedRecords + 2*MaxEntryKeys

	hashBits  = 16
	hashBytes = hashBits / 8
)

// record is the index of an entry, and below it the Hash of one of its keys.
type record uint64

func (r record) getIndex() uint64 { return uint64(r) >> hashBits }
func (r record) getHash() Hash    { return Hash(r) }

// Log is a ring of the keys of consecutive entries. One goroutine adds entries, and any may query them. The zero Log is
// empty.
//
// A query takes no lock. It reads backwards from recordCount, and then checks that the writer has not come around the
// ring meanwhile.
type Log struct {
	lastIndex, recordCount atomic.Uint64
	records                [ringRecords]atomic.Uint64
}

// GetLastIndex returns the index of the last added entry, or 0.
func (l *Log) GetLastIndex() uint64 { return l.lastIndex.Load() }

// PrefetchRecords adds the newest records to batch, ahead of a query.
func (l *Log) PrefetchRecords(batch *cpucache.Batch) {
	const prefetchedRecords = 24
	end := (l.recordCount.Load()-1)%ringRecords + 1
	cpucache.AddSlice(batch, l.records[end-min(end, prefetchedRecords):end], prefetchedRecords*unsafe.Sizeof(record(0)))
}

// AddEntry adds the entry at index, which follows the last one. It changes at most keys if isComplete is set, and
// otherwise any key.
func (l *Log) AddEntry(index uint64, keys [][]byte, isComplete bool) {
	count := l.recordCount.Load()
	addRecord := func(index uint64, hash Hash) {
		l.records[count%ringRecords].Store(index<<hashBits | uint64(hash))
		count++
	}
	if count == 0 {
		// Nothing is known about the earlier entries.
		addRecord(index-1, AllKeys)
	}
	if isComplete && len(keys) <= MaxEntryKeys {
		for _, key := range keys {
			addRecord(index, HashKey(key))
		}
	} else {
		addRecord(index, AllKeys)
	}
	l.recordCount.Store(count)
	l.lastIndex.Store(index)
}

// scanRecords passes the hashes of the entries in (after, through] to visit, the newest first, until visit returns false.
// It returns the index at which it has stopped: all hashes of the later entries were visited. through must not exceed
// an earlier result of GetLastIndex.
func (l *Log) scanRecords(after, through uint64, visit func(Hash) bool) (stopIndex uint64) {
	end := l.recordCount.Load()
	stopIndex = through
	for position := end; position > 0 && end-position < maxScannedRecords; position-- {
		current := record(l.records[(position-1)%ringRecords].Load())
		if current.getIndex() <= after {
			stopIndex = min(after, through)
			break
		}
		if current.getIndex() > through {
			continue
		}
		stopIndex = current.getIndex()
		if current.getHash() == AllKeys || !visit(current.getHash()) {
			break
		}
	}
	if l.recordCount.Load()-end > MaxEntryKeys {
		// The writer, which is up to MaxEntryKeys records ahead of recordCount, may have replaced a scanned record.
		return through
	}
	return stopIndex
}

// FindLastChange returns the index of the last entry in (after, through] that may change key, or else at most after.
// through must not exceed an earlier result of GetLastIndex.
func (l *Log) FindLastChange(key Hash, after, through uint64) uint64 {
	return l.scanRecords(after, through, func(hash Hash) bool { return hash != key })
}

// Filter holds the keys of consecutive entries, for a replica that lacks them.
type Filter struct {
	// The entries are those in (After, Through].
	After, Through uint64
	// Hashes has two bytes for each key.
	Hashes []byte
}

// FillFilter makes filter cover as many of the last entries in (after, through] as l knows. It reuses filter.Hashes.
// through must not exceed an earlier result of GetLastIndex.
func (l *Log) FillFilter(filter *Filter, after, through uint64) {
	hashes := filter.Hashes[:0]
	filter.After = l.scanRecords(after, through, func(hash Hash) bool {
		hashes = binary.LittleEndian.AppendUint16(hashes, uint16(hash))
		return true
	})
	filter.Through = through
	filter.Hashes = hashes
}

// Excludes reports whether f shows that no entry in (after, through] changes key.
func (f *Filter) Excludes(key Hash, after, through uint64) bool {
	if f.After > after || f.Through < through {
		return false
	}
	for hashes := f.Hashes; len(hashes) >= hashBytes; hashes = hashes[hashBytes:] {
		if Hash(binary.LittleEndian.Uint16(hashes)) == key {
			return false
		}
	}
	return true
}
