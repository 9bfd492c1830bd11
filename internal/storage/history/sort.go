package history

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/timeslice"
)

const (
	// An abbreviated key stands for at most maxAbbreviatedBytes bytes of a key.
	maxAbbreviatedBytes = 64
	// minAbbreviatedItems is the size from which abbreviated keys repay the construction of their digits.
	minAbbreviatedItems = 48
	// minRadixSortItems is the size from which a radix sort beats an insertion sort.
	minRadixSortItems  = 24
	maxRadixBits       = 8
	minPooledRunLength = 4096
)

type sortItem struct {
	abbreviatedKey uint64
	location       address
}

// sorter holds the reusable memory for sorting the entries of a segment (journal/flush-costs.md).
//
// It sorts abbreviated keys, which are mixed-radix numbers with one digit for each byte offset. A digit is the rank
// of the byte among the values that occur at its offset. Constant bytes thus take no bits, and hexadecimal ones four,
// so 64 bits usually tell all keys apart. Only ties read their keys again.
type sorter struct {
	chunks         *chunkList
	items, scratch []sortItem
	// digits holds, for each offset, first a 1 for each byte that occurs, and then the rank of that byte.
	digits [maxAbbreviatedBytes][256]uint8
	// stepCount is the number of items that were visited since the last yield.
	stepCount int
}

// keyColumn describes a byte offset at which some keys differ.
type keyColumn struct {
	offset int
	// A byte adds its rank times weight, and bias. bias is weight if a key ends before offset, and otherwise 0.
	weight, bias uint64
}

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

// sortRun returns the locations of s.items, which ascend, ordered by key and then the later one first. It empties s.
func (s *sorter) sortRun(chunks *chunkList) []address {
	s.chunks = chunks
	slices.Reverse(s.items)
	s.scratch = slices.Grow(s.scratch[:0], len(s.items))
	s.sortItems(s.items, 0)
	run := allocateRun(len(s.items))
	for index := range run {
		run[index] = s.items[index].location
	}
	s.items = s.items[:0]
	s.chunks = nil
	return run
}

// countSteps yields once in about each timeslice.Duration.
func (s *sorter) countSteps(stepCount int) {
	s.stepCount += stepCount
	if s.stepCount >= 2*sortedEntriesPerSlice {
		s.stepCount = 0
		timeslice.Yield()
	}
}

// prefetchKeys precedes each prefetchedEntryCount items of a pass, which has remaining left. It loads the keys of
// the next batch.
func (s *sorter) prefetchKeys(remaining []sortItem) {
	var batch cpucache.Batch
	for index := prefetchedEntryCount; index < min(len(remaining), 2*prefetchedEntryCount); index++ {
		cpucache.AddSlice(&batch, s.chunks.getBytes(remaining[index].location), cpucache.LineBytes)
	}
	batch.PrefetchRanges()
	s.countSteps(prefetchedEntryCount)
}

// sortItems sorts items, whose locations descend and whose keys share their first depth bytes.
func (s *sorter) sortItems(items []sortItem, depth int) {
	if s.hasOneKey(items) {
		return
	}
	if len(items) < minAbbreviatedItems {
		slices.SortFunc(items, func(a, b sortItem) int { return s.chunks.compareEntries(a.location, b.location) })
		s.countSteps(4 * len(items))
		return
	}
	depth += s.abbreviateKeys(items, depth)
	s.sortByRadix(items)
	s.sortTies(items, depth)
}

func (s *sorter) hasOneKey(items []sortItem) bool {
	first := s.chunks.getKey(items[0].location)
	for index := 1; index < len(items); index++ {
		if index%prefetchedEntryCount == 0 {
			s.prefetchKeys(items[index:])
		}
		if !bytes.Equal(first, s.chunks.getKey(items[index].location)) {
			return false
		}
	}
	return true
}

// sortTies sorts each sequence of items with one abbreviated key. Its keys are equal, or share depth bytes.
func (s *sorter) sortTies(items []sortItem, depth int) {
	var batch cpucache.Batch
	prefetchedEnd := 1
	for start, end := 0, 1; start < len(items); start, end = end, end+1 {
		if prefetchedEnd < start+prefetchedEntryCount {
			// The first item of a tie is added by the second.
			for prefetchedEnd = max(prefetchedEnd, end); prefetchedEnd < min(len(items), start+2*prefetchedEntryCount); prefetchedEnd++ {
				if previous, item := items[prefetchedEnd-1], items[prefetchedEnd]; previous.abbreviatedKey == item.abbreviatedKey {
					cpucache.AddSlice(&batch, s.chunks.getBytes(previous.location), cpucache.LineBytes)
					cpucache.AddSlice(&batch, s.chunks.getBytes(item.location), cpucache.LineBytes)
				}
			}
			batch.PrefetchRanges()
			s.countSteps(prefetchedEntryCount)
		}
		for end < len(items) && items[end].abbreviatedKey == items[start].abbreviatedKey {
			end++
		}
		if end-start > 1 {
			s.sortItems(items[start:end], depth)
		}
	}
}

// abbreviateKeys sets the abbreviated keys of items from the bytes that follow depth, and returns their number.
func (s *sorter) abbreviateKeys(items []sortItem, depth int) (byteCount int) {
	clear(s.digits[:])
	minLength, maxLength := maxAbbreviatedBytes, 0
	for index := range items {
		if index%prefetchedEntryCount == 0 {
			s.prefetchKeys(items[index:])
		}
		key := s.chunks.getKey(items[index].location)[depth:]
		key = key[:min(len(key), maxAbbreviatedBytes)]
		minLength = min(minLength, len(key))
		maxLength = max(maxLength, len(key))
		s.markBytes(key)
	}
	var storage [maxAbbreviatedBytes]keyColumn
	columns, byteCount := s.rankBytes(storage[:0], minLength, maxLength)
	for index := range items {
		if index%prefetchedEntryCount == 0 {
			s.prefetchKeys(items[index:])
		}
		items[index].abbreviatedKey = s.abbreviateKey(s.chunks.getKey(items[index].location)[depth:], columns)
	}
	return byteCount
}

func (s *sorter) markBytes(key []byte) {
	digits := s.digits[:len(key)]
	for ; len(key) >= 4 && len(digits) >= 4; key, digits = key[4:], digits[4:] {
		digits[0][key[0]] = 1
		digits[1][key[1]] = 1
		digits[2][key[2]] = 1
		digits[3][key[3]] = 1
	}
	for offset, value := range key {
		digits[offset][value] = 1
	}
}

// rankBytes replaces the marks in s.digits by ranks, for as many offsets as 64 bits hold. It appends their columns,
// and returns the number of those offsets. The marked keys have minLength to maxLength bytes.
func (s *sorter) rankBytes(columns []keyColumn, minLength, maxLength int) (_ []keyColumn, offset int) {
	weight := uint64(math.MaxUint64)
	for ; offset < maxLength; offset++ {
		var valueCount, endCount uint64
		for value, mark := range &s.digits[offset] {
			s.digits[offset][value] = uint8(valueCount)
			valueCount += uint64(mark)
		}
		if offset >= minLength {
			endCount = 1
		}
		radix := valueCount + endCount
		if weight /= radix; weight == 0 {
			break
		}
		if radix > 1 {
			columns = append(columns, keyColumn{offset: offset, weight: weight, bias: endCount * weight})
		}
	}
	return columns, offset
}

func (s *sorter) abbreviateKey(key []byte, columns []keyColumn) (abbreviated uint64) {
	for _, column := range columns {
		if uint(column.offset) >= uint(len(key)) {
			break
		}
		abbreviated += uint64(s.digits[uint(column.offset)%maxAbbreviatedBytes][key[column.offset]])*column.weight + column.bias
	}
	return abbreviated
}

// sortByRadix stably sorts items by abbreviatedKey, from the highest bits that vary.
func (s *sorter) sortByRadix(items []sortItem) {
	lowest, highest := items[0].abbreviatedKey, items[0].abbreviatedKey
	for index := range items {
		lowest = min(lowest, items[index].abbreviatedKey)
		highest = max(highest, items[index].abbreviatedKey)
	}
	if lowest == highest {
		return
	}
	radixBits := min(maxRadixBits, bits.Len(uint(len(items))))
	shift := uint(max(0, bits.Len64(highest-lowest)-radixBits)) % 64
	var offsets [1 << maxRadixBits]uint32
	for index := range items {
		offsets[uint8((items[index].abbreviatedKey-lowest)>>shift)]++
	}
	var start uint32
	for digit, count := range offsets[:1<<radixBits] {
		offsets[digit] = start
		start += count
	}
	for _, item := range append(s.scratch[:0], items...) {
		offset := &offsets[uint8((item.abbreviatedKey-lowest)>>shift)]
		items[*offset] = item
		*offset++
	}
	s.countSteps(len(items) / 4)
	start = 0
	for _, end := range offsets[:1<<radixBits] {
		if end-start >= minRadixSortItems {
			s.sortByRadix(items[start:end])
		} else if end-start > 1 {
			sortByInsertion(items[start:end])
		}
		start = end
	}
}

func sortByInsertion(items []sortItem) {
	for index := 1; index < len(items); index++ {
		item, target := items[index], index
		for ; target > 0 && items[target-1].abbreviatedKey > item.abbreviatedKey; target-- {
			items[target] = items[target-1]
		}
		items[target] = item
	}
}
