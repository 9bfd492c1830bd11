package history

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/compression"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// maxOpenFiles bounds the file descriptors that one read or merge holds between
	// reads. Further files are opened for each read. An idle History holds none.
	maxOpenFiles = 32
	// Sequential reads of a file double in size up to maxReadAheadBytes.
	maxReadAheadBytes = 64 << 10
)

// tableFile is a base or a delta.
type tableFile struct {
	description
	number uint64
	size   int64
	// index is cached until a whole interval between manifest updates has no read, or indexCache evicts it.
	indexCache     *IndexCache
	index          atomic.Pointer[tableIndex]
	isRecentlyRead atomic.Bool
	// ownSize caches the last measurement of View.MeasureOwnBytes.
	ownSize atomic.Pointer[rangeSize]
}

// getUncompressedSize returns the size that f would have without compression. The time of a read or a
// merge follows this size, so maintenance plans with it.
func (f *tableFile) getUncompressedSize() int64 { return f.size + f.savedBytes }

// evictIdleIndexes drops the indexes that were not read since the previous call.
func (l *layout) evictIdleIndexes() {
	for _, file := range slices.Concat(l.bases, l.deltas) {
		if !file.isRecentlyRead.Swap(false) {
			file.index.Store(nil)
		}
	}
}

// listFileSources returns a source for each of files. A source opens its file on
// the first seek.
func listFileSources(version *checkpoint.Version, files []*tableFile) []source {
	sources, storage := make([]source, len(files)), make([]fileSource, len(files))
	for index, file := range files {
		storage[index] = fileSource{version: version, file: file, staysOpen: index < maxOpenFiles, blockIndex: -1}
		sources[index] = &storage[index]
	}
	return sources
}

// readBuffers is the reusable memory of a fileSource.
type readBuffers struct {
	// content holds whole blocks of the file, as they are stored.
	content []byte
	// decompressed holds the current block if that is stored compressed.
	decompressed []byte
	key          []byte
}

var readBuffersPool = sync.Pool{New: func() any { return new(readBuffers) }}

// fileSource is the source of one file.
type fileSource struct {
	version   *checkpoint.Version
	file      *tableFile
	staysOpen bool
	// exported, if set, replaces version.
	exported *ExportedReader
	// bypassesCache is set for the input of a merge, which is read once and then deleted.
	bypassesCache bool
	handle        *checkpoint.FileReader
	index         *tableIndex
	buffers       *readBuffers
	// contentOffset is the offset of buffers.content in the file.
	contentOffset int64
	blockIndex    int
	// remaining is the verified part of the block after the current entry.
	remaining []byte
}

func (s *fileSource) readAt(buffer []byte, offset int64) (err error) {
	if s.exported != nil {
		return s.exported.readAt(buffer, offset)
	}
	if s.handle == nil {
		if s.handle, err = s.version.OpenFile(s.file.number); err != nil {
			return err
		}
		if s.bypassesCache && s.staysOpen {
			s.handle.BypassCache()
		}
	}
	if !s.staysOpen {
		defer s.closeHandle()
	}
	return s.handle.ReadAt(buffer, offset)
}

func (s *fileSource) newCorruptionError(format string, arguments ...any) error {
	if s.exported != nil {
		return fmt.Errorf("%w: %s: %s", codec.ErrCorrupt, s.exported.name, fmt.Sprintf(format, arguments...))
	}
	return fmt.Errorf("%w: history file %d: %s", codec.ErrCorrupt, s.file.number, fmt.Sprintf(format, arguments...))
}

func (s *fileSource) loadIndex() (*tableIndex, error) {
	if s.index != nil {
		return s.index, nil
	}
	s.file.isRecentlyRead.Store(true)
	if index := s.file.index.Load(); index != nil {
		index.isReused.Store(true)
		return index, nil
	}
	blockBytes := s.file.size - s.file.indexBytes
	if blockBytes < 0 {
		return nil, s.newCorruptionError("%d bytes cannot hold an index of %d", s.file.size, s.file.indexBytes)
	}
	encoded := make([]byte, s.file.indexBytes)
	if err := s.readAt(encoded, blockBytes); err != nil {
		return nil, err
	}
	if checksum := xxh3.Hash(encoded); checksum != s.file.indexChecksum {
		return nil, s.newCorruptionError("index has checksum %016x, expected %016x", checksum, s.file.indexChecksum)
	}
	index, err := decodeIndex(encoded, blockBytes, s.file.isFormat4)
	if err != nil {
		return nil, fmt.Errorf("index of history file %d: %w", s.file.number, err)
	}
	s.file.indexCache.addIndex(s.file, index)
	return index, nil
}

// loadBlock moves before the first entry of a block that follows the current one.
func (s *fileSource) loadBlock(blockIndex int) error {
	if s.buffers == nil {
		s.buffers = readBuffersPool.Get().(*readBuffers)
		s.buffers.content = s.buffers.content[:0]
	}
	blocks, content := s.index.blocks, s.buffers.content
	start, end := s.index.getStartOffset(blockIndex), blocks[blockIndex].endOffset
	if contentEnd := s.contentOffset + int64(len(content)); end > contentEnd {
		readEnd := end
		if start == contentEnd {
			limit := start + int64(min(2*len(content), maxReadAheadBytes))
			for next := blockIndex + 1; next < len(blocks) && readEnd < limit; next++ {
				readEnd = blocks[next].endOffset
			}
		}
		content = slices.Grow(content[:0], int(readEnd-start))[:readEnd-start]
		s.buffers.content, s.contentOffset = content, start
		if err := s.readAt(content, start); err != nil {
			return err
		}
	}
	block, err := s.decodeBlock(blockIndex, content[start-s.contentOffset:end-s.contentOffset])
	if err != nil {
		return err
	}
	s.blockIndex = blockIndex
	s.remaining = block
	s.buffers.key = s.buffers.key[:0]
	return nil
}

// decodeBlock verifies the stored bytes of a block, and returns its entries.
func (s *fileSource) decodeBlock(blockIndex int, stored []byte) ([]byte, error) {
	handle := &s.index.blocks[blockIndex]
	offset := s.index.getStartOffset(blockIndex)
	if checksum := xxh3.Hash(stored); checksum != handle.checksum {
		return nil, s.newCorruptionError("block at offset %d has checksum %016x, expected %016x",
			offset, checksum, handle.checksum)
	}
	size := int(handle.uncompressedEnd - s.index.getUncompressedStart(blockIndex))
	if size == len(stored) {
		return stored, nil
	}
	block, err := compression.AppendDecompressed(s.buffers.decompressed[:0], stored, size)
	if err != nil {
		return nil, s.newCorruptionError("block at offset %d: %v", offset, err)
	}
	if len(block) != size {
		return nil, s.newCorruptionError("block at offset %d expands to %d bytes, expected %d", offset, len(block), size)
	}
	s.buffers.decompressed = block
	return block, nil
}

func (s *fileSource) mayContainKey(key []byte) (_ bool, err error) {
	s.index, err = s.loadIndex()
	return err == nil && s.index.filter.mayContainHash(xxh3.Hash(key)), err
}

func (s *fileSource) seekEntry(key []byte, revision int64, current *entry) (isValid bool, err error) {
	if s.index, err = s.loadIndex(); err != nil {
		return false, err
	}
	blockIndex := s.index.findBlock(key, revision)
	if blockIndex == len(s.index.blocks) {
		return false, nil
	}
	if blockIndex > s.blockIndex {
		if err := s.loadBlock(blockIndex); err != nil {
			return false, err
		}
	}
	for {
		if isValid, err := s.readNextEntry(current); !isValid || current.compareVersion(key, revision) >= 0 {
			return isValid, err
		}
	}
}

func (s *fileSource) readNextEntry(current *entry) (bool, error) {
	if len(s.remaining) == 0 {
		if s.blockIndex+1 == len(s.index.blocks) {
			return false, nil
		}
		if err := s.loadBlock(s.blockIndex + 1); err != nil {
			return false, err
		}
	}
	sharedLength, rest := readLength(s.remaining)
	suffixLength, rest := readLength(rest)
	bodyLength, rest := readLength(rest)
	end := suffixLength + bodyLength
	if sharedLength > uint64(len(s.buffers.key)) || bodyLength < record.FixedHeaderBytes || end > uint64(len(rest)) {
		return false, s.newCorruptionError("block %d has a malformed entry", s.blockIndex)
	}
	s.buffers.key = append(s.buffers.key[:sharedLength], rest[:suffixLength]...)
	current.key, current.body, s.remaining = s.buffers.key, rest[suffixLength:end:end], rest[end:]
	current.revision = record.GetRevision(current.body)
	return true, nil
}

// readLength reads a varint of at most 32 bits. If it is malformed, rest is empty.
func readLength(buffer []byte) (length uint64, rest []byte) {
	if len(buffer) > 0 && buffer[0] < 0x80 {
		return uint64(buffer[0]), buffer[1:]
	}
	length, size := binary.Uvarint(buffer)
	if size <= 0 || length>>32 != 0 {
		return 0, nil
	}
	return length, buffer[size:]
}

func (s *fileSource) closeSource() {
	if s.buffers != nil {
		readBuffersPool.Put(s.buffers)
		s.buffers = nil
	}
	s.closeHandle()
}

func (s *fileSource) closeHandle() {
	if s.handle != nil {
		s.handle.Close()
		s.handle = nil
	}
}
