package root

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
)

type zeroClock struct{ clock.Clock }

func (zeroClock) GetElapsed() time.Duration { return 0 }

// findCut locates a cut by its distance from the first one, so a duplicate would make it return another cut.
func TestWindowJoinsOverlappingBatchesOfTwoSources(t *testing.T) {
	cluster := new(directory.Directory)
	config := ClientConfig{Clock: zeroClock{}, GetDirectory: func() *directory.Directory { return cluster }}
	cache := &cutCache{client: &Client{config: config}}
	for _, numbers := range [][]uint64{{3, 4}, {4, 5, 6}, {5}, {2, 3}, {7}, {5, 6, 7}} {
		batch := new(cutBatch)
		for _, number := range numbers {
			added := &cut.Cut{Header: cut.Header{Number: number}, Positions: cut.Positions{Values: []int64{1}}}
			batch.cuts = append(batch.cuts, &packedCut{Cut: added})
		}
		cache.extendWindow(batch)
	}
	var numbers []uint64
	for _, cached := range cache.window.Load().cuts {
		numbers = append(numbers, cached.Number)
	}
	if expected := []uint64{3, 4, 5, 6, 7}; !slices.Equal(numbers, expected) {
		t.Errorf("the window has the cuts %v, expected %v", numbers, expected)
	}
}
