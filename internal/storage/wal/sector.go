package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A sector holds a CRC-32C of its other bytes, a sectorHeader and a part of a batch.
const (
	sectorBytes        = 512
	sectorHeaderBytes  = 24
	sectorPayloadBytes = sectorBytes - sectorHeaderBytes
	// maxWriteBytes is the size of the largest write. It holds maxBatchBytes.
	maxWriteBytes = (maxBatchBytes/sectorPayloadBytes + 1) * sectorBytes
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
	// that the log is synced up to its position, and which the next batch overwrites.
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

// batchWriter splits a batch into sectors and writes them.
type batchWriter struct {
	segments *segmentSet
	// buffer holds unwritten sectors, the first of which has the header next.
	buffer []byte
	next   sectorHeader
	err    error
	// needsMarker is set while nothing on disk follows the last batch.
	needsMarker bool
}

// beginBatch starts a batch of encodedBytes at position.
func (w *batchWriter) beginBatch(position uint64, epoch uint32, encodedBytes int64) {
	sectorCount := countSectors(encodedBytes)
	w.next = sectorHeader{position: position, epoch: epoch, sectorCount: uint32(sectorCount)}
	w.buffer = slices.Grow(w.buffer[:0], int(min(sectorCount*sectorBytes, maxWriteBytes)))
}

// writeBytes appends data to the batch. commit returns its errors.
func (w *batchWriter) writeBytes(data []byte) {
	for len(data) > 0 {
		if len(w.buffer) == maxWriteBytes {
			w.writeBuffer()
		}
		if len(w.buffer)%sectorBytes == 0 {
			w.buffer = w.buffer[:len(w.buffer)+sectorHeaderBytes]
		}
		size := min(len(data), sectorBytes-len(w.buffer)%sectorBytes)
		w.buffer, data = append(w.buffer, data[:size]...), data[size:]
	}
}

// commitBatch makes the batch durable.
func (w *batchWriter) commitBatch() error {
	if usedBytes := len(w.buffer) % sectorBytes; usedBytes > 0 {
		w.buffer = append(w.buffer, zeroSector[usedBytes:]...)
	}
	w.needsMarker = true
	if w.writeBuffer(); w.err != nil {
		return w.err
	}
	return w.segments.syncFile()
}

// writeMarker records, without an fsync, that the log is synced up to position.
func (w *batchWriter) writeMarker(position uint64) error {
	w.next = sectorHeader{position: position, epoch: w.segments.manifest.epoch}
	w.buffer, w.needsMarker = append(w.buffer[:0], zeroSector[:]...), false
	w.writeBuffer()
	return w.err
}

func (w *batchWriter) writeBuffer() {
	position := w.next.position
	for sector := range slices.Chunk(w.buffer, sectorBytes) {
		sealSector(sector, w.next)
		w.next.position++
		w.next.index++
	}
	if w.err == nil {
		w.err = w.segments.writeSectors(position, w.buffer)
	}
	w.buffer = w.buffer[:0]
}
