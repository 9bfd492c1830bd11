package history

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

func TestCrashAtEveryFileOperation(t *testing.T) {
	memory := memoryfs.NewCrashable()
	random := rand.New(rand.NewPCG(1, 1))
	var (
		h     *harness
		floor int64
	)
	const pin = 5
	h = newHarness(t, memoryfs.InjectErrors(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if h == nil || operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		for _, percent := range []int{0, 50, 100} {
			restarted := *h
			restarted.reopenHistory(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			if actual, durable := restarted.history.GetFlushedRevision(), h.history.GetFlushedRevision(); actual < durable {
				t.Fatalf("restart found revision %d after %d was durable", actual, durable)
			}
			for _, position := range []int64{pin, floor, h.revision} {
				requireSuccess(t, restarted.checkPosition(position))
			}
		}
		return nil
	})), Config{MinBaseIntervalBytes: 4000})
	for round := range 16 {
		for index := range 6 {
			h.writeKey(fmt.Sprint("counter", index%4), fmt.Sprintf("%060d", len(h.versions)))
		}
		h.writeKey(fmt.Sprint("counter", round%4), "")
		h.revision += 20 * second
		h.flushHistory()
		floor = max(0, h.revision-120*second)
		h.runMaintenance(floor, pin)
	}
}

func replaceFile(t *testing.T, fileSystem filesystem.FS, path string, content []byte) {
	file, err := fileSystem.Create(path)
	requireSuccess(t, err)
	_, err = file.Write(slices.Clone(content))
	requireSuccess(t, errors.Join(err, file.Close()))
}

func TestDamageIsCorruption(t *testing.T) {
	fileSystem := memoryfs.New()
	h := newHarness(t, fileSystem, Config{MinBaseIntervalBytes: 1, BlockBytes: 128})
	for index := range 24 {
		h.writeKey(fmt.Sprint("key", index%20), fmt.Sprint("value", index))
	}
	h.flushHistory()
	path := filepath.Join(storePath, "00000001.data")
	file, err := fileSystem.Open(path)
	requireSuccess(t, err)
	intact, err := io.ReadAll(file)
	requireSuccess(t, errors.Join(err, file.Close()))

	checkDamage := func(name string, damaged []byte) {
		replaceFile(t, fileSystem, path, intact)
		h.reopenHistory(fileSystem)
		h.history, err = Open(h.config) // Unlike after reopen, no reader is cached.
		requireSuccess(t, err)
		replaceFile(t, fileSystem, path, damaged)
		_, openErr := Open(h.config)
		for _, err := range []error{h.checkPosition(h.revision), h.history.Maintain(newRetention(0)), openErr} {
			if !errors.Is(err, codec.ErrCorrupt) {
				t.Fatalf("%s of %d: error %v, expected ErrCorrupt", name, len(intact), err)
			}
		}
	}
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1 << (offset % 8)
		checkDamage(fmt.Sprint("flipped bit in byte ", offset), flipped)
		if offset%64 == 0 {
			checkDamage(fmt.Sprint("truncation at byte ", offset), intact[:offset])
			checkDamage(fmt.Sprint("zeros from byte ", offset), append(intact[:offset:offset], make([]byte, len(intact)-offset)...))
		}
	}
}

func TestEveryReadFailureIsReported(t *testing.T) {
	remainingCount := -1
	h := newHarness(t, memoryfs.InjectErrors(memoryfs.New(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpFileReadAt {
			if remainingCount--; remainingCount == 0 {
				return errorfs.ErrInjected
			}
		}
		return nil
	})), Config{BlockBytes: 128})
	for range 3 {
		for index := range 120 {
			h.writeKey(fmt.Sprint("key", min(index, 10)*7%11), fmt.Sprint("value", len(h.versions))) // One key is hot.
		}
		h.flushHistory()
	}
	for failingRead := 1; ; failingRead++ {
		remainingCount = failingRead
		err := h.checkPosition(h.revision - 70)
		if remainingCount > 0 {
			requireSuccess(t, err)
			return
		}
		if !errors.Is(err, errorfs.ErrInjected) || errors.Is(err, codec.ErrCorrupt) {
			t.Fatalf("failure of read %d: error %v, expected only the injected one", failingRead, err)
		}
	}
}

func TestFailedUpdatesDoNotFillDisk(t *testing.T) {
	isFailing := false
	fileSystem := memoryfs.InjectErrors(memoryfs.New(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "manifest") {
			return errorfs.ErrInjected
		}
		return nil
	}))
	h := newHarness(t, fileSystem, Config{})
	isFailing = true
	for index := range 10 {
		h.writeKey(fmt.Sprint("key", index), "value")
		if err := h.startFlush()(); !errors.Is(err, errorfs.ErrInjected) {
			t.Fatalf("error %v, expected the injected one", err)
		}
	}
	if fileCount, _ := measureDisk(t, fileSystem); fileCount > 2 {
		t.Fatalf("failed flushes left %d files, expected at most the manifest and one delta", fileCount)
	}
	isFailing = false
	h.flushHistory()
	h.reopenHistory(fileSystem)
	h.history.Close()
	if err := h.startFlush()(); !errors.Is(err, checkpoint.ErrClosed) {
		t.Fatalf("flush after Close: error %v, expected ErrClosed", err)
	}
}

// Paged scans race with appends, flushes, and maintenance that retains only the head.
func TestConcurrentScansAreExactOrExpired(t *testing.T) {
	h := newHarness(t, memoryfs.New(), Config{MinBaseIntervalBytes: 8000, BlockBytes: 512})
	var workers sync.WaitGroup
	reportError := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	flushes, floors := make(chan func() error), make(chan int64, 1)
	workers.Go(func() {
		defer close(floors)
		for run := range flushes {
			reportError(run())
			floors <- h.history.GetFlushedRevision()
		}
	})
	workers.Go(func() {
		for floor := range floors {
			reportError(h.history.Maintain(newRetention(floor)))
		}
	})
	for index := range 3000 {
		h.writeKey(fmt.Sprint("key", index*7%53), []string{"", fmt.Sprint(index), "other"}[index%3])
		if index%50 == 0 {
			flushes <- h.startFlush()
		}
		if index%10 != 0 {
			continue
		}
		view, versions, age := h.history.NewView(), h.versions, int64(index%20*10)
		position := h.revision - age
		workers.Go(func() {
			defer view.Release()
			rows, err := scanPages(view, position)
			if age > 0 && errors.Is(err, ErrExpired) && len(rows) == 0 {
				return
			}
			if expected := versions.listRows(keyspace.Range{}, position); err != nil || !slices.Equal(rows, expected) {
				t.Errorf("scan at %d gave %v, error %v; expected %v", position, rows, err, expected)
			}
		})
	}
	close(flushes)
	workers.Wait()
}

func scanPages(view *View, position int64) (rows []string, err error) {
	var keys keyspace.Range
	for hasMore := true; hasMore && err == nil; {
		hasMore = false
		err = view.Read(keys, position, func(row *record.Record) bool {
			rows = append(rows, formatRow(row))
			keys.Start, hasMore = keyspace.GetSuccessor(row.Key), len(rows)%10 == 0
			return !hasMore
		})
	}
	return rows, err
}

func FuzzDecodeLayout(f *testing.F) {
	f.Add(progress{headRevision: 9, flushedRevision: 12}.encodeState([]byte("state")),
		description{isBase: true, revision: 5}.encodeDescription(), description{afterRevision: 3, revision: 9}.encodeDescription(), int64(7))
	f.Fuzz(func(t *testing.T, state, firstDescription, secondDescription []byte, position int64) {
		files, err := decodeLayout(&checkpoint.Manifest{State: state, Files: []checkpoint.File{
			{Number: 1, Description: firstDescription}, {Number: 2, Description: secondDescription},
		}}, &layout{})
		if err == nil {
			planned := new(History)
			planned.SetRange(keyspace.Range{})
			planned.newPlanner(files, newRetention(position, position/2)).planJob()
		} else if !errors.Is(err, codec.ErrCorrupt) && !errors.Is(err, codec.ErrNewerFormat) {
			t.Fatalf("unclassified error %v", err)
		}
	})
}
