package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

// With more keys than recentKeyCount, a key has several groups. Each run also meets the recent keys of the last.
func TestSorterOrdersByKeyAndThenNewestFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	subject := new(sorter)
	for _, keyCount := range []int{3 * recentKeyCount, 1, 500, 2 * recentKeyCount} {
		var versions segment
		var expected []address
		memory := new(arena.Arena)
		for revision := range int64(3 * keyCount) {
			number := random.IntN(keyCount)
			version := record.Record{Key: fmt.Append(nil, number%50, "/records/", number), Revision: revision + 1}
			previousSize := versions.size
			versions.appendVersion(&version, memory)
			offset := len(versions.lastChunk) - (versions.size - previousSize)
			location := address(len(versions.fullChunks))<<32 | address(offset)
			subject.addVersion(version.Key, location)
			expected = append(expected, location)
		}
		slices.SortFunc(expected, versions.compareEntries)
		if !slices.Equal(subject.sortRun(), expected) {
			t.Errorf("the run of %d keys differs from that of a comparison sort", keyCount)
		}
	}
}
