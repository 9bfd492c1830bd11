package history

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

// exportChain exports a base at from and the versions through position, and returns their readers and contents.
func (h *harness) exportChain(keys keyspace.Range, from, position int64, tableBytes int) (readers []*ExportedReader, contents [][]byte) {
	exporter := Exporter{TableBytes: tableBytes, StoreTable: func(table ExportedTable, content []byte) error {
		content = bytes.Clone(content)
		contents = append(contents, content)
		readers = append(readers, NewExportedReader("table", table, func(buffer []byte, offset int64) error {
			copy(buffer, content[offset:])
			return nil
		}))
		return nil
	}}
	view := h.history.NewView()
	defer view.Release()
	err := exporter.ExportBase(view, keys, from)
	for through := from; err == nil && through < position; {
		firstIndex := len(readers)
		through, err = exporter.ExportChanges(view, keys, through, position)
		slices.Reverse(readers[firstIndex:])
	}
	requireSuccess(h, err)
	return readers, contents
}

func (h *harness) checkExportedRows(readers []*ExportedReader, keys keyspace.Range, position int64) {
	h.Helper()
	var rows []string
	requireSuccess(h, ReadExportedRows(readers, keys, position, func(row *record.Record) bool {
		rows = append(rows, formatRow(row))
		return true
	}))
	if expected := h.versions.listRows(keys, position); !slices.Equal(rows, expected) {
		h.Fatalf("%d tables have %d rows of %v at %d; expected %d", len(readers), len(rows), keys, position, len(expected))
	}
}

func (h *harness) checkExportedVersions(readers []*ExportedReader, keys keyspace.Range, after, through int64) {
	h.Helper()
	var versions []string
	requireSuccess(h, ReadExportedVersions(readers, keys, after, through, func(version *record.Record) bool {
		versions = append(versions, formatChange(version, nil))
		return true
	}))
	expected := h.versions.listChanges(ChangeQuery{Range: keys, After: after}, through)
	slices.Sort(versions)
	if slices.Sort(expected); !slices.Equal(versions, expected) {
		h.Fatalf("%d tables have %d versions of %v in (%d, %d]; expected %d", len(readers), len(versions), keys, after, through, len(expected))
	}
}

// checkExport requires a history whose changes of keys after from are retained.
func (h *harness) checkExport(keys keyspace.Range, from, position int64) {
	h.Helper()
	readers, _ := h.exportChain(keys, from, position, 1<<10)
	h.checkExportedRows(readers, keys, position)
	h.checkExportedVersions(readers, keys, from, position)
}

func TestExportedTablesMatchModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := &scenario{random: rand.New(rand.NewPCG(seed, 0)), memory: memoryfs.New()}
		s.harness = newHarness(t, s.memory, Config{BlockBytes: 256, MinBaseIntervalBytes: 16 << 10})
		for range 40 {
			if s.writeBatch(); s.random.IntN(5) == 0 {
				s.flushHistory()
				s.runMaintenance(0)
			}
			positions := []int64{s.choosePosition(), s.choosePosition(), s.choosePosition()}
			for index := range positions {
				positions[index] = max(0, min(positions[index], s.revision))
			}
			slices.Sort(positions)
			keys := []keyspace.Range{{}, keyspace.NewPrefixRange([]byte(s.generateKey()))}[s.random.IntN(2)]
			readers, _ := s.exportChain(keys, positions[0], positions[2], 1<<(8+s.random.IntN(10)))
			for _, position := range positions {
				s.checkExportedRows(readers, keys, position)
				if key := []byte(s.generateKey()); keys.Contains(key) {
					s.checkExportedRows(readers, keyspace.NewKeyRange(key), position)
				}
			}
			s.checkExportedVersions(readers, keys, positions[0], positions[2])
		}
	}
}

func TestExportStartsAtOldestRetainedRevision(t *testing.T) {
	t.Parallel()
	h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 1})
	const floor = 650 * second
	for range 12 {
		h.revision += 100 * second
		h.appendVersion("key", "value")
		h.flushHistory()
		h.runMaintenance(min(floor, h.revision))
	}
	view := h.history.NewView()
	defer view.Release()
	from := view.FindExportStart(keyspace.Range{}, 0, h.revision)
	if from == 0 || from > floor {
		t.Fatalf("the export starts at %d; expected a positive revision through the floor %d", from, floor)
	}
	h.checkExport(keyspace.Range{}, from, h.revision)
}

func TestExportDividesLargeRevisionAndDetectsDamage(t *testing.T) {
	t.Parallel()
	h := newHarness(t, memoryfs.New(), Config{SkipsCompression: true})
	h.writeKey("key-z", "before")
	h.revision++
	for index := range 40 {
		h.appendVersion(fmt.Sprint("key-", index), strings.Repeat("v", 128<<10))
	}
	h.writeKey("key-", "after")
	readers, contents := h.exportChain(keyspace.Range{}, 0, h.revision, 64<<10)
	for position := range h.revision + 1 {
		h.checkExportedRows(readers, keyspace.Range{}, position)
	}
	h.checkExportedVersions(readers, keyspace.Range{}, 0, h.revision)
	if index := slices.IndexFunc(contents, func(content []byte) bool { return len(content) > 2<<20 }); index >= 0 {
		t.Errorf("table %d has %d bytes", index, len(contents[index]))
	}
	contents[1][100] ^= 1
	err := ReadExportedRows(readers, keyspace.Range{}, h.revision, func(*record.Record) bool { return true })
	if !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("the error for a damaged block is %v; expected ErrCorrupt", err)
	}
}
