package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/timeslice"
)

const (
	// An abbreviated key holds this many bytes of a key, and then their count. The count
	// is one more if the key continues.
	abbreviatedKeyBytes = 7
	// minRadixSortItems is the size from which a radix sort beats a comparison sort.
	minRadixSortItems  = 96
	minPooledRunLength = 4096
	// recentKeyCount is the number of keys whose further versions a sorter can recognize.
	recentKeyCount = 1 << 14
)

// groupOffset locates a group in sorter.groups. A group stands for consecutive versions of one key, and holds their
// number (4 bytes), the length of the key (4 bytes) and the key. A key has several groups if sorter.recentKeys has
// dropped it in between.
type groupOffset int

const groupHeaderBytes = 8

type sortItem struct {
	abbreviatedKey uint64
	group          groupOffset
}

type groupedVersion struct {
	location address
	group    groupOffset
}

type ungroupedVersion struct {
	key      []byte
	hash     uint64
	location address
}

// recentKey is a groupOffset in the bits of groupOffsetMask, and the tag of the hash of its key in the others.
type recentKey uint64

const groupOffsetMask = 1<<40 - 1

// getTag is never zero.
func getTag(hash uint64) recentKey { return recentKey(hash)&^groupOffsetMask | (groupOffsetMask + 1) }

// findGroup returns the group of r, unless its key cannot have hash.
func (r recentKey) findGroup(hash uint64) (_ groupOffset, isCandidate bool) {
	return groupOffset(r & groupOffsetMask), r&^groupOffsetMask == getTag(hash)
}

// sorter holds the reusable memory for sorting the entries of a segment. It sorts copies of the keys, which are much
// denser than the segment, and sorts a hot key only once.
type sorter struct {
	groups         []byte
	versions       []groupedVersion
	items, scratch []sortItem
	// recentKeys holds the last group for each value of the low bits of a hash. It is zero except at usedIndexes.
	recentKeys  [recentKeyCount]recentKey
	usedIndexes []uint16
	// ungrouped holds the versions that follow those of versions. Their cache misses overlap.
	ungrouped []ungroupedVersion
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

func (s *sorter) getKey(group groupOffset) []byte {
	return s.groups[group+groupHeaderBytes:][:binary.LittleEndian.Uint32(s.groups[group+4:])]
}

// addToCount adds delta to the number in group, and returns the sum.
func (s *sorter) addToCount(group groupOffset, delta int) int {
	count := int(binary.LittleEndian.Uint32(s.groups[group:])) + delta
	binary.LittleEndian.PutUint32(s.groups[group:], uint32(count))
	return count
}

// addVersion adds the entry with key at location, which exceeds all added ones. key must not change until sortRun.
func (s *sorter) addVersion(key []byte, location address) {
	s.ungrouped = append(s.ungrouped, ungroupedVersion{key: key, hash: xxh3.Hash(key), location: location})
	if len(s.ungrouped) == prefetchedEntryCount {
		s.groupVersions()
	}
}

// groupVersions moves s.ungrouped to s.versions.
func (s *sorter) groupVersions() {
	var batch cpucache.Batch
	for index := range s.ungrouped {
		group := s.recentKeys[s.ungrouped[index].hash%recentKeyCount] & groupOffsetMask
		cpucache.AddSlice(&batch, s.groups[group:], cpucache.LineBytes+1)
	}
	batch.PrefetchRanges()
	cpucache.PrefetchSpareCapacity(s.groups, scanAheadBytes)
	for index := range s.ungrouped {
		version := &s.ungrouped[index]
		group := s.ensureGroup(version.key, version.hash)
		s.addToCount(group, 1)
		s.versions = append(s.versions, groupedVersion{location: version.location, group: group})
	}
	clear(s.ungrouped)
	s.ungrouped = s.ungrouped[:0]
}

// ensureGroup returns the recent group of key, which it creates if necessary.
func (s *sorter) ensureGroup(key []byte, hash uint64) groupOffset {
	recent := &s.recentKeys[hash%recentKeyCount]
	group, isCandidate := recent.findGroup(hash)
	if isCandidate && bytes.Equal(s.getKey(group), key) {
		return group
	}
	if *recent == 0 {
		s.usedIndexes = append(s.usedIndexes, uint16(hash%recentKeyCount))
	}
	group = groupOffset(len(s.groups))
	*recent = getTag(hash) | recentKey(group)
	s.items = append(s.items, sortItem{group: group})
	s.groups = append(binary.LittleEndian.AppendUint64(s.groups, uint64(len(key))<<32), key...)
	return group
}

// sortRun returns the added locations, ordered by key and then the later one first. It empties s.
func (s *sorter) sortRun() []address {
	s.groupVersions()
	for _, index := range s.usedIndexes {
		s.recentKeys[index] = 0
	}
	s.usedIndexes = s.usedIndexes[:0]
	slices.Reverse(s.items)
	s.scratch = slices.Grow(s.scratch[:0], len(s.items))
	s.sortItems(s.items, 0)
	// The number in each group becomes the end of its versions in the run.
	end := 0
	for index, item := range s.items {
		timeslice.YieldEvery(8*sortedEntriesPerSlice, index)
		end = s.addToCount(item.group, end)
	}
	run := allocateRun(len(s.versions))
	for index, version := range s.versions {
		timeslice.YieldEvery(8*sortedEntriesPerSlice, index)
		run[s.addToCount(version.group, -1)] = version.location
	}
	s.groups = s.groups[:0]
	s.versions = s.versions[:0]
	s.items = s.items[:0]
	return run
}

// prefetchGroups prefetches the groups of the first items.
func (s *sorter) prefetchGroups(items []sortItem) {
	var batch cpucache.Batch
	for _, item := range items[:min(len(items), prefetchedEntryCount)] {
		cpucache.AddSlice(&batch, s.groups[item.group:], cpucache.LineBytes)
	}
	batch.PrefetchRanges()
}

// sortItems stably sorts items, whose groups descend and whose keys share their first
// depth bytes. It sorts by the bytes that follow the common prefix, which avoids a cache
// miss per comparison, and then sorts each group of ties likewise.
func (s *sorter) sortItems(items []sortItem, depth int) {
	prefix := s.getKey(items[0].group)[depth:]
	for index := 0; index < len(items) && len(prefix) > 0; index++ {
		timeslice.YieldEvery(sortedEntriesPerSlice, index)
		prefix = prefix[:keyspace.GetCommonPrefixLength(prefix, s.getKey(items[index].group)[depth:])]
	}
	depth += len(prefix)
	var varyingBits uint64
	for index := range items {
		timeslice.YieldEvery(sortedEntriesPerSlice, index)
		items[index].abbreviatedKey = abbreviateKey(s.getKey(items[index].group)[depth:])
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
			return cmp.Compare(b.group, a.group)
		})
	}
	for start, end := 0, 0; start < len(items); start = end {
		for ; end < len(items) && items[end].abbreviatedKey == items[start].abbreviatedKey; end++ {
			timeslice.YieldEvery(sortedEntriesPerSlice/4, end)
			if end%prefetchedEntryCount == 0 && len(items) >= sortedEntriesPerSlice {
				s.prefetchGroups(items[end:])
			}
		}
		if end-start > 1 && byte(items[start].abbreviatedKey) > abbreviatedKeyBytes {
			s.sortItems(items[start:end], depth+abbreviatedKeyBytes)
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
