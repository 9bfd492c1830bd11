// Package pebbletable holds the latest version of each key in Pebble, as an
// alternative to package table. It is off unless EXPERIMENT_PEBBLE_CACHE_MIB is set,
// because it costs more CPU per request (journal/state-machine.md).
//
// The cells of a node own disjoint ranges, and share one database without a WAL. The
// history remains the durable state, so each start rebuilds the database. I/O runs on
// event loops, and an I/O error panics. A Table is not safe for concurrent use.
package pebbletable

import (
	"bytes"
	"fmt"
	"iter"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/experiment"
	"github.com/muralto/cutline/internal/keyspace"
	"github.com/muralto/cutline/internal/record"
)

// maxBatchBytes bounds the batch of a cell that is being loaded.
const maxBatchBytes = 1 << 20

// database is nil unless the experiment is on.
var database *pebble.DB

// OpenDatabase replaces the directory at path with an empty database, if the
// experiment is on. The database stays open until the process exits.
func OpenDatabase(path string) (err error) {
	cacheMiB := experiment.GetInt("PEBBLE_CACHE_MIB", 0)
	if cacheMiB == 0 {
		return nil
	}
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	options := &pebble.Options{
		DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, CacheSize: int64(cacheMiB) << 20,
		MemTableSize: uint64(experiment.GetInt("PEBBLE_MEMTABLE_MIB", 64)) << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 2, L0StopWritesThreshold: 1000, LBaseMaxBytes: 256 << 20, MaxOpenFiles: 8192,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 8 << 20
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	database, err = pebble.Open(path, options)
	return err
}

// Table maps the keys of one cell to records.
type Table struct {
	keys keyspace.Range
	// batch holds the changes since the last CommitBatch.
	batch *pebble.Batch
	// body backs the result of FindRecord, and rows those of ScanRecords.
	body, encodedBody, rows []byte
}

// New returns the table of keys, or nil if the experiment is off.
func New(keys keyspace.Range) *Table {
	if database == nil {
		return nil
	}
	if len(keys.End) == 0 {
		keys.End = bytes.Repeat([]byte{0xff}, cutlinev1.MaxKeyBytes+1)
	}
	return &Table{keys: keys, batch: database.NewIndexedBatch()}
}

func checkError(err error) {
	if err != nil {
		panic(fmt.Sprintf("pebble table: %v", err))
	}
}

// FindRecord reports whether key exists, and stores its record in found. The value is
// valid until the next FindRecord.
func (t *Table) FindRecord(key []byte, found *record.Record) bool {
	var reader pebble.Reader = database
	if !t.batch.Empty() {
		reader = t.batch
	}
	body, closer, err := reader.Get(key)
	if err == pebble.ErrNotFound { //nolint:errorlint // Get does not wrap it.
		return false
	}
	checkError(err)
	t.body = append(t.body[:0], body...)
	checkError(closer.Close())
	checkError(found.DecodeBody(key, t.body))
	return true
}

// WriteRecord adds a version or a tombstone to the batch.
func (t *Table) WriteRecord(row *record.Record) {
	if row.Deleted {
		checkError(t.batch.Delete(row.Key, nil))
	} else {
		t.encodedBody = row.AppendBody(t.encodedBody[:0])
		checkError(t.batch.Set(row.Key, t.encodedBody, nil))
	}
	if t.batch.Len() >= maxBatchBytes {
		t.CommitBatch()
	}
}

// CommitBatch writes the batch to the memtable.
func (t *Table) CommitBatch() {
	if !t.batch.Empty() {
		checkError(t.batch.Commit(pebble.NoSync))
		t.batch.Reset()
	}
}

// ScanRecords yields the records in keys, in key order. Their keys and values are
// valid until the next ScanRecords.
func (t *Table) ScanRecords(keys keyspace.Range) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		if keys = keys.Intersect(t.keys); keys.IsEmpty() {
			return
		}
		t.CommitBatch()
		iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: keys.Start, UpperBound: keys.End})
		checkError(err)
		var row record.Record
		t.rows = t.rows[:0]
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			body, err := iterator.ValueAndErr()
			checkError(err)
			keyStart, keyEnd := len(t.rows), len(t.rows)+len(iterator.Key())
			t.rows = append(append(t.rows, iterator.Key()...), body...)
			checkError(row.DecodeBody(t.rows[keyStart:keyEnd:keyEnd], t.rows[keyEnd:]))
			if !yield(&row) {
				break
			}
		}
		checkError(iterator.Close())
	}
}

// DeleteRecords deletes all records of the cell.
func (t *Table) DeleteRecords() {
	t.batch.Reset()
	checkError(database.DeleteRange(t.keys.Start, t.keys.End, pebble.NoSync))
}
