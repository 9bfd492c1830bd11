package bulk

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// One cell is applied by one event loop of each node, and splits by itself only after seconds of
// load, and by copying its keys. A load therefore splits the cells that it is about to fill first,
// while that costs nothing (journal/bulk-writes.md).

const (
	// targetCellBytes is what each new cell receives. A cell is split if it would receive twice that.
	targetCellBytes = 64 << 20
	// A cell with maxPresplitRowCount keys is left to the cluster's own splits.
	maxPresplitRowCount = 1000
	// sampleIntervalBytes is the size of the rows that one sampled key stands for, until a keySample
	// has maxSampleCount keys.
	sampleIntervalBytes = 128 << 10
	maxSampleCount      = 1 << 16
	maxSampledKeyBytes  = 128
)

// rowSampler takes one key per sampleIntervalBytes of consecutive rows.
type rowSampler struct {
	keys           []string
	unsampledBytes int
}

func (s *rowSampler) addRow(key, value []byte) {
	// Rounding to the nearest interval keeps the estimate unbiased for short sequences of rows.
	for s.unsampledBytes += len(key) + len(value); s.unsampledBytes >= sampleIntervalBytes/2; s.unsampledBytes -= sampleIntervalBytes {
		s.keys = append(s.keys, string(key[:min(len(key), maxSampledKeyBytes)]))
	}
}

// keySample estimates how the bytes of a load are distributed over its keys. It is safe for
// concurrent use.
type keySample struct {
	mutex sync.Mutex
	// keys holds one of every 1<<halvingCount keys that were added.
	keys         []string
	halvingCount int
	addedCount   int
}

func (s *keySample) addKeys(keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		if s.addedCount%(1<<s.halvingCount) == 0 {
			s.keys = append(s.keys, key)
		}
		if s.addedCount++; len(s.keys) == maxSampleCount {
			for index := range maxSampleCount / 2 {
				s.keys[index] = s.keys[2*index]
			}
			s.keys, s.halvingCount = s.keys[:maxSampleCount/2], s.halvingCount+1
		}
	}
}

// chooseSplitKeys returns the ascending keys that divide the sampled rows of cell into parts of
// about targetCellBytes. s.keys must be sorted.
func (s *keySample) chooseSplitKeys(cell client.Range) (splitKeys []string) {
	keys := s.keys[sort.SearchStrings(s.keys, cell.Start):]
	if cell.End != "" {
		keys = keys[:sort.SearchStrings(keys, cell.End)]
	}
	partCount := min(int((int64(len(keys))*sampleIntervalBytes<<s.halvingCount)/targetCellBytes), len(keys)/4)
	for part := 1; part < partCount; part++ {
		// The shortest key near the boundary lies inside no key group that is smaller than the tolerance.
		boundary, tolerance := part*len(keys)/partCount, len(keys)/partCount/16+1
		if low, high := keys[boundary-tolerance], keys[boundary+tolerance]; low < high {
			splitKeys = append(splitKeys, high[:keyspace.GetCommonPrefixLength([]byte(low), []byte(high))+1])
		}
	}
	return splitKeys
}

// presplitCells splits the nearly empty cells of keys that the rows of sample would make large.
// Splits only add speed, so failures are ignored: the caller may lack the grant, for example.
func presplitCells(ctx context.Context, store *client.Client, keys client.Range, sample *keySample) {
	slices.Sort(sample.keys)
	if len(sample.chooseSplitKeys(keys)) == 0 {
		return
	}
	cells, _ := store.ListCellRanges(ctx, keys)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLists)
	for _, cell := range cells {
		if splitKeys := sample.chooseSplitKeys(cell); len(splitKeys) > 0 {
			group.Go(func() error {
				rowCount := 0
				for _, err := range store.List(ctx, cell, maxPresplitRowCount) {
					if rowCount++; err != nil {
						return err
					}
				}
				if rowCount == maxPresplitRowCount {
					return nil
				}
				return splitAtKeys(ctx, store, splitKeys)
			})
		}
	}
	_ = group.Wait()
}

// splitAtKeys splits at the middle of keys first, so that the halves can split concurrently.
func splitAtKeys(ctx context.Context, store *client.Client, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	middle := len(keys) / 2
	// A key inside a key group is invalid.
	if _, err := store.SplitCell(ctx, keys[middle]); err != nil && !errors.Is(err, client.ErrInvalid) {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return splitAtKeys(ctx, store, keys[:middle]) })
	group.Go(func() error { return splitAtKeys(ctx, store, keys[middle+1:]) })
	return group.Wait()
}
