package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/muralto/cutline/internal/record"
)

// A chunk is a sequence of entries: the key's length (4 bytes), the body's length
// (4 bytes), the revision (8 bytes), the key and the record's body.
const (
	entryHeaderBytes = 16
	// Chunks grow with their segment, so that a quiet cell needs little memory.
	minChunkBytes = 1 << 10
	maxChunkBytes = 128 << 10
)

// segment holds the versions between two calls of StartFlush, in append order. Only
// the event loop appends. A copy of the struct is an immutable prefix that any
// goroutine may read. The loop never sorts: readers build the index on demand.
type segment struct {
	fullChunks   [][]byte
	lastChunk    []byte
	size         int
	lastRevision int64
	// index is shared by all copies.
	index *segmentIndex
}

// append adds version, and returns the size of its entry.
func (s *segment) append(version *record.Record) int {
	maxSize := entryHeaderBytes + len(version.Key) + record.MaxHeaderBytes + len(version.Value)
	if maxSize > cap(s.lastChunk)-len(s.lastChunk) {
		if s.size == 0 {
			s.index = &segmentIndex{}
		} else {
			s.fullChunks = append(s.fullChunks, s.lastChunk)
		}
		s.lastChunk = make([]byte, 0, max(maxSize, minChunkBytes, min(s.size, maxChunkBytes)))
	}
	start := len(s.lastChunk)
	s.lastChunk = version.AppendBody(append(s.lastChunk[:start+entryHeaderBytes], version.Key...))
	entry := s.lastChunk[start:]
	binary.LittleEndian.PutUint32(entry, uint32(len(version.Key)))
	binary.LittleEndian.PutUint32(entry[4:], uint32(len(entry)-entryHeaderBytes-len(version.Key)))
	binary.LittleEndian.PutUint64(entry[8:], uint64(version.Revision))
	s.size += len(entry)
	s.lastRevision = version.Revision
	return len(entry)
}

// address locates an entry: the chunk's index in the high 32 bits, and the offset in
// the low ones. A later entry has a higher address.
type address uint64

type chunkList [][]byte

func (c chunkList) getKey(location address) []byte {
	encoded := c[location>>32][uint32(location):]
	return encoded[entryHeaderBytes:][:binary.LittleEndian.Uint32(encoded)]
}

func (c chunkList) getEntry(location address) entry {
	encoded := c[location>>32][uint32(location):]
	bodyStart := entryHeaderBytes + binary.LittleEndian.Uint32(encoded)
	return entry{
		key:      encoded[entryHeaderBytes:bodyStart:bodyStart],
		revision: int64(binary.LittleEndian.Uint64(encoded[8:])),
		body:     encoded[bodyStart:][:binary.LittleEndian.Uint32(encoded[4:])],
	}
}

// compare orders entries by key, then the later one first.
func (c chunkList) compare(a, b address) int {
	if order := bytes.Compare(c.getKey(a), c.getKey(b)); order != 0 {
		return order
	}
	return cmp.Compare(b, a)
}

type sortItem struct {
	abbreviatedKey uint64
	location       address
}

func (c chunkList) sortRun(run []address) {
	items := make([]sortItem, len(run))
	for index, location := range run {
		items[index].location = location
	}
	c.sortItems(items)
	for index := range items {
		run[index] = items[index].location
	}
}

// sortItems sorts by the 8 bytes that follow the common prefix of the keys, which
// avoids a cache miss per comparison, and then sorts each group of ties likewise.
func (c chunkList) sortItems(items []sortItem) {
	prefix := c.getKey(items[0].location)
	for _, item := range items {
		for key := c.getKey(item.location); !bytes.HasPrefix(key, prefix); {
			prefix = prefix[:len(prefix)-1]
		}
	}
	isAllTies := true
	for index := range items {
		var padded [8]byte
		copy(padded[:], c.getKey(items[index].location)[len(prefix):])
		items[index].abbreviatedKey = binary.BigEndian.Uint64(padded[:])
		isAllTies = isAllTies && items[index].abbreviatedKey == items[0].abbreviatedKey
	}
	if isAllTies { // The keys are equal, or continue with zero bytes.
		slices.SortFunc(items, func(a, b sortItem) int { return c.compare(a.location, b.location) })
		return
	}
	slices.SortFunc(items, func(a, b sortItem) int {
		if a.abbreviatedKey != b.abbreviatedKey {
			return cmp.Compare(a.abbreviatedKey, b.abbreviatedKey)
		}
		return cmp.Compare(b.location, a.location)
	})
	for len(items) > 0 {
		count := 1
		for count < len(items) && items[count].abbreviatedKey == items[0].abbreviatedKey {
			count++
		}
		if count > 1 {
			c.sortItems(items[:count])
		}
		items = items[count:]
	}
}

func (c chunkList) mergeRuns(a, b []address) []address {
	merged := make([]address, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if c.compare(a[0], b[0]) < 0 {
			merged, a = append(merged, a[0]), a[1:]
		} else {
			merged, b = append(merged, b[0]), b[1:]
		}
	}
	return append(append(merged, a...), b...)
}

// segmentIndex caches sorted runs that together cover a prefix of a segment. Each
// run is more than twice as long as the next, so there are O(log n) of them, and an
// entry is sorted once and merged O(log n) times however many reads there are.
type segmentIndex struct {
	mutex sync.Mutex
	// size is that of the indexed prefix. The arrays of chunks and runs are never
	// modified, because sources use them without the mutex.
	size   int
	chunks chunkList
	runs   [][]address
}

// extend indexes the entries of prefix that are not yet in a run.
func (i *segmentIndex) extend(prefix segment) {
	chunks := chunkList(append(slices.Clip(prefix.fullChunks), prefix.lastChunk))
	var run []address
	for chunkIndex := max(len(i.chunks)-1, 0); chunkIndex < len(chunks); chunkIndex++ {
		offset := 0
		if chunkIndex < len(i.chunks) {
			offset = len(i.chunks[chunkIndex])
		}
		for offset < len(chunks[chunkIndex]) {
			location := address(chunkIndex)<<32 | address(offset)
			run = append(run, location)
			current := chunks.getEntry(location)
			offset += entryHeaderBytes + len(current.key) + len(current.body)
		}
	}
	chunks.sortRun(run)
	runs := i.runs
	for len(runs) > 0 && len(runs[len(runs)-1]) <= 2*len(run) {
		run, runs = chunks.mergeRuns(runs[len(runs)-1], run), runs[:len(runs)-1]
	}
	i.size, i.chunks, i.runs = prefix.size, chunks, append(slices.Clip(runs), run)
}

// listSegmentSources returns the runs of segments, oldest first. They may include
// entries that were appended after the segments were copied.
func listSegmentSources(segments []segment) []source {
	var sources []source
	for _, prefix := range segments {
		index := prefix.index
		index.mutex.Lock()
		if index.size < prefix.size {
			index.extend(prefix)
		}
		for _, run := range index.runs {
			sources = append(sources, &runSource{chunks: index.chunks, run: run})
		}
		index.mutex.Unlock()
	}
	return sources
}

// runSource is the source of one sorted run.
type runSource struct {
	chunks chunkList
	// run starts at the current entry.
	run []address
}

func (s *runSource) seek(key []byte, revision int64, current *entry) (bool, error) {
	s.run = s.run[sort.Search(len(s.run), func(index int) bool {
		candidate := s.chunks.getEntry(s.run[index])
		return candidate.compare(key, revision) >= 0
	}):]
	return s.loadEntry(current), nil
}

func (s *runSource) step(current *entry) (bool, error) {
	s.run = s.run[1:]
	return s.loadEntry(current), nil
}

func (s *runSource) loadEntry(current *entry) bool {
	if len(s.run) == 0 {
		return false
	}
	*current = s.chunks.getEntry(s.run[0])
	return true
}

func (*runSource) close() {}
