package history

import (
	"bytes"
	"math"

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

// exportedPageCount is the number of pages of changes that fill a table.
const exportedPageCount = 4

// ExportBase exports the live records of keys at position, under the rules of View.Read.
func (e *Exporter) ExportBase(view *View, keys keyspace.Range, position int64) error {
	files, chains, err := view.listReadChains(keys, position)
	table := ExportedTable{IsBase: true, Through: position}
	e.startTable(view)
	for index := 0; index < len(chains) && err == nil; index++ {
		selected := selection{keys: chains[index].keys, position: min(position, view.lastRevision), isNewestOnly: true}
		err = mergeSources(view.listSources(files, chains[index], position), selected, func(current *entry) (bool, error) {
			if record.IsTombstone(current.body) {
				return true, nil
			}
			if e.addEntry(view, current, true); e.content.Len() < e.TableBytes {
				return true, nil
			}
			return true, e.finishTable(view, table)
		})
	}
	if err != nil {
		return err
	}
	return e.finishTable(view, table)
}

// ExportChanges exports the first versions of keys in (after, position], about one table of them, under the rules of
// View.ReadChanges. It returns the revision through which it has exported all versions.
func (e *Exporter) ExportChanges(view *View, keys keyspace.Range, after, position int64) (through int64, _ error) {
	var pending segment
	query := ChangeQuery{Range: keys, After: after, MaxBytes: e.TableBytes / exportedPageCount}
	for {
		page, err := view.ReadChanges(query, position)
		if err != nil {
			return 0, err
		}
		if len(page.Entries) > 0 {
			pending.fullChunks = append(pending.fullChunks, page.Entries)
			pending.size += len(page.Entries)
		}
		query = ChangeQuery{Range: keys, After: page.Position, MaxBytes: e.TableBytes / exportedPageCount}
		table := ExportedTable{After: after, Through: page.Position}
		isInsideRevision := page.NextKey != nil
		if isInsideRevision {
			query.Range.Start = page.NextKey
			query.MaxBytes = 1
			table.Through++
			// The remaining keys of a later revision start at keys.Start again.
			position = table.Through
		}
		isFinished := !isInsideRevision && (page.Position >= position || pending.size >= e.TableBytes)
		if isFinished || pending.size >= e.TableBytes {
			if err := e.exportSegment(view, pending, table); err != nil {
				return 0, err
			}
			pending = segment{}
			after = page.Position
		}
		if isFinished {
			return page.Position, nil
		}
	}
}

func (e *Exporter) exportSegment(view *View, pending segment, table ExportedTable) error {
	if pending.size == 0 {
		return nil
	}
	pending.index = new(segmentIndex)
	defer pending.index.releaseRuns()
	e.startTable(view)
	err := mergeSources(listSegmentSources([]segment{pending}), selection{position: math.MaxInt64}, func(current *entry) (bool, error) {
		e.addEntry(view, current, false)
		return true, nil
	})
	if err != nil {
		return err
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

// ReadExportedRows is View.Read for readers, which are a base and all later versions of keys through position, in the
// order of their export. A read of one key stops at the newest table that has it.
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
