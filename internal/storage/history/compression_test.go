package history

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func TestFileMixesCompressedAndUncompressedBlocks(t *testing.T) {
	const rowCount, valueBytes = 500, 1000
	fileSystem := memoryfs.New()
	h := newHarness(t, fileSystem, Config{})
	for index := range rowCount {
		h.writeKey(fmt.Sprint("a/", index), strings.Repeat("v", valueBytes))
		h.writeKey(fmt.Sprint("b/", index), h.drawValue(valueBytes))
		h.writeKey(fmt.Sprint("c/", index), strings.Repeat("w", valueBytes))
	}
	h.flushHistory()
	h.reopenHistory(fileSystem)
	requireSuccess(t, h.checkPosition(h.revision/2))
	if _, size := measureDisk(t, fileSystem); size > rowCount*valueBytes*5/4 {
		t.Fatalf("files have %d bytes, of which %d are incompressible", size, rowCount*valueBytes)
	}
	delta := h.history.layout.Load().deltas[0]
	rangeBytes := delta.index.Load().getRangeBytes(keyspace.Range{})
	if rangeBytes < 3*rowCount*valueBytes || rangeBytes+delta.indexBytes != delta.getUncompressedSize() {
		t.Fatalf("uncompressed, the blocks have %d bytes and the file %d", rangeBytes, delta.getUncompressedSize())
	}
}

// listFormat4Versions returns the content of testdata/format4. Release 0.1 wrote it with blocks of 512
// bytes, a flush after every 40 versions, and a base after the first flush.
func listFormat4Versions() (versions model) {
	for revision := int64(1); revision <= 200; revision++ {
		version := record.Record{Key: fmt.Append(nil, "key", revision%30), Revision: revision, Deleted: revision%7 == 0}
		if !version.Deleted {
			version.Value = fmt.Appendf(nil, "%060d", revision)
		}
		versions = append(versions, version)
	}
	return versions
}

func TestFormat4FilesOpenAndMerge(t *testing.T) {
	for name, config := range map[string]Config{"delta": {}, "base": {MinBaseIntervalBytes: 1}} {
		t.Run(name, func(t *testing.T) {
			fileSystem := memoryfs.New()
			_, err := vfs.Clone(vfs.Default, fileSystem.FS, "testdata/format4", storePath)
			requireSuccess(t, err)
			h := &harness{TB: t, config: config, versions: listFormat4Versions(), revision: 200}
			checkRestart := func(expectedFormat byte, expectedCompressedCount int) {
				t.Helper()
				h.reopenHistory(fileSystem)
				for position := range h.revision + 1 {
					requireSuccess(t, h.checkPosition(position))
				}
				files := h.history.layout.Load()
				isUncompressed := func(file *tableFile) bool { return file.savedBytes == 0 }
				compressedCount := len(slices.DeleteFunc(slices.Concat(files.bases, files.deltas), isUncompressed))
				format := files.manifest.State[0]
				if format != expectedFormat || compressedCount != expectedCompressedCount {
					t.Fatalf("format is %d with %d compressed files, expected %d with %d",
						format, compressedCount, expectedFormat, expectedCompressedCount)
				}
			}
			checkRestart(4, 0)
			h.runMaintenance(0)
			checkRestart(5, 1)
			h.writeKey("key1", strings.Repeat("v", 1000))
			h.flushHistory()
			checkRestart(5, 2)
		})
	}
}
