package table

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/muralto/cutline/internal/record"
)

const (
	// slabBytes bounds a slab, unless one slot is larger.
	slabBytes = 16 << 10
	// Slot sizes are multiples of 16 bytes up to 256, and have 16 steps per power of
	// two above that, so rounding wastes 3% on average.
	classStepBits    = 4
	minClassStepBits = 4
	locationsPerPage = 512
	sliceHeaderBytes = int64(unsafe.Sizeof([]byte(nil)))
)

// recordID identifies a record while its key exists. 0 is not an ID.
type recordID = uint32

// location is the address of a record. For an unused ID, slotIndex is the next
// unused ID.
type location struct {
	classIndex uint32
	slotIndex  uint32
}

// sizeClass is a dense array of equal slots: removal moves the last slot into the
// hole. Only its last slabs can therefore have free space, whatever the history of
// sizes, and emptied slabs return to the Go heap.
type sizeClass struct {
	slotBytes    uint32
	slotsPerSlab uint32
	slotCount    uint32
	slabs        [][]byte
}

// recordStore owns the slabs and resolves record IDs.
type recordStore struct {
	classes       []sizeClass
	locationPages []*[locationsPerPage]location
	highestID     recordID
	firstUnusedID recordID
	memoryBytes   int64
	// sink keeps the compiler from removing the loads of loadKeys.
	sink byte
}

func getClassIndex(size int) uint32 {
	shift := max(bits.Len(uint(size-1))-classStepBits-1, minClassStepBits)
	return uint32((shift-minClassStepBits)<<classStepBits + (size-1)>>shift)
}

func getSlotBytes(classIndex uint32) uint32 {
	doublingCount := max(classIndex>>classStepBits, 1) - 1
	return (classIndex - doublingCount<<classStepBits + 1) << (doublingCount + minClassStepBits)
}

func (c *sizeClass) getSlot(slotIndex uint32) []byte {
	offset := slotIndex % c.slotsPerSlab * c.slotBytes
	return c.slabs[slotIndex/c.slotsPerSlab][offset : offset+c.slotBytes]
}

func (s *recordStore) getLocation(id recordID) *location {
	return &s.locationPages[id/locationsPerPage][id%locationsPerPage]
}

func (s *recordStore) getSlot(id recordID) []byte {
	address := s.getLocation(id)
	return s.classes[address.classIndex].getSlot(address.slotIndex)
}

func (s *recordStore) getKey(id recordID) []byte { return decodeKey(s.getSlot(id)) }

func (s *recordStore) addRecord(row *record.Record) recordID {
	id := s.allocateID()
	*s.getLocation(id) = s.allocateSlot(getClassIndex(getEncodedSize(row)))
	encodeSlot(s.getSlot(id), id, row)
	return id
}

func (s *recordStore) replaceRecord(id recordID, row *record.Record) {
	address := s.getLocation(id)
	if classIndex := getClassIndex(getEncodedSize(row)); classIndex != address.classIndex {
		s.freeSlot(*address)
		*address = s.allocateSlot(classIndex)
	}
	encodeSlot(s.getSlot(id), id, row)
}

func (s *recordStore) removeRecord(id recordID) {
	address := s.getLocation(id)
	s.freeSlot(*address)
	*address, s.firstUnusedID = location{slotIndex: s.firstUnusedID}, id
}

func (s *recordStore) allocateID() recordID {
	if id := s.firstUnusedID; id != 0 {
		s.firstUnusedID = s.getLocation(id).slotIndex
		return id
	}
	s.highestID++
	if int(s.highestID/locationsPerPage) == len(s.locationPages) {
		s.locationPages = append(s.locationPages, new([locationsPerPage]location))
		s.memoryBytes += locationsPerPage*int64(unsafe.Sizeof(location{})) + 8
	}
	return s.highestID
}

func (s *recordStore) allocateSlot(classIndex uint32) location {
	for len(s.classes) <= int(classIndex) {
		slotBytes := getSlotBytes(uint32(len(s.classes)))
		s.classes = append(s.classes, sizeClass{slotBytes: slotBytes, slotsPerSlab: max(slabBytes/slotBytes, 1)})
		s.memoryBytes += int64(unsafe.Sizeof(sizeClass{}))
	}
	class := &s.classes[classIndex]
	slabIndex := int(class.slotCount / class.slotsPerSlab)
	if slabIndex == len(class.slabs) {
		class.slabs = append(class.slabs, nil)
		s.memoryBytes += sliceHeaderBytes
	}
	if slab := class.slabs[slabIndex]; len(slab) == int(class.slotCount%class.slotsPerSlab*class.slotBytes) {
		// The first slab of a class grows by doubling, which keeps small tables small.
		capacity := class.slotsPerSlab
		if slabIndex == 0 {
			capacity = min(max(2*class.slotCount, 1), capacity)
		}
		size := int(capacity * class.slotBytes)
		// Grow exposes the allocator's rounding as capacity, for memoryBytes.
		grown := slices.Grow([]byte(nil), size)[:size]
		copy(grown, slab)
		class.slabs[slabIndex] = grown
		s.memoryBytes += int64(cap(grown) - cap(slab))
	}
	class.slotCount++
	return location{classIndex: classIndex, slotIndex: class.slotCount - 1}
}

func (s *recordStore) freeSlot(address location) {
	class := &s.classes[address.classIndex]
	class.slotCount--
	if address.slotIndex != class.slotCount {
		last := class.getSlot(class.slotCount)
		copy(class.getSlot(address.slotIndex), last)
		*s.getLocation(decodeID(last)) = address
	}
	// Half a slab of hysteresis keeps a class at a slab boundary from reallocating.
	lastIndex := len(class.slabs) - 1
	if class.slotCount == 0 || class.slotCount+class.slotsPerSlab/2 <= uint32(lastIndex)*class.slotsPerSlab {
		s.memoryBytes -= int64(cap(class.slabs[lastIndex])) + sliceHeaderBytes
		class.slabs = slices.Delete(class.slabs, lastIndex, lastIndex+1)
	}
}
