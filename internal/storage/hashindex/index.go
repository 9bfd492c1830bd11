// Package hashindex maps 32-bit hashes to the IDs of items that the caller
// stores. It uses extendible hashing over segments of one arena page, so an insert
// rehashes at most one segment. A small index is one smaller segment on the heap.
// An Index is not safe for concurrent use.
//
// Hashes must be seeded: a segment cannot split if all its hashes are equal.
package hashindex

import (
	"fmt"
	"iter"
	"slices"
	"unsafe"

	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	slotBytes    = 8
	minSlotCount = 16
	// A heap segment doubles up to maxHeapSlotCount, and is then replaced by a page.
	maxHeapSlotCount = arena.PageBytes / slotBytes / 8
	// The low bits of a hash select the segment, and the high 12 bits the slot.
	maxDepth = 20
)

// slotArray is a linear-probing table whose length is a power of two. A slot holds
// hash<<32 | id, or 0 if empty.
type slotArray []uint64

// segment is a directory entry. Several may share slots, and only the first of them
// has a valid occupancy.
type segment struct {
	slots     slotArray
	occupancy uint32
	// depth is the number of low hash bits that all slots have in common.
	depth uint32
}

// Index is a multimap from hashes to non-zero IDs.
type Index struct {
	// The length of directory is 0 or a power of two.
	directory []segment
	memory    *arena.Arena
	pages     []arena.Page
}

// New returns an empty index that holds about expectedCount IDs without rehashing.
func New(memory *arena.Arena, expectedCount int) Index {
	index := Index{memory: memory}
	if expectedCount > getMaxOccupancy(maxHeapSlotCount) {
		depth := uint32(0)
		for getMaxOccupancy(arena.PageBytes/slotBytes)<<depth < expectedCount {
			depth++
		}
		index.directory = make([]segment, 1<<depth)
		for directoryIndex := range index.directory {
			index.directory[directoryIndex] = segment{slots: index.allocateSlots(), depth: depth}
		}
	}
	return index
}

func getMaxOccupancy(slotCount int) int { return slotCount * 13 / 16 }

// ListCandidates yields the IDs that were inserted with hash. The caller compares
// the items.
func (x *Index) ListCandidates(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if len(x.directory) == 0 {
			return
		}
		slots := x.getSegment(hash).slots
		for index := slots.getHomeIndex(hash); slots[index] != 0; index = slots.wrapIndex(index + 1) {
			if uint32(slots[index]>>32) == hash && !yield(uint32(slots[index])) {
				return
			}
		}
	}
}

// FindFirstCandidate returns the first ID of ListCandidates, or 0.
func (x *Index) FindFirstCandidate(hash uint32) uint32 {
	for id := range x.ListCandidates(hash) {
		return id
	}
	return 0
}

// AddDirectory adds the directory of a small index to batch.
func (x *Index) AddDirectory(batch *cpucache.Batch) {
	cpucache.AddSlice(batch, x.directory, 4*cpucache.LineBytes)
}

// AddSegment adds the directory entry that AddSlots reads to batch.
func (x *Index) AddSegment(batch *cpucache.Batch, hash uint32) {
	if len(x.directory) > 0 {
		cpucache.AddValue(batch, x.getSegment(hash))
	}
}

// AddSlots adds the first slots that ListCandidates reads to batch.
func (x *Index) AddSlots(batch *cpucache.Batch, hash uint32) {
	if len(x.directory) > 0 {
		slots := x.getSegment(hash).slots
		cpucache.AddSlice(batch, slots[slots.getHomeIndex(hash):], cpucache.LineBytes+1)
	}
}

// PrefetchSlots prefetches the first slots that ListCandidates reads.
func (x *Index) PrefetchSlots(hash uint32) {
	if len(x.directory) > 0 {
		slots := x.getSegment(hash).slots
		cpucache.PrefetchSlice(slots[slots.getHomeIndex(hash):], cpucache.LineBytes)
	}
}

// Insert adds id, which must not be 0.
func (x *Index) Insert(hash, id uint32) {
	if len(x.directory) == 0 {
		x.directory = []segment{{slots: make(slotArray, minSlotCount)}}
	}
	owner := x.getFirstSegment(hash)
	for ; int(owner.occupancy) >= getMaxOccupancy(len(owner.slots)); owner = x.getFirstSegment(hash) {
		if len(x.pages) == 0 {
			x.growHeapSegment()
		} else {
			x.splitSegment(hash)
		}
	}
	owner.slots.insertSlot(uint64(hash)<<32 | uint64(id))
	owner.occupancy++
}

// ReplaceID replaces previousID, which must have been inserted with hash, by nextID.
func (x *Index) ReplaceID(hash, previousID, nextID uint32) {
	slots := x.getSegment(hash).slots
	slots[slots.findIndex(hash, previousID)] = uint64(hash)<<32 | uint64(nextID)
}

// findIndex returns the index of id, which must have been inserted with hash.
func (s slotArray) findIndex(hash, id uint32) int {
	index := s.getHomeIndex(hash)
	for ; uint32(s[index]) != id; index = s.wrapIndex(index + 1) {
		if s[index] == 0 {
			panic(fmt.Sprintf("hash index has no ID %d with hash %#x", id, hash))
		}
	}
	return index
}

// Delete removes id, which must have been inserted with hash.
func (x *Index) Delete(hash, id uint32) {
	owner := x.getFirstSegment(hash)
	slots := owner.slots
	hole := slots.findIndex(hash, id)
	// Backward-shift deletion leaves no tombstones, so churn does not lengthen probes.
	for index := slots.wrapIndex(hole + 1); slots[index] != 0; index = slots.wrapIndex(index + 1) {
		home := slots.getHomeIndex(uint32(slots[index] >> 32))
		if slots.wrapIndex(index-home) >= slots.wrapIndex(index-hole) {
			slots[hole], hole = slots[index], index
		}
	}
	slots[hole] = 0
	owner.occupancy--
	for x.mergeSegment(hash) {
	}
}

// mergeSegment reverses the last split of the segment of hash, if the result is at most half full.
func (x *Index) mergeSegment(hash uint32) (isMerged bool) {
	depth := x.getSegment(hash).depth
	if depth == 0 {
		return false
	}
	splitBit := 1 << (depth - 1)
	firstIndex := int(hash) & (splitBit - 1)
	kept, freed := x.directory[firstIndex], x.directory[firstIndex|splitBit]
	kept.occupancy += freed.occupancy
	if kept.depth != freed.depth || int(kept.occupancy) > getMaxOccupancy(len(kept.slots))/2 {
		return false
	}
	kept.depth--
	kept.slots.insertSlots(freed.slots)
	for index := firstIndex; index < len(x.directory); index += splitBit {
		x.directory[index] = kept
	}
	x.freeSlots(freed.slots)
	return true
}

func (x *Index) freeSlots(slots slotArray) {
	index := slices.IndexFunc(x.pages, func(page arena.Page) bool {
		return &arena.GetElements[uint64](x.memory, page)[0] == &slots[0]
	})
	x.memory.FreePages(x.pages[index])
	x.pages = slices.Delete(x.pages, index, index+1)
}

// GetMemoryBytes returns the size of the index.
func (x *Index) GetMemoryBytes() int64 {
	size := len(x.pages)*arena.PageBytes + cap(x.directory)*int(unsafe.Sizeof(segment{}))
	if len(x.pages) == 0 && len(x.directory) > 0 {
		size += len(x.directory[0].slots) * slotBytes
	}
	return int64(size)
}

// Release frees the pages, and empties the index.
func (x *Index) Release() {
	x.memory.FreePages(x.pages...)
	x.directory, x.pages = nil, nil
}

func (x *Index) getSegment(hash uint32) *segment {
	return &x.directory[int(hash)&(len(x.directory)-1)]
}

func (x *Index) getFirstSegment(hash uint32) *segment {
	return &x.directory[hash&(1<<x.getSegment(hash).depth-1)]
}

func (x *Index) allocateSlots() slotArray {
	page := x.memory.AllocatePage()
	x.pages = append(x.pages, page)
	slots := arena.GetElements[uint64](x.memory, page)
	clear(slots)
	return slots
}

func (x *Index) growHeapSegment() {
	only := &x.directory[0]
	previous := only.slots
	if len(previous) < maxHeapSlotCount {
		only.slots = make(slotArray, 2*len(previous))
	} else {
		only.slots = x.allocateSlots()
	}
	only.slots.insertSlots(previous)
}

func (s slotArray) insertSlots(source slotArray) {
	for _, slot := range source {
		if slot != 0 {
			s.insertSlot(slot)
		}
	}
}

func (x *Index) splitSegment(hash uint32) {
	previous := *x.getSegment(hash)
	if previous.depth == maxDepth {
		panic(fmt.Sprintf("hash index segment of hash %#x is full at depth %d", hash, previous.depth))
	}
	splitBit := 1 << previous.depth
	if splitBit == len(x.directory) {
		x.directory = append(x.directory, x.directory...)
	}
	halves := [2]segment{{slots: previous.slots, depth: previous.depth + 1}, {slots: x.allocateSlots(), depth: previous.depth + 1}}
	// No probe sequence passes an empty slot. Starting at one, a slot that stays in
	// the segment can therefore move only to an index that was already visited.
	start := slices.Index(previous.slots, 0)
	for offset := range previous.slots {
		index := previous.slots.wrapIndex(start + offset)
		if slot := previous.slots[index]; slot != 0 {
			previous.slots[index] = 0
			half := &halves[slot>>32>>previous.depth&1]
			half.slots.insertSlot(slot)
			half.occupancy++
		}
	}
	for index := int(hash) & (splitBit - 1); index < len(x.directory); index += splitBit {
		x.directory[index] = halves[index>>previous.depth&1]
	}
}

func (s slotArray) insertSlot(slot uint64) {
	index := s.getHomeIndex(uint32(slot >> 32))
	for s[index] != 0 {
		index = s.wrapIndex(index + 1)
	}
	s[index] = slot
}

func (s slotArray) getHomeIndex(hash uint32) int { return int(uint64(hash) * uint64(len(s)) >> 32) }

func (s slotArray) wrapIndex(index int) int { return index & (len(s) - 1) }
