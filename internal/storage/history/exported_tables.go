package history

import (
	"bytes"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// ExportedTable describes versions that are stored outside of any History, in the format of table_format.go.
type ExportedTable struct {
	// Keys includes the keys of all versions of the table.
	Keys keyspace.Range `json:"keys"`
	// A part of a base holds live records at the revision Through. Any other table holds versions, tombstones included,
	// whose revisions are in (After, Through].
	IsBase  bool  `json:"is_base,omitempty"`
	After   int64 `json:"after,omitempty"`
	Through int64 `json:"through"`
	// The last IndexBytes of SizeBytes are the index, which holds the checksums of the blocks.
	SizeBytes     int64  `json:"size_bytes"`
	IndexBytes    int64  `json:"index_bytes"`
	IndexChecksum uint64 `json:"index_checksum,string"`
}

// Exporter writes the versions of a View as tables of bounded size. It is not safe for concurrent use.
type Exporter struct {
	// TableBytes is the size at which a table ends.
	TableBytes int
	// StoreTable receives each table, none of which is empty. content is valid only during the call.
	StoreTable func(table ExportedTable, content []byte) error

	writer   tableWriter
	content  bytes.Buffer
	firstKey []byte
}

// ExportChanges reads about exportedTableCount tables of deltas at once.
const exportedTableCount = 8

// ExportBase exports the live records of keys at position, under the rules of View.Read.
func (e *Exporter) ExportBase(view *View, keys keyspace.Range, position int64) error {
	files, chains, err := view.listReadChains(keys, position)
	if err != nil {
		return err
	}
	return e.exportChains(view, files, chains, ExportedTable{IsBase: true, Through: position})
}

// ExportChanges exports the first versions of keys in (after, position], under the rules of View.ReadChanges, and returns
// the revision through which it has exported all. A key can continue in the next table, with older versions, so the
// caller lists the tables of one call in reverse.
func (e *Exporter) ExportChanges(view *View, keys keyspace.Range, after, position int64) (through int64, _ error) {
	files, err := view.getLayout()
	if err != nil {
		return 0, err
	}
	remainingBytes := int64(exportedTableCount * e.TableBytes)
	for index, delta := range files.deltas[countThrough(files.deltas, after):] {
		if remainingBytes -= delta.getUncompressedSize(); remainingBytes <= 0 || index+1 == maxDeltasPerPage {
			position = min(position, delta.revision)
		}
	}
	parts := view.absorbed.divideKeys(keys, after)
	for _, part := range parts {
		if span := view.absorbed.findSpan(part); after < span.revision {
			position = min(position, span.revision)
		}
	}
	var chains []chain
	for _, part := range parts {
		found, isComplete := files.findExportedChain(part, after, position)
		if !isComplete {
			return 0, files.explainExpiry(newChangesExpiredError(after, part))
		}
		chains = append(chains, found)
	}
	return position, e.exportChains(view, files, chains, ExportedTable{After: after, Through: position})
}

// FindExportStart returns the lowest revision from low through position at which the files have a base of keys and all
// later versions, or position. It reads no file.
func (v *View) FindExportStart(keys keyspace.Range, low, position int64) int64 {
	isRetained := func(from int64) bool {
		files, _, err := v.listReadChains(keys, from)
		return err == nil && !slices.ContainsFunc(v.absorbed.divideKeys(keys, from), func(part keyspace.Range) bool {
			_, isComplete := files.findExportedChain(part, from, position)
			return !isComplete
		})
	}
	for high := position; low < high; {
		if middle := low + (high-low)/2; isRetained(middle) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// findExportedChain returns the files with the versions of keys in (after, position], or false if some are missing. If keys
// were absorbed after that start, they must lie in one span, and position must not exceed its merge.
func (l *layout) findExportedChain(keys keyspace.Range, after, position int64) (chain, bool) {
	if span := l.absorbed.findSpan(keys); after < span.revision {
		found, isComplete := l.findChain(keys, span.revision-1)
		return found, isComplete && after >= span.Floor
	}
	// The deltas are those that would follow a base at after.
	found, isComplete := l.findChainFrom([]*tableFile{{description: description{revision: after}}}, keys, min(position, l.headRevision))
	found.base = nil
	return found, isComplete
}

// exportChains exports the entries of chains, which are in key order, that belong in table.
func (e *Exporter) exportChains(view *View, files *layout, chains []chain, table ExportedTable) error {
	e.startTable(view)
	exportEntry := func(current *entry) (bool, error) {
		if current.revision <= table.After || table.IsBase && record.IsTombstone(current.body) {
			return true, nil
		}
		if e.addEntry(view, current, table.IsBase); e.content.Len() < e.TableBytes {
			return true, nil
		}
		return true, e.finishTable(view, table)
	}
	for _, found := range chains {
		selected := selection{keys: found.keys, position: min(table.Through, view.lastRevision), isNewestOnly: table.IsBase}
		if err := mergeSources(view.listSources(files, found, table.Through), selected, exportEntry); err != nil {
			return err
		}
	}
	return e.finishTable(view, table)
}

func (e *Exporter) startTable(view *View) {
	e.writer.startTable(view.history.config.SkipsCompression)
	e.content.Reset()
	e.firstKey = nil
}

func (e *Exporter) addEntry(view *View, added *entry, isBase bool) {
	if e.firstKey == nil {
		e.firstKey = append([]byte{}, added.key...)
	}
	if e.writer.addEntry(added, isBase); len(e.writer.block) >= view.history.config.BlockBytes {
		_ = e.writer.writeBlock(&e.content) // A bytes.Buffer returns no error.
	}
}

// finishTable stores the current table, unless that is empty, and starts the next one.
func (e *Exporter) finishTable(view *View, table ExportedTable) error {
	if e.firstKey == nil {
		return nil
	}
	defer e.startTable(view)
	_ = e.writer.finishTable(&e.content) // A bytes.Buffer returns no error.
	table.Keys = keyspace.Range{Start: e.firstKey, End: keyspace.GetSuccessor(e.writer.lastKey)}
	table.SizeBytes = int64(e.content.Len())
	table.IndexBytes = int64(len(e.writer.index))
	table.IndexChecksum = xxh3.Hash(e.writer.index)
	return e.StoreTable(table, e.content.Bytes())
}

// ExportedReader reads one ExportedTable, and caches its index. It is safe for concurrent use if its readAt is.
type ExportedReader struct {
	name   string
	table  ExportedTable
	readAt func(buffer []byte, offset int64) error
	file   tableFile
}

// NewExportedReader returns a reader of the table with name. readAt must fill buffer or fail. It is called once for the
// index, and then for blocks in ascending order, with up to about 64 KiB at a time.
func NewExportedReader(name string, table ExportedTable, readAt func(buffer []byte, offset int64) error) *ExportedReader {
	reader := &ExportedReader{name: name, table: table, readAt: readAt}
	reader.file.size = table.SizeBytes
	reader.file.description = description{indexBytes: table.IndexBytes, indexChecksum: table.IndexChecksum}
	return reader
}

// FindByteRange returns the offsets [start, end) of the blocks that a read of keys may need, which lets the caller
// fetch them in advance. It reads the index.
func (r *ExportedReader) FindByteRange(keys keyspace.Range) (start, end int64, _ error) {
	index, err := r.newSource().loadIndex()
	if err != nil || keys.IsSingleKey() && !index.filter.mayContainHash(xxh3.Hash(keys.Start)) {
		return 0, 0, err
	}
	endBlock := len(index.blocks)
	if len(keys.End) > 0 {
		endBlock = min(endBlock, index.findBlock(keys.End, math.MaxInt64)+1)
	}
	return index.getStartOffset(index.findBlock(keys.Start, math.MaxInt64)), index.getStartOffset(endBlock), nil
}

func (r *ExportedReader) newSource() *fileSource {
	return &fileSource{exported: r, file: &r.file, staysOpen: true, blockIndex: -1}
}

// listExportedSources omits the tables without a version of keys through position.
func listExportedSources(readers []*ExportedReader, keys keyspace.Range, position int64) (sources []source) {
	for _, reader := range readers {
		if reader.table.After < position && reader.table.Keys.Overlaps(keys) {
			sources = append(sources, reader.newSource())
		}
	}
	return sources
}

// ReadExportedRows is View.Read for readers, which are a base and all later versions of keys through position, with
// the older versions of each key first. A read of one key stops at the newest table that has it.
func ReadExportedRows(readers []*ExportedReader, keys keyspace.Range, position int64, visit func(*record.Record) bool) error {
	var row record.Record
	visitEntry := func(current *entry) (bool, error) {
		if err := row.DecodeBody(current.key, current.body); err != nil {
			return false, err
		}
		return row.Deleted || visit(&row), nil
	}
	sources := listExportedSources(readers, keys, position)
	if keys.IsSingleKey() {
		return findNewest(sources, keys.Start, position, visitEntry)
	}
	return mergeSources(sources, selection{keys: keys, position: position, isNewestOnly: true}, visitEntry)
}

// ReadExportedVersions visits the versions of keys in (after, through] in readers, tombstones included, until visit
// returns false. They are ordered by key, then newest first. The record is valid only during visit.
func ReadExportedVersions(readers []*ExportedReader, keys keyspace.Range, after, through int64, visit func(*record.Record) bool) error {
	var version record.Record
	return mergeSources(listExportedSources(readers, keys, through), selection{keys: keys, position: through}, func(current *entry) (bool, error) {
		if current.revision <= after {
			return true, nil
		}
		if err := version.DecodeBody(current.key, current.body); err != nil {
			return false, err
		}
		return visit(&version), nil
	})
}
