package table

import (
	"encoding/binary"
	"math/bits"

	"github.com/muralto/cutline/internal/model/record"
)

// A slot holds a fixed header, the key, the version and the principal as varints,
// and the value. These are the offsets of the header fields and of the key.
const (
	idOffset             = 0
	valueLengthOffset    = 4
	revisionOffset       = 8
	createRevisionOffset = 16
	keyLengthOffset      = 24
	keyOffset            = 26
)

// sourceRevisionFlag is set in the value length if the source revision follows the value,
// restoredByFlag if the restoring principal follows those, and expiryFlag if a record.Expiry ends the slot.
const (
	restoredByFlag      = 1 << 29
	expiryFlag          = 1 << 30
	sourceRevisionFlag  = 1 << 31
	sourceRevisionBytes = 8
	restoredByBytes     = 4
)

func getEncodedSize(row *record.Record) int {
	size := keyOffset + len(row.Key) + getVarintSize(row.Version) + getVarintSize(uint64(row.Principal)) + len(row.Value)
	if row.SourceRevision != 0 {
		size += sourceRevisionBytes
	}
	if row.RestoredBy != 0 {
		size += restoredByBytes
	}
	if row.Expiry.IsSet() {
		size += record.ExpiryBytes
	}
	return size
}

func getVarintSize(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }

func encodeSlot(slot []byte, id recordID, row *record.Record) {
	encodeID(slot, id)
	binary.LittleEndian.PutUint64(slot[revisionOffset:], uint64(row.Revision))
	binary.LittleEndian.PutUint64(slot[createRevisionOffset:], uint64(row.CreateRevision))
	binary.LittleEndian.PutUint16(slot[keyLengthOffset:], uint16(len(row.Key)))
	offset := keyOffset + copy(slot[keyOffset:], row.Key)
	offset += binary.PutUvarint(slot[offset:], row.Version)
	offset += binary.PutUvarint(slot[offset:], uint64(row.Principal))
	offset += copy(slot[offset:], row.Value)
	valueLength := uint32(len(row.Value))
	if row.SourceRevision != 0 {
		valueLength |= sourceRevisionFlag
		binary.LittleEndian.PutUint64(slot[offset:], uint64(row.SourceRevision))
		offset += sourceRevisionBytes
	}
	if row.RestoredBy != 0 {
		valueLength |= restoredByFlag
		binary.LittleEndian.PutUint32(slot[offset:], row.RestoredBy)
		offset += restoredByBytes
	}
	if row.Expiry.IsSet() {
		valueLength |= expiryFlag
		row.Expiry.AppendEncoding(slot[offset : offset : offset+record.ExpiryBytes])
	}
	binary.LittleEndian.PutUint32(slot[valueLengthOffset:], valueLength)
}

func encodeID(slot []byte, id recordID) { binary.LittleEndian.PutUint32(slot[idOffset:], id) }

func decodeID(slot []byte) recordID { return binary.LittleEndian.Uint32(slot[idOffset:]) }

// A hole holds the ID 0, and at these offsets the slab and the offset of the next hole.
const (
	nextSlabOffset = 4
	nextHoleOffset = 8
)

func encodeHole(slot []byte, next location) {
	encodeID(slot, 0)
	binary.LittleEndian.PutUint32(slot[nextSlabOffset:], next.slab)
	binary.LittleEndian.PutUint16(slot[nextHoleOffset:], next.offset)
}

func decodeNextHole(slot []byte, classIndex uint16) location {
	return location{
		slab:       binary.LittleEndian.Uint32(slot[nextSlabOffset:]),
		offset:     binary.LittleEndian.Uint16(slot[nextHoleOffset:]),
		classIndex: classIndex,
	}
}

func decodeKey(slot []byte) []byte {
	end := keyOffset + int(binary.LittleEndian.Uint16(slot[keyLengthOffset:]))
	return slot[keyOffset:end:end]
}

func decodeSlot(slot []byte, row *record.Record) {
	key := decodeKey(slot)
	offset := keyOffset + len(key)
	version, size := binary.Uvarint(slot[offset:])
	offset += size
	principal, size := binary.Uvarint(slot[offset:])
	offset += size
	valueLength := binary.LittleEndian.Uint32(slot[valueLengthOffset:])
	end := offset + int(valueLength&^(sourceRevisionFlag|restoredByFlag|expiryFlag))
	// A composite literal would be built on the stack, and its copy would stall on the pending stores.
	*row = record.Record{}
	row.Key = key
	row.Value = slot[offset:end:end]
	row.Revision = int64(binary.LittleEndian.Uint64(slot[revisionOffset:]))
	row.CreateRevision = int64(binary.LittleEndian.Uint64(slot[createRevisionOffset:]))
	row.Version = version
	row.Principal = uint32(principal)
	if valueLength&sourceRevisionFlag != 0 {
		row.SourceRevision = int64(binary.LittleEndian.Uint64(slot[end:]))
		end += sourceRevisionBytes
	}
	if valueLength&restoredByFlag != 0 {
		row.RestoredBy = binary.LittleEndian.Uint32(slot[end:])
		end += restoredByBytes
	}
	if valueLength&expiryFlag != 0 {
		row.Expiry = record.DecodeExpiry(slot[end:])
	}
}
