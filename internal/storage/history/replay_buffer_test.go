package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
)

func newReplayBuffer(limitBytes int64) *ReplayBuffer {
	buffer := new(ReplayBuffer)
	buffer.Resize(limitBytes, 0)
	return buffer
}

// pageReader reads the changes of one history, a page at a time.
type pageReader struct {
	*harness
	query   ChangeQuery
	changes []string
}

// readNextPage returns false once r has read everything.
func (r *pageReader) readNextPage() bool {
	view := r.history.NewView()
	defer view.Release()
	page, err := view.ReadChanges(r.query, r.revision)
	requireSuccess(r, err)
	requireSuccess(r, page.VisitVersions(r.query.WithPrevious, func(version, previous *record.Record) {
		r.changes = append(r.changes, formatChange(version, previous))
	}))
	r.query.After = page.Position
	return page.HasMore
}

// newReplayedHistory returns a history with deltaCount deltas of versionCount versions.
func newReplayedHistory(t *testing.T, buffer *ReplayBuffer, random *rand.Rand, deltaCount, versionCount int) *harness {
	h := newHarness(t, memoryfs.New(), Config{ReplayBuffer: buffer, SkipsCompression: true})
	for range deltaCount {
		for range versionCount {
			h.writeKey(fmt.Sprint("key-", random.IntN(versionCount)), h.drawValue(200))
		}
		h.flushHistory()
	}
	return h
}

// checkReplays reads a page of each reader in turn, as a feed of many cells does, and compares the results with the model.
func checkReplays(t *testing.T, buffer *ReplayBuffer, readers []*pageReader) {
	var expected [][]string
	for _, reader := range readers {
		expected = append(expected, reader.versions.listChanges(reader.query, reader.revision))
	}
	for remaining := slices.Clone(readers); len(remaining) > 0; {
		remaining = slices.DeleteFunc(remaining, func(reader *pageReader) bool { return !reader.readNextPage() })
		var heldBytes int64
		for _, run := range buffer.runs {
			for _, chunk := range run.chunks {
				heldBytes += int64(cap(chunk.entries))
			}
		}
		if heldBytes != buffer.totalBytes || heldBytes > buffer.limitBytes {
			t.Fatalf("the runs have %d bytes, and count as %d; the limit is %d", heldBytes, buffer.totalBytes, buffer.limitBytes)
		}
	}
	for index, reader := range readers {
		if !slices.Equal(reader.changes, expected[index]) {
			t.Fatalf("reader %d has %d changes, which differ from the %d of the model", index, len(reader.changes), len(expected[index]))
		}
	}
}

// A delta has about 120 pages, so a pass for each page would read the files 120 times.
func TestReplayOfManyCellsTakesFewPasses(t *testing.T) {
	const cellCount, deltaCount, versionCount, deltaBytes = 8, 3, 4000, 1 << 20
	for _, test := range []struct {
		limitBytes   int64
		maxPassCount float64
	}{{2 * cellCount * deltaBytes, 1.1}, {cellCount * deltaBytes / 4, 5}} {
		buffer, random := newReplayBuffer(test.limitBytes), rand.New(rand.NewPCG(1, 0))
		var readers []*pageReader
		for range cellCount {
			h := newReplayedHistory(t, buffer, random, deltaCount, versionCount)
			h.history.config.Store.TakeReadBytes()
			readers = append(readers, &pageReader{harness: h, query: ChangeQuery{MaxBytes: 8 << 10}})
		}
		checkReplays(t, buffer, readers)
		var readBytes, fileBytes int64
		for _, reader := range readers {
			readBytes += reader.history.config.Store.TakeReadBytes()
			fileBytes += sumUncompressedSizes(reader.history.layout.Load().deltas)
		}
		if passCount := float64(readBytes) / float64(fileBytes); passCount > test.maxPassCount {
			t.Errorf("with a limit of %d bytes, the files were read %.1f times; expected at most %v", test.limitBytes, passCount, test.maxPassCount)
		}
	}
}

// The readers overtake each other, and so free and shorten each other's runs.
func TestReadersOfOneRangeMatchModel(t *testing.T) {
	for seed := range uint64(8) {
		buffer, random := newReplayBuffer(16<<10<<seed), rand.New(rand.NewPCG(seed, 0))
		h := newReplayedHistory(t, buffer, random, 2, 1500)
		var readers []*pageReader
		for range 6 {
			query := ChangeQuery{After: random.Int64N(h.revision), MaxBytes: 1 << (11 + random.IntN(7)), WithPrevious: random.IntN(3) == 0}
			readers = append(readers, &pageReader{harness: h, query: query})
		}
		checkReplays(t, buffer, readers)
	}
}

func TestReplayBufferFreesAbandonedRuns(t *testing.T) {
	buffer := newReplayBuffer(1 << 30)
	h := newReplayedHistory(t, buffer, rand.New(rand.NewPCG(1, 0)), 1, 1000)
	reader := &pageReader{harness: h, query: ChangeQuery{MaxBytes: 8 << 10}}
	reader.readNextPage()
	if buffer.Resize(1<<30, runTimeout); buffer.totalBytes == 0 {
		t.Fatalf("the buffer is empty after %v", runTimeout)
	}
	if buffer.Resize(1<<30, runTimeout+time.Second); buffer.totalBytes != 0 || len(buffer.runs) != 0 {
		t.Fatalf("the buffer has %d runs with %d bytes after the timeout", len(buffer.runs), buffer.totalBytes)
	}
	for range 2 * maxRunCount {
		buffer.addRun(new(bufferedRun))
	}
	if len(buffer.runs) != maxRunCount {
		t.Fatalf("the buffer has %d runs; expected %d", len(buffer.runs), maxRunCount)
	}
}
