package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

// openCountingFS counts how often a data file is opened for reading.
type openCountingFS struct {
	filesystem.FS
	openCount int
}

func (o *openCountingFS) Open(path string) (filesystem.File, error) {
	if strings.HasSuffix(path, ".data") {
		o.openCount++
	}
	return o.FS.Open(path)
}

func TestExportReadsFilesOnceForManyPins(t *testing.T) {
	const rowCount, pinCount = 100, 200
	fileSystem := &openCountingFS{FS: memoryfs.New()}
	h := newHarness(t, fileSystem, Config{})
	for index := range rowCount {
		h.writeKey(fmt.Sprint("row", index), "value")
	}
	var pinned []int64
	for range pinCount {
		h.writeKey("counter", "unpinned")
		h.writeKey("counter", "pinned")
		pinned = append(pinned, h.revision)
	}
	h.flushHistory()
	view := h.history.NewView()
	defer view.Release()
	fileSystem.openCount = 0
	versionCount := 0
	spans := newRetention(h.revision, pinned[:pinCount-1]...).ListSpans(keyspace.Range{})
	isComplete, err := view.Export(spans, h.revision, func(*record.Record) bool { versionCount++; return true })
	requireSuccess(t, err)
	if !isComplete || versionCount != rowCount+pinCount || fileSystem.openCount > 1 {
		t.Errorf("the export has isComplete %t and %d versions, and opened %d files; expected %d versions from one file",
			isComplete, versionCount, fileSystem.openCount, rowCount+pinCount)
	}
}
