package history

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func TestCollectionAtEveryRevision(t *testing.T) {
	writes := [][2]string{{"a", "1"}, {"b", "1"}, {"a", ""}, {"b", "2"}, {"b", ""}, {"a", "2"}, {"c", "1"}, {"a", ""}}
	const interval = 100 * second
	for flushInterval := 1; flushInterval <= 3; flushInterval++ {
		for floor := interval; floor <= int64(len(writes))*interval; floor += interval {
			for _, baseInterval := range []int64{1, 0} {
				fileSystem := memoryfs.NewCrashable()
				h := newHarness(t, fileSystem, Config{MinBaseIntervalBytes: baseInterval})
				for index, write := range writes {
					h.revision += interval
					h.appendVersion(write[0], write[1])
					if (index+1)%flushInterval == 0 {
						h.flushHistory()
						h.runMaintenance(min(floor, h.revision))
					}
				}
				h.reopenHistory(fileSystem.CrashClone(vfs.CrashCloneCfg{}))
				requireSuccess(t, h.checkPosition(floor))
				requireSuccess(t, h.checkPosition(floor+1))
				// With a delta for each write, the floor is a file boundary.
				err := h.checkPosition(floor - 1)
				if mustExpire := flushInterval == 1 && baseInterval == 0; (mustExpire || err != nil) && !errors.Is(err, ErrExpired) {
					t.Fatalf("read below floor %d: error %v, expected ErrExpired", floor, err)
				}
			}
		}
	}
}

func TestDiskUseLevelsOff(t *testing.T) {
	const (
		keyCount = 200
		rowBytes = 250
	)
	for _, load := range []struct{ writesPerMinute, retentionMinutes int }{{0, 2}, {1, 2}, {1, 60}, {30, 2}, {30, 60}, {200, 2}} {
		t.Run(fmt.Sprintf("%+v", load), func(t *testing.T) {
			t.Parallel()
			fileSystem := memoryfs.New()
			h := newHarness(t, fileSystem, Config{MinBaseIntervalBytes: 1})
			overwriteKeys := func(count int) {
				for range count {
					h.writeKey(fmt.Sprint("key", len(h.versions)%keyCount), h.drawValue(200))
				}
			}
			overwriteKeys(2 * keyCount)
			pin := h.revision - 10
			// The window holds its versions and as many bytes of bases. Before it lie a base,
			// its deltas and the pin, and the newest base may be early.
			maxSize := int64(rowBytes * (2*load.writesPerMinute*(load.retentionMinutes+1) + 4*keyCount))
			for minute := range 300 {
				overwriteKeys(load.writesPerMinute)
				h.revision += 60 * second
				h.flushHistory()
				h.runMaintenance(h.revision-int64(load.retentionMinutes)*60*second, pin)
				fileCount, size := measureDisk(t, fileSystem)
				if minute > 2*load.retentionMinutes+2 && (size > maxSize || fileCount > 10+load.retentionMinutes) {
					t.Fatalf("minute %d: %d files have %d bytes; the limit is %d bytes", minute, fileCount, size, maxSize)
				}
			}
			requireSuccess(t, h.checkPosition(pin))
		})
	}
}

func TestIdleCellFreesDeletedData(t *testing.T) {
	fileSystem := memoryfs.New()
	h := newHarness(t, fileSystem, Config{MinBaseIntervalBytes: 1})
	for _, value := range []string{h.drawValue(1 << 20), ""} {
		h.writeKey("key", value)
		h.flushHistory()
		h.runMaintenance(0)
		requireSuccess(t, h.checkPosition(1))
	}
	h.revision += 120 * second
	h.runMaintenance(h.revision)
	if fileCount, size := measureDisk(t, fileSystem); fileCount != 2 || size > 2000 {
		t.Fatalf("%d files have %d bytes, expected a manifest and an empty base", fileCount, size)
	}
	h.reopenHistory(fileSystem)
}

func TestOldPinBecomesBase(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{})
	for index := range 3 {
		h.writeKey("a", fmt.Sprint(index))
		h.writeKey("b", fmt.Sprint(index))
		h.flushHistory()
	}
	const pin = 3
	h.revision += 120 * second
	h.runMaintenance(h.revision, pin)
	if files := h.history.layout.Load(); len(files.deltas) != 0 || len(files.bases) != 2 || files.bases[0].revision != pin {
		t.Fatalf("%d deltas and %d bases remain, expected only the bases of the pin and the head", len(files.deltas), len(files.bases))
	}
	requireSuccess(t, h.checkPosition(pin))
	for _, position := range []int64{pin - 1, pin + 1} {
		if err := h.checkPosition(position); !errors.Is(err, ErrExpired) {
			t.Fatalf("read at %d: error %v, expected ErrExpired", position, err)
		}
	}
}

// The delta (1, 2] is dropped, between the delta of a pin and the one that straddles
// the floor.
func TestGapOfOneRevisionIsExpired(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{})
	for _, value := range []string{"pinned", ""} {
		h.writeKey("key", value)
		h.flushHistory()
	}
	floor := h.revision + 120*second
	h.revision = floor
	h.writeKey("other", "value")
	h.flushHistory()
	h.runMaintenance(floor, 1)
	requireSuccess(t, errors.Join(h.checkPosition(1), h.checkPosition(floor)))
	if err := h.checkPosition(2); !errors.Is(err, ErrExpired) {
		t.Fatalf("read in the gap: error %v, expected ErrExpired", err)
	}
}

func TestNarrowerRangeClipsFiles(t *testing.T) {
	fileSystem := memoryfs.New()
	h := newHarness(t, fileSystem, Config{})
	for _, key := range []string{"a", "b", "c", "d"} {
		h.writeKey(key, "value")
	}
	h.flushHistory()
	h.config.Range = keyspace.Range{Start: []byte("b"), End: []byte("d")}
	h.reopenHistory(fileSystem)
	requireSuccess(t, h.checkPosition(h.revision))
}

// countingFS counts the files that are open for reading.
type countingFS struct {
	filesystem.FS
	openCount, maxOpenCount int
}

func (c *countingFS) Open(name string) (filesystem.File, error) {
	file, err := c.FS.Open(name)
	if err != nil {
		return nil, err
	}
	c.openCount++
	c.maxOpenCount = max(c.maxOpenCount, c.openCount)
	return &countedFile{File: file, fileSystem: c}, nil
}

type countedFile struct {
	filesystem.File
	fileSystem *countingFS
}

func (f *countedFile) Close() error {
	f.fileSystem.openCount--
	return f.File.Close()
}

func TestFileDescriptorsAreBounded(t *testing.T) {
	fileSystem := &countingFS{FS: memoryfs.New()}
	h := newHarness(t, fileSystem, Config{})
	for index := range 3 * maxOpenFiles {
		h.writeKey(fmt.Sprint("key", index), "value")
		h.flushHistory()
	}
	requireSuccess(t, h.checkPosition(h.revision))
	h.runMaintenance(0)
	requireSuccess(t, h.checkPosition(h.revision/2))
	if fileSystem.openCount != 0 || fileSystem.maxOpenCount > maxOpenFiles+1 {
		t.Fatalf("%d files are open, and %d were at most", fileSystem.openCount, fileSystem.maxOpenCount)
	}
	if fileCount := len(h.getManifest().Files); fileCount >= minMergeInputs {
		t.Fatalf("%d small deltas remain after maintenance", fileCount)
	}
}

func TestLargeDeltasMergeOnlyInALongChain(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 2 * maxMergeBytes})
	value := strings.Repeat("v", maxSmallMergeBytes/minMergeInputs)
	for deltaCount := 1; deltaCount <= longChainDeltas; deltaCount++ {
		h.writeKey(fmt.Sprint("key", deltaCount), value)
		h.flushHistory()
		h.runMaintenance(0)
		expectedCount := deltaCount
		if deltaCount == longChainDeltas {
			expectedCount = 1
		}
		if fileCount := len(h.getManifest().Files); fileCount != expectedCount {
			t.Fatalf("%d files remain after %d flushes, expected %d", fileCount, deltaCount, expectedCount)
		}
	}
	requireSuccess(t, h.checkPosition(h.revision))
}
