package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/timeslice"
)

const (
	// An abbreviated key holds this many bytes of a key, and then their count. The count
	// is one more if the key continues.
	abbreviatedKeyBytes = 7
	// minRadixSortItems is the size from which a radix sort beats a comparison sort.
	minRadixSortItems  = 96
	minPooledRunLength = 4096
)

type sortItem struct {
	abbreviatedKey uint64
	location       address
}

// sorter holds the reusable memory for sorting the entries of a segment.
type sorter struct{ items, scratch []sortItem }

var sorterPool = sync.Pool{New: func() any { return new(sorter) }}

// runPool holds the runs of released segments that have at least minPooledRunLength entries.
var runPool sync.Pool

// allocateRun returns a run of length entries with arbitrary content.
func allocateRun(length int) []address {
	if length >= minPooledRunLength {
		if pooled, isPooled := runPool.Get().(*[]address); isPooled && cap(*pooled) >= length {
			return (*pooled)[:length]
		}
	}
	return make([]address, length)
}

// releaseRuns follows the release of the last reference to the segment, so no source still reads its runs.
func (i *segmentIndex) releaseRuns() {
	for _, run := range i.runs {
		if len(run) >= minPooledRunLength {
			runPool.Put(&run)
		}
	}
	i.runs = nil
}

// sortRun returns the locations of s.items, which must be ascending, ordered by key and
// then the later one first.
func (s *sorter) sortRun(chunks *chunkList) []address {
	slices.Reverse(s.items)
	s.scratch = slices.Grow(s.scratch[:0], len(s.items))
	s.sortItems(chunks, s.items, 0)
	run := allocateRun(len(s.items))
	for index := range run {
		run[index] = s.items[index].location
	}
	return run
}

// sortItems stably sorts items, whose locations descend and whose keys share their first
// depth bytes. It sorts by the bytes that follow the common prefix, which avoids a cache
// miss per comparison, and then sorts each group of ties likewise.
func (s *sorter) sortItems(chunks *chunkList, items []sortItem, depth int) {
	prefix := chunks.getKey(items[0].location)[depth:]
	for index := 0; index < len(items) && len(prefix) > 0; index++ {
		timeslice.YieldEvery(sortedEntriesPerSlice, index)
		if index+prefetchDistance < len(items) {
			chunks.prefetchEntry(items[index+prefetchDistance].location, keyPrefetchBytes)
		}
		prefix = prefix[:keyspace.GetCommonPrefixLength(prefix, chunks.getKey(items[index].location)[depth:])]
	}
	depth += len(prefix)
	var varyingBits uint64
	for index := range items {
		timeslice.YieldEvery(sortedEntriesPerSlice, index)
		items[index].abbreviatedKey = abbreviateKey(chunks.getKey(items[index].location)[depth:])
		varyingBits |= items[index].abbreviatedKey ^ items[0].abbreviatedKey
	}
	switch {
	case varyingBits == 0: // The keys are equal.
		return
	case len(items) >= minRadixSortItems:
		sortByRadix(items, s.scratch[:len(items)], varyingBits)
	default:
		slices.SortFunc(items, func(a, b sortItem) int {
			if a.abbreviatedKey != b.abbreviatedKey {
				return cmp.Compare(a.abbreviatedKey, b.abbreviatedKey)
			}
			return cmp.Compare(b.location, a.location)
		})
	}
	for start, end := 0, 0; start < len(items); start = end {
		for ; end < len(items) && items[end].abbreviatedKey == items[start].abbreviatedKey; end++ {
			timeslice.YieldEvery(sortedEntriesPerSlice/4, end)
			if end+prefetchDistance < len(items) {
				chunks.prefetchEntry(items[end+prefetchDistance].location, keyPrefetchBytes)
			}
		}
		if end-start > 1 && byte(items[start].abbreviatedKey) > abbreviatedKeyBytes {
			s.sortItems(chunks, items[start:end], depth+abbreviatedKeyBytes)
		}
	}
}

func abbreviateKey(key []byte) uint64 {
	if len(key) > abbreviatedKeyBytes {
		return binary.BigEndian.Uint64(key)&^0xff | (abbreviatedKeyBytes + 1)
	}
	abbreviated := uint64(len(key))
	for index, value := range key {
		abbreviated |= uint64(value) << (56 - 8*index)
	}
	return abbreviated
}

// sortByRadix stably sorts items by the bytes of abbreviatedKey that have varyingBits.
func sortByRadix(items, scratch []sortItem, varyingBits uint64) {
	input, output := items, scratch
	for shift := uint(0); shift < 64; shift += 8 {
		if byte(varyingBits>>shift) == 0 {
			continue
		}
		var offsets [256]uint32
		for index := range input {
			offsets[byte(input[index].abbreviatedKey>>shift)]++
		}
		var total uint32
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for _, item := range input {
			offset := &offsets[byte(item.abbreviatedKey>>shift)]
			output[*offset] = item
			*offset++
		}
		input, output = output, input
		if len(items) >= sortedEntriesPerSlice {
			timeslice.Yield()
		}
	}
	if &input[0] != &items[0] {
		copy(items, input)
	}
}
