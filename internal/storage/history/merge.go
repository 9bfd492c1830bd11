package history

import (
	"bytes"
	"cmp"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/timeslice"
)

// entry is an encoded version. Entries are ordered by key, then newest first.
type entry struct {
	key      []byte
	revision int64
	body     []byte
}

func (e *entry) compareVersion(key []byte, revision int64) int {
	if order := bytes.Compare(e.key, key); order != 0 {
		return order
	}
	return cmp.Compare(revision, e.revision)
}

// source iterates forward over sorted entries. seekEntry and readNextEntry set current, which is
// valid until the next call, and return false at the end.
type source interface {
	// seekEntry moves to the first entry that is not before key at revision. The current
	// entry, if any, must be before that.
	seekEntry(key []byte, revision int64, current *entry) (bool, error)
	readNextEntry(current *entry) (bool, error)
	// mayContainKey returns false only if no entry has key, or with an error.
	mayContainKey(key []byte) (bool, error)
	// findKeyBefore returns a key below keys.End from which about spanBytes of entries precede that end. If keys has
	// fewer, the result is at most keys.Start. It must precede the first seek.
	findKeyBefore(keys keyspace.Range, spanBytes int) ([]byte, error)
	// closeSource may be called more than once.
	closeSource()
}

func closeSources(sources []source) {
	for _, input := range sources {
		input.closeSource()
	}
}

// maxStepsBeforeSeek bounds the versions of a hot key that are skipped one by one.
const maxStepsBeforeSeek = 32

// Merging or sorting these numbers of entries takes about timeslice.Duration.
const mergedEntriesPerSlice, sortedEntriesPerSlice = 256, 2048

type cursor struct {
	entry
	source source
	// recency breaks ties between equal entries in favor of the later source.
	recency int
}

// advanceTo moves to the first entry that is not before key at revision. The current
// entry must be before it.
func (c *cursor) advanceTo(key []byte, revision int64) (bool, error) {
	for range maxStepsBeforeSeek {
		if isValid, err := c.source.readNextEntry(&c.entry); !isValid || c.compareVersion(key, revision) >= 0 {
			return isValid, err
		}
	}
	return c.source.seekEntry(key, revision, &c.entry)
}

// cursorHeap is a binary min-heap. It does not use container/heap, whose indirect
// calls would be made several times per row.
type cursorHeap []*cursor

func newCursorHeap(sources []source, key []byte, revision int64) (cursorHeap, error) {
	cursors := make([]cursor, len(sources))
	heap := make(cursorHeap, 0, len(sources))
	for index, input := range sources {
		current := &cursors[index]
		current.source, current.recency = input, index
		isValid, err := input.seekEntry(key, revision, &current.entry)
		if err != nil {
			return nil, err
		}
		if isValid {
			heap = append(heap, current)
		}
	}
	for index := len(heap)/2 - 1; index >= 0; index-- {
		heap.siftDown(index)
	}
	return heap, nil
}

func (h cursorHeap) isBefore(a, b int) bool {
	order := h[a].compareVersion(h[b].key, h[b].revision)
	return order < 0 || order == 0 && h[a].recency > h[b].recency
}

func (h cursorHeap) siftDown(parent int) {
	for child := 2*parent + 1; child < len(h); parent, child = child, 2*child+1 {
		if child+1 < len(h) && h.isBefore(child+1, child) {
			child++
		}
		if !h.isBefore(child, parent) {
			return
		}
		h[parent], h[child] = h[child], h[parent]
	}
}

// advanceTo moves every cursor that is before key at revision. The first must be.
func (h *cursorHeap) advanceTo(key []byte, revision int64) error {
	for {
		first := (*h)[0]
		isValid, err := first.advanceTo(key, revision)
		if err != nil {
			return err
		}
		if !isValid {
			last := len(*h) - 1
			(*h)[0], *h = (*h)[last], (*h)[:last]
		}
		h.siftDown(0)
		if len(*h) == 0 || (*h)[0] == first || (*h)[0].compareVersion(key, revision) >= 0 {
			return nil
		}
	}
}

// selection describes the entries that mergeSources yields.
type selection struct {
	keys keyspace.Range
	// position is the highest revision.
	position int64
	// isNewestOnly omits all but the newest selected version of each key.
	isNewestOnly bool
}

// mergeSources visits the selected entries of sources in order, tombstones included
// and duplicates once, until visit returns false or an error. The sources are
// ordered oldest first, and are closed on return.
func mergeSources(sources []source, selected selection, visit func(*entry) (bool, error)) error {
	defer closeSources(sources)
	heap, err := newCursorHeap(sources, selected.keys.Start, selected.position)
	var key []byte
	for index := 0; err == nil && len(heap) > 0 && selected.keys.EndsAfter(heap[0].key); index++ {
		timeslice.YieldEvery(mergedEntriesPerSlice, index)
		current := &heap[0].entry
		key = append(key[:0], current.key...)
		nextRevision := selected.position
		if current.revision <= selected.position {
			if shouldContinue, err := visit(current); !shouldContinue || err != nil {
				return err
			}
			if nextRevision = current.revision - 1; selected.isNewestOnly {
				nextRevision = 0 // Revisions are positive.
			}
		}
		err = heap.advanceTo(key, nextRevision)
	}
	return err
}

// findNewest visits the newest version of key at position, if there is one. Unlike
// mergeSources, it does not touch the sources that are older than that version.
func findNewest(sources []source, key []byte, position int64, visit func(*entry) (bool, error)) error {
	defer closeSources(sources)
	var current entry
	for index := len(sources) - 1; index >= 0; index-- {
		isValid, err := sources[index].mayContainKey(key)
		if isValid {
			isValid, err = sources[index].seekEntry(key, position, &current)
		}
		if err != nil {
			return err
		}
		if isValid && bytes.Equal(current.key, key) {
			_, err := visit(&current)
			return err
		}
		sources[index].closeSource()
	}
	return nil
}
