package table

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	// Slot sizes are multiples of 16 bytes up to 256, and have 16 steps per power of
	// two above that, so rounding wastes 3% on average.
	classStepBits    = 4
	minClassStepBits = 4
	// Larger slots would waste too much of a page, so each is a heap slab of its own.
	maxPagedSlotBytes = arena.PageBytes / 8
	// A class of up to maxSmallSlabBytes has one heap slab with a power of two of slots, which keeps small tables small.
	// That slab is replaced as the class grows and shrinks, because the collector must mark each slab that it keeps.
	maxSmallSlabBytes = arena.PageBytes / 2
	// A class has at most maxHoleCount holes, and one for every slotsPerHole slots. The same holds for unused IDs.
	maxHoleCount = 32
	slotsPerHole = 64

	heapSlabFlag     = 1 << 31
	sliceHeaderBytes = int64(unsafe.Sizeof([]byte(nil)))
)

// recordID identifies a record until the next deletion. The IDs are nearly dense, and start at 1.
type recordID = uint32

// location is the address of a slot.
type location struct {
	// slab is an arena.Page, or heapSlabFlag and an index in recordStore.heapSlabs.
	slab       uint32
	offset     uint16
	classIndex uint16
}

// sizeClass is a nearly dense sequence of equal slots. A few free slots are kept as
// holes for the next allocations, and any other is filled with the last slot. Free
// space is therefore bounded whatever the history of sizes.
type sizeClass struct {
	// slotCount includes the holes, which have the ID 0.
	slotCount uint32
	holeCount uint32
	// firstHole starts a list of holeCount slots, each of which holds the location of the next.
	firstHole location
	// usedBytes is the size of the slots in lastSlab, the last of slabs, which is never empty.
	usedBytes uint32
	lastSlab  uint32
	slabs     []uint32
}

// recordStore owns the slabs and resolves record IDs.
type recordStore struct {
	memory  *arena.Arena
	classes []sizeClass
	// The location of an ID is at index ID-1.
	locations arena.Vector[location]
	// unusedIDs have no record, and the zero location. They spare most deletions the renumbering of another record.
	unusedIDs []recordID
	// heapSlabs is nil at unusedHeapIndexes.
	heapSlabs         [][]byte
	unusedHeapIndexes []uint32
	slabBytes         int64
	// historyBytes is the size of the slots with the history of etcd namespaces.
	historyBytes int64
}

func newRecordStore(memory *arena.Arena) recordStore {
	return recordStore{memory: memory, locations: arena.NewVector[location](memory, 0)}
}

func getClassIndex(size int) uint16 {
	shift := max(bits.Len(uint(size-1))-classStepBits-1, minClassStepBits)
	return uint16((shift-minClassStepBits)<<classStepBits + (size-1)>>shift)
}

func getSlotBytes(classIndex uint16) uint32 {
	doublingCount := max(classIndex>>classStepBits, 1) - 1
	return uint32(classIndex-doublingCount<<classStepBits+1) << (doublingCount + minClassStepBits)
}

func (s *recordStore) getSlab(slab uint32) []byte {
	if slab&heapSlabFlag != 0 {
		return s.heapSlabs[slab&^heapSlabFlag]
	}
	return s.memory.GetBytes(arena.Page(slab))
}

func (s *recordStore) getSlotAt(address location) []byte {
	return s.getSlab(address.slab)[address.offset:][:getSlotBytes(address.classIndex)]
}

func (s *recordStore) getLocation(id recordID) *location { return s.locations.GetElement(int(id - 1)) }

func (s *recordStore) getSlot(id recordID) []byte { return s.getSlotAt(*s.getLocation(id)) }

// findSlot is getSlot for any id. It returns nil if id has no record. No record fits the class of the zero location.
func (s *recordStore) findSlot(id recordID) []byte {
	if id == 0 || id > s.getLastID() {
		return nil
	}
	if address := *s.getLocation(id); address.classIndex != 0 {
		return s.getSlotAt(address)
	}
	return nil
}

func (s *recordStore) getKey(id recordID) []byte { return decodeKey(s.getSlot(id)) }

func (s *recordStore) addRecord(row *record.Record) recordID {
	address := s.allocateSlot(getClassIndex(getEncodedSize(row)))
	id := s.allocateID()
	*s.getLocation(id) = address
	encodeSlot(s.getSlotAt(address), id, row)
	s.historyBytes += s.measureHistory(address)
	return id
}

func (s *recordStore) replaceRecord(id recordID, row *record.Record) {
	address := s.getLocation(id)
	s.historyBytes -= s.measureHistory(*address)
	if classIndex := getClassIndex(getEncodedSize(row)); classIndex != address.classIndex {
		s.freeSlot(*address)
		*address = s.allocateSlot(classIndex)
	}
	encodeSlot(s.getSlotAt(*address), id, row)
	s.historyBytes += s.measureHistory(*address)
}

func (s *recordStore) getLastID() recordID { return recordID(s.locations.GetLength()) }

func (s *recordStore) allocateID() recordID {
	if last := len(s.unusedIDs) - 1; last >= 0 {
		id := s.unusedIDs[last]
		s.unusedIDs = s.unusedIDs[:last]
		return id
	}
	s.locations.Append(location{})
	return s.getLastID()
}

func (s *recordStore) removeRecord(id recordID) {
	s.historyBytes -= s.measureHistory(*s.getLocation(id))
	s.freeSlot(*s.getLocation(id))
	*s.getLocation(id) = location{}
	s.unusedIDs = append(s.unusedIDs, id)
}

// replaceID gives the record with previousID the unused nextID.
func (s *recordStore) replaceID(previousID, nextID recordID) {
	address := *s.getLocation(previousID)
	*s.getLocation(nextID) = address
	encodeID(s.getSlotAt(address), nextID)
}

// getHoleLimit returns how many of count slots or IDs may be unused.
func getHoleLimit(count uint32) uint32 { return min(maxHoleCount, count/slotsPerHole) }

func (s *recordStore) allocateSlot(classIndex uint16) location {
	for len(s.classes) <= int(classIndex) {
		s.classes = append(s.classes, sizeClass{})
	}
	class, slotBytes := &s.classes[classIndex], getSlotBytes(classIndex)
	if class.holeCount > 0 {
		address := class.firstHole
		s.unlinkHole(class, address)
		return address
	}
	switch {
	case class.slotCount > 0 && int(class.usedBytes+slotBytes) <= len(s.getSlab(class.lastSlab)):
	case class.slotCount == 0 || slotBytes > maxPagedSlotBytes:
		class.addSlab(s.allocateHeapSlab(slotBytes))
	case class.lastSlab&heapSlabFlag != 0:
		s.resizeOnlySlab(class, classIndex, 2*class.usedBytes)
	default:
		class.addSlab(s.allocatePage())
	}
	class.slotCount++
	class.usedBytes += slotBytes
	return class.getLastLocation(classIndex)
}

func (c *sizeClass) addSlab(slab uint32) {
	c.lastSlab = slab
	c.slabs = append(c.slabs, slab)
	c.usedBytes = 0
}

// getSmallSlabBytes returns the size of a heap slab for all slots of c, which has some. It depends only on their
// number, so that replicas with equal records use about equal memory.
func (c *sizeClass) getSmallSlabBytes(classIndex uint16) uint32 {
	return getSlotBytes(classIndex) << bits.Len32(c.slotCount-1)
}

// resizeOnlySlab moves the slots of class, which has one slab and no hole, to a slab of at least size bytes.
func (s *recordStore) resizeOnlySlab(class *sizeClass, classIndex uint16, size uint32) {
	previous := class.lastSlab
	if size <= maxSmallSlabBytes {
		class.lastSlab = s.allocateHeapSlab(size)
	} else {
		class.lastSlab = s.allocatePage()
	}
	class.slabs[0] = class.lastSlab
	moved := s.getSlab(class.lastSlab)[:class.usedBytes]
	copy(moved, s.getSlab(previous))
	s.freeSlab(previous)
	for slot := range slices.Chunk(moved, int(getSlotBytes(classIndex))) {
		s.getLocation(decodeID(slot)).slab = class.lastSlab
	}
}

func (c *sizeClass) getLastLocation(classIndex uint16) location {
	return location{slab: c.lastSlab, offset: uint16(c.usedBytes - getSlotBytes(classIndex)), classIndex: classIndex}
}

// unlinkHole removes the hole at address from the list of class.
func (s *recordStore) unlinkHole(class *sizeClass, address location) {
	class.holeCount--
	next := decodeNextHole(s.getSlotAt(address), address.classIndex)
	if class.firstHole == address {
		class.firstHole = next
		return
	}
	previous := s.getSlotAt(class.firstHole)
	for decodeNextHole(previous, address.classIndex) != address {
		previous = s.getSlotAt(decodeNextHole(previous, address.classIndex))
	}
	encodeHole(previous, next)
}

func (s *recordStore) freeSlot(address location) {
	class := &s.classes[address.classIndex]
	encodeHole(s.getSlotAt(address), class.firstHole)
	class.firstHole = address
	class.holeCount++
	for class.holeCount > getHoleLimit(class.slotCount) {
		s.removeLastSlot(class, address.classIndex)
	}
	if len(class.slabs) != 1 {
		return
	}
	size := class.getSmallSlabBytes(address.classIndex)
	if size <= maxSmallSlabBytes && int(size) < len(s.getSlab(class.lastSlab)) {
		for class.holeCount > 0 {
			s.removeLastSlot(class, address.classIndex)
		}
		s.resizeOnlySlab(class, address.classIndex, size)
	}
}

// removeLastSlot shortens class by one hole.
func (s *recordStore) removeLastSlot(class *sizeClass, classIndex uint16) {
	lastLocation := class.getLastLocation(classIndex)
	lastSlot := s.getSlotAt(lastLocation)
	if id := decodeID(lastSlot); id != 0 {
		hole := class.firstHole
		s.unlinkHole(class, hole)
		copy(s.getSlotAt(hole), lastSlot)
		*s.getLocation(id) = hole
	} else {
		s.unlinkHole(class, lastLocation)
	}
	class.slotCount--
	class.usedBytes -= uint32(len(lastSlot))
	if class.usedBytes > 0 {
		return
	}
	s.freeSlab(class.lastSlab)
	class.slabs = class.slabs[:len(class.slabs)-1]
	if len(class.slabs) > 0 {
		class.lastSlab = class.slabs[len(class.slabs)-1]
		class.usedBytes = uint32(len(s.getSlab(class.lastSlab)) / len(lastSlot) * len(lastSlot))
	}
}

func (s *recordStore) allocatePage() uint32 {
	s.slabBytes += arena.PageBytes
	return uint32(s.memory.AllocatePage())
}

func (s *recordStore) allocateHeapSlab(size uint32) uint32 {
	index := uint32(len(s.heapSlabs))
	if last := len(s.unusedHeapIndexes) - 1; last >= 0 {
		index, s.unusedHeapIndexes = s.unusedHeapIndexes[last], s.unusedHeapIndexes[:last]
	} else {
		s.heapSlabs = append(s.heapSlabs, nil)
	}
	// Grow exposes the allocator's rounding as capacity, for slabBytes.
	s.heapSlabs[index] = slices.Grow([]byte(nil), int(size))[:size]
	s.slabBytes += int64(cap(s.heapSlabs[index]))
	return index | heapSlabFlag
}

func (s *recordStore) freeSlab(slab uint32) {
	s.slabBytes -= int64(cap(s.getSlab(slab)))
	if index := slab &^ heapSlabFlag; index != slab {
		s.heapSlabs[index], s.unusedHeapIndexes = nil, append(s.unusedHeapIndexes, index)
	} else {
		s.memory.FreePages(arena.Page(slab))
	}
}

func (s *recordStore) getMemoryBytes() int64 {
	return s.slabBytes + s.locations.GetMemoryBytes() +
		int64(cap(s.classes))*int64(unsafe.Sizeof(sizeClass{})) + int64(cap(s.heapSlabs))*sliceHeaderBytes
}

func (s *recordStore) releaseMemory() {
	for _, class := range s.classes {
		for _, slab := range class.slabs {
			s.freeSlab(slab)
		}
	}
	s.locations.Release()
	*s = newRecordStore(s.memory)
}
