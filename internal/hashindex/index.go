// Package hashindex maps 32-bit hashes to the IDs of items that the caller
// stores. It uses extendible hashing over pointer-free 4 KiB segments, so an
// insert rehashes at most one segment. An Index is not safe for concurrent use.
//
// Hashes must be seeded: a segment cannot split if all its hashes are equal.
package hashindex

import (
	"fmt"
	"iter"
)

const (
	segmentBytes = 4096
	slotCount    = segmentBytes/8 - 1
	maxOccupancy = slotCount * 13 / 16
	// The low bits of a hash select the segment, and the high 9 bits the slot.
	maxDepth = 23
)

// segment is a linear-probing table. A slot holds hash<<32 | id, or 0 if empty.
type segment struct {
	slots     [slotCount]uint64
	occupancy uint32
	// depth is the number of low hash bits that all slots have in common.
	depth uint32
}

// Index is a multimap from hashes to non-zero IDs. The zero Index is empty.
type Index struct {
	// The length of directory is 0 or a power of two.
	directory    []*segment
	segmentCount int
}

// ListCandidates yields the IDs that were inserted with hash. The caller compares
// the items.
func (x *Index) ListCandidates(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if len(x.directory) == 0 {
			return
		}
		slots := &x.getSegment(hash).slots
		for index := getHomeIndex(hash); slots[index] != 0; index = getNextIndex(index) {
			if uint32(slots[index]>>32) == hash && !yield(uint32(slots[index])) {
				return
			}
		}
	}
}

// LoadHomeSlot loads the first slot that ListCandidates reads into the CPU cache.
// The caller must use the result, or the compiler removes the load.
func (x *Index) LoadHomeSlot(hash uint32) uint64 {
	if len(x.directory) == 0 {
		return 0
	}
	return x.getSegment(hash).slots[getHomeIndex(hash)]
}

// Insert adds id, which must not be 0.
func (x *Index) Insert(hash, id uint32) {
	if len(x.directory) == 0 {
		x.directory, x.segmentCount = []*segment{{}}, 1
	}
	for x.getSegment(hash).occupancy >= maxOccupancy {
		x.splitSegment(hash)
	}
	x.getSegment(hash).insertSlot(uint64(hash)<<32 | uint64(id))
}

// Delete removes id, which must have been inserted with hash.
func (x *Index) Delete(hash, id uint32) {
	owner := x.getSegment(hash)
	hole := getHomeIndex(hash)
	for ; uint32(owner.slots[hole]) != id; hole = getNextIndex(hole) {
		if owner.slots[hole] == 0 {
			panic(fmt.Sprintf("hash index has no ID %d with hash %#x", id, hash))
		}
	}
	// Backward-shift deletion leaves no tombstones, so churn does not lengthen probes.
	for index := getNextIndex(hole); owner.slots[index] != 0; index = getNextIndex(index) {
		home := getHomeIndex(uint32(owner.slots[index] >> 32))
		if getDistance(home, index) >= getDistance(hole, index) {
			owner.slots[hole], hole = owner.slots[index], index
		}
	}
	owner.slots[hole] = 0
	owner.occupancy--
}

// GetMemoryBytes returns the heap size of the index. Segments never merge, so it
// follows the highest number of IDs.
func (x *Index) GetMemoryBytes() int64 {
	return int64(x.segmentCount)*segmentBytes + int64(cap(x.directory))*8
}

func (x *Index) getSegment(hash uint32) *segment {
	return x.directory[int(hash)&(len(x.directory)-1)]
}

func (x *Index) splitSegment(hash uint32) {
	low := x.getSegment(hash)
	if low.depth == maxDepth {
		panic(fmt.Sprintf("hash index segment of hash %#x is full at depth %d", hash, low.depth))
	}
	splitBit := 1 << low.depth
	if splitBit == len(x.directory) {
		x.directory = append(x.directory, x.directory...)
	}
	slots := low.slots
	*low = segment{depth: low.depth + 1}
	high := &segment{depth: low.depth}
	x.segmentCount++
	for index := int(hash)&(splitBit-1) | splitBit; index < len(x.directory); index += 2 * splitBit {
		x.directory[index] = high
	}
	for _, slot := range &slots {
		if slot != 0 {
			x.getSegment(uint32(slot >> 32)).insertSlot(slot)
		}
	}
}

func (s *segment) insertSlot(slot uint64) {
	index := getHomeIndex(uint32(slot >> 32))
	for s.slots[index] != 0 {
		index = getNextIndex(index)
	}
	s.slots[index] = slot
	s.occupancy++
}

func getHomeIndex(hash uint32) int { return int(uint64(hash) * slotCount >> 32) }

func getNextIndex(index int) int {
	if index == slotCount-1 {
		return 0
	}
	return index + 1
}

func getDistance(from, to int) int { return (to - from + slotCount) % slotCount }
