package history

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem/memoryfs"
	"github.com/muralto/cutline/internal/storage/arena"
)

func TestFilterHasFewFalsePositives(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	hashes := make([]uint64, 10_000)
	for index := range hashes {
		hashes[index] = random.Uint64()
	}
	filter, falsePositiveCount := buildFilter(nil, hashes), 0
	for _, hash := range hashes {
		if !filter.mayContainHash(hash) {
			t.Fatalf("the filter lacks hash %#x", hash)
		}
		if filter.mayContainHash(random.Uint64()) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > len(hashes)*3/100 {
		t.Fatalf("%d of %d absent hashes pass the filter", falsePositiveCount, len(hashes))
	}
}

func TestSortMatchesComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{1, 50, 20_000} {
		var versions segment
		memory := new(arena.Arena)
		for index := range count {
			key := []byte("prefix")
			for range random.IntN(6) {
				key = append(key, []string{"\x00", "\x00\x00\x00\x00\x00\x00", "a", "aaaaaaa", "\x07", "\xff"}[random.IntN(6)]...)
			}
			versions.appendVersion(&record.Record{Key: key, Revision: int64(index)}, memory)
		}
		sorted := listSegmentSources([]segment{versions})[0].(*runSource)
		if len(slices.Compact(slices.Clone(sorted.run))) != count || !slices.IsSortedFunc(sorted.run, sorted.chunks.compareEntries) {
			t.Fatalf("the run of %d entries has %d, or is not sorted", count, len(sorted.run))
		}
	}
}

// Later versions would overwrite the pages of a view if a flush or Close freed them.
func TestViewKeepsPagesUntilRelease(t *testing.T) {
	memory := new(arena.Arena)
	h := newHarness(t, memoryfs.New(), Config{Memory: memory})
	var views []heldView
	for round := range 4 {
		for index := range 1000 {
			h.writeKey(fmt.Sprint("key", index), fmt.Sprintf("%0100d", h.revision))
		}
		views = append(views, heldView{View: h.history.NewView(), revision: h.revision})
		if round < 3 {
			h.flushHistory()
		}
	}
	h.history.Close()
	for _, view := range views {
		page := memory.AllocatePage()
		clear(memory.GetBytes(page))
		memory.FreePages(page)
		requireSuccess(t, h.checkRead(view.View, keyspace.Range{}, view.revision))
		view.Release()
	}
	if size := memory.GetAllocatedBytes(); size != 0 {
		t.Fatalf("%d bytes of the arena are allocated after Close and Release", size)
	}
}

func FuzzDecodeIndex(f *testing.F) {
	seed := appendIndexEntry(codec.AppendBytes(nil, buildFilter(nil, []uint64{1})), []byte("a"), 1, 10, 0, 0)
	f.Add(appendIndexEntry(seed, []byte("b"), 2, 20, 7, 0), uint16(30), false)
	f.Add(seed[:len(seed)-1], uint16(10), true)
	f.Fuzz(func(t *testing.T, encoded []byte, blockBytes uint16, isFormat4 bool) {
		index, err := decodeIndex(encoded, int64(blockBytes), isFormat4)
		if err != nil {
			return
		}
		index.filter.mayContainHash(^uint64(0))
		if end := index.getStartOffset(len(index.blocks)); end != int64(blockBytes) || index.findBlock([]byte("b"), 1) > len(index.blocks) {
			t.Fatalf("blocks end at offset %d, expected %d", end, blockBytes)
		}
	})
}

func FuzzDecodeBlock(f *testing.F) {
	var writer tableWriter
	for _, key := range []string{"key", "keys"} {
		writer.appendEntry(&entry{key: []byte(key), body: (&record.Record{Value: bytes.Repeat([]byte("v"), 200)}).AppendBody(nil)})
	}
	f.Add(writer.block)
	f.Fuzz(func(t *testing.T, block []byte) {
		input := fileSource{file: &tableFile{}, index: &tableIndex{blocks: make([]blockHandle, 1)}, buffers: &readBuffers{}, remaining: block}
		for isValid := true; isValid; {
			var err error
			if isValid, err = input.readNextEntry(&entry{}); err != nil && !errors.Is(err, codec.ErrCorrupt) {
				t.Fatalf("unclassified error %v", err)
			}
		}
	})
}
