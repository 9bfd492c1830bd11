package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// A sector holds a CRC-32C of its other bytes, a sectorHeader and a part of a batch.
const (
	sectorBytes        = 512
	sectorHeaderBytes  = 24
	sectorPayloadBytes = sectorBytes - sectorHeaderBytes
)

var (
	castagnoliTable = crc32.MakeTable(crc32.Castagnoli)
	zeroSector      [sectorBytes]byte
)

type sectorHeader struct {
	// position is the number of sectors before this one in the log.
	position uint64
	epoch    uint32
	// index is the number of sectors before this one in its batch.
	index uint32
	// sectorCount is the size of the batch. It is 0 in a marker, which only states
	// that the log is synced up to position-index, and which a later batch overwrites.
	sectorCount uint32
}

type sectorState uint8

const (
	// sectorCurrent was written for the position at which it was found.
	sectorCurrent sectorState = iota
	// sectorUnwritten is all zero, or is intact content of a recycled segment.
	sectorUnwritten
	// sectorDamaged cannot result from a crash.
	sectorDamaged
)

func countSectors(encodedBytes int64) uint64 {
	return uint64((encodedBytes + sectorPayloadBytes - 1) / sectorPayloadBytes)
}

// sealSector stores header and the checksum in sector.
func sealSector(sector []byte, header sectorHeader) {
	binary.LittleEndian.PutUint64(sector[4:], header.position)
	binary.LittleEndian.PutUint32(sector[12:], header.epoch)
	binary.LittleEndian.PutUint32(sector[16:], header.index)
	binary.LittleEndian.PutUint32(sector[20:], header.sectorCount)
	binary.LittleEndian.PutUint32(sector, crc32.Checksum(sector[4:], castagnoliTable))
}

// decodeSector classifies the sector that was read from position. The header is
// zero unless the state is sectorCurrent.
func decodeSector(sector []byte, position uint64) (sectorHeader, sectorState) {
	switch {
	case bytes.Equal(sector, zeroSector[:]):
		return sectorHeader{}, sectorUnwritten
	case binary.LittleEndian.Uint32(sector) != crc32.Checksum(sector[4:], castagnoliTable):
		return sectorHeader{}, sectorDamaged
	case binary.LittleEndian.Uint64(sector[4:]) != position:
		return sectorHeader{}, sectorUnwritten
	}
	return sectorHeader{
		position:    position,
		epoch:       binary.LittleEndian.Uint32(sector[12:]),
		index:       binary.LittleEndian.Uint32(sector[16:]),
		sectorCount: binary.LittleEndian.Uint32(sector[20:]),
	}, sectorCurrent
}
