package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// maxWriteBytes is the size of the largest write. It holds maxBatchBytes.
const maxWriteBytes = maxBatchBytes + maxBatchBytes/16

// batchWriter splits batches into sectors, and writes whole blocks as a direct write requires. The first
// block of a batch repeats the sectors that precede the batch in it. They have the same content before
// and after the write, so a power loss cannot damage them. Zero sectors fill the last block.
type batchWriter struct {
	segmentFiles
	epoch uint32
	// tail is the position of the next batch, and tailBlock holds the earlier sectors of its block.
	tail      uint64
	tailBlock []byte

	// buffer holds unwritten sectors from bufferPosition on, which is the start of a block. sectorCount
	// is the size of the current batch, and err its first failure.
	buffer         []byte
	bufferPosition uint64
	sectorCount    uint64
	err            error

	// directFile and cachedFile are the segment with fileNumber, which between batches is that of tail.
	directFile, cachedFile filesystem.File
	fileNumber             uint64
}

// getBlockBytes returns the largest power of two, up to filesystem.BlockBytes, that divides a segment.
func (w *batchWriter) getBlockBytes() int {
	segmentBytes := w.getSegmentBytes()
	return int(min(segmentBytes&-segmentBytes, filesystem.BlockBytes))
}

// seekTail makes the next batch start at position, with epoch.
func (w *batchWriter) seekTail(position uint64, epoch uint32) error {
	if err := w.selectFile(w.getNumber(position)); err != nil {
		return err
	}
	w.tail = position
	w.epoch = epoch
	offset := w.getOffset(position)
	w.tailBlock = make([]byte, offset%int64(w.getBlockBytes()), w.getBlockBytes())
	_, err := w.cachedFile.ReadAt(w.tailBlock, offset-int64(len(w.tailBlock)))
	return err
}

// beginBatch starts a batch of encodedBytes.
func (w *batchWriter) beginBatch(encodedBytes int64) {
	w.sectorCount = countSectors(encodedBytes)
	w.resetBuffer(int(w.sectorCount)*sectorBytes + 2*filesystem.BlockBytes)
	w.buffer = append(w.buffer, w.tailBlock...)
	w.bufferPosition = w.tail - uint64(len(w.tailBlock)/sectorBytes)
}

// resetBuffer empties the buffer, and gives it space for size bytes or for the largest write.
func (w *batchWriter) resetBuffer(size int) {
	if cap(w.buffer) < min(size, maxWriteBytes) {
		w.buffer = filesystem.NewAlignedBuffer(min(2*size, maxWriteBytes))
	}
	w.buffer = w.buffer[:0]
}

// writeBytes appends data to the batch. It performs I/O only beyond maxBatchBytes, and commitBatch
// returns the errors of that.
func (w *batchWriter) writeBytes(data []byte) {
	for len(data) > 0 {
		if len(w.buffer) == maxWriteBytes {
			w.writeBuffer()
			w.bufferPosition += maxWriteBytes / sectorBytes
			w.buffer = w.buffer[:0]
		}
		if len(w.buffer)%sectorBytes == 0 {
			w.buffer = w.buffer[:len(w.buffer)+sectorHeaderBytes]
		}
		size := min(len(data), sectorBytes-len(w.buffer)%sectorBytes)
		w.buffer = append(w.buffer, data[:size]...)
		data = data[size:]
	}
}

// sealBuffer fills the last block with zeros, and adds the header to each sector of the batch.
func (w *batchWriter) sealBuffer() {
	usedBytes := len(w.buffer)
	blockBytes := w.getBlockBytes()
	w.buffer = w.buffer[:(usedBytes+blockBytes-1)/blockBytes*blockBytes]
	clear(w.buffer[usedBytes:])
	position := w.bufferPosition
	for sector := range slices.Chunk(w.buffer, sectorBytes) {
		if position >= w.tail && position < w.tail+w.sectorCount {
			sealSector(sector, sectorHeader{position, w.epoch, uint32(position - w.tail), uint32(w.sectorCount)})
		}
		position++
	}
}

// commitBatch makes the batch durable, and moves the tail behind it.
func (w *batchWriter) commitBatch() error {
	w.writeBuffer()
	if w.err != nil {
		return w.err
	}
	w.tail += w.sectorCount
	end := int(w.tail-w.bufferPosition) * sectorBytes
	w.tailBlock = append(w.tailBlock[:0], w.buffer[end-end%w.getBlockBytes():end]...)
	return w.selectFile(w.getNumber(w.tail))
}

// writeMarker records, in the page cache only, that the log is synced up to the tail.
//
// The marker is the last sector of the tail's segment, and its index is its distance from the tail. At the
// tail itself it would make each direct write wait for the writeback of its page. The kernel writes a dirty
// page back before a direct write to it, so a marker never replaces a later batch. The whole block is
// written, which spares the kernel a read.
func (w *batchWriter) writeMarker() error {
	blockBytes := w.getBlockBytes()
	w.resetBuffer(blockBytes)
	block := w.buffer[:blockBytes]
	clear(block)
	offset := w.getSegmentBytes() - int64(blockBytes)
	if w.getOffset(w.tail) > offset {
		copy(block, w.tailBlock)
	}
	position := w.fileNumber*w.sectorsPerSegment - 1
	header := sectorHeader{position: position, epoch: w.epoch, index: uint32(position - w.tail)}
	sealSector(block[blockBytes-sectorBytes:], header)
	_, err := w.cachedFile.WriteAt(block, offset)
	return err
}

// writeBuffer makes the buffer durable, one segment after the other.
func (w *batchWriter) writeBuffer() {
	w.sealBuffer()
	position := w.bufferPosition
	for blocks := w.buffer; len(blocks) > 0 && w.err == nil; {
		size := min(int64(len(blocks)), w.getSegmentBytes()-w.getOffset(position))
		w.err = w.writeBlocks(position, blocks[:size])
		position += uint64(size / sectorBytes)
		blocks = blocks[size:]
	}
}

func (w *batchWriter) writeBlocks(position uint64, blocks []byte) error {
	if err := w.selectFile(w.getNumber(position)); err != nil {
		return err
	}
	if _, err := w.directFile.WriteAt(blocks, w.getOffset(position)); err != nil {
		return err
	}
	if err := w.directFile.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", w.getPath(w.fileNumber), err)
	}
	return nil
}

// selectFile opens the segment with number, unless it is open.
func (w *batchWriter) selectFile(number uint64) (err error) {
	if w.fileNumber == number {
		return nil
	}
	if err := w.closeFiles(); err != nil {
		return err
	}
	openDirect := w.fileSystem.OpenDirect
	if w.getBlockBytes() < filesystem.BlockBytes {
		openDirect = w.fileSystem.OpenReadWrite
	}
	w.directFile, err = openDirect(w.getPath(number))
	if err != nil {
		return err
	}
	w.cachedFile, err = w.fileSystem.OpenReadWrite(w.getPath(number))
	w.fileNumber = number
	return err
}

func (w *batchWriter) closeFiles() (err error) {
	for _, file := range []filesystem.File{w.directFile, w.cachedFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	w.directFile = nil
	w.cachedFile = nil
	w.fileNumber = 0
	return err
}
