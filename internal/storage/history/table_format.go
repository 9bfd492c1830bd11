package history

import (
	"encoding/binary"
	"math"
	"sort"
	"sync/atomic"

	"github.com/muralto/cutline/internal/platform/codec"
)

// A file is a sequence of blocks and an index.
//
// A block is a sequence of sorted entries. An entry is three varints (the length of
// the prefix that its key shares with the previous key of the block, the length of
// the rest of the key, and the length of the body), the rest of the key, and the body
// of a record. A block is stored compressed, unless that saves too little.
//
// The index holds the keyFilter of a delta and, for each block, its stored size, its last
// revision, the checksum of its stored bytes, its last key, and the bytes that compression
// saved, which are 0 for an uncompressed block. A file of format 4 lacks that last field.
// The size and the checksum of the index are in the file's description, so every byte is
// verified before it is used.

// maxSavedBytes is far above the size of any block, and keeps sums of sizes from overflowing.
const maxSavedBytes = 1 << 30

// blockHandle is a decoded, pointer-free entry of an index.
type blockHandle struct {
	// The last key of the block is at [keyStart, keyEnd) of the encoded index.
	keyStart, keyEnd uint32
	revision         int64
	// endOffset is the offset in the file at which the next block starts.
	endOffset int64
	// uncompressedEnd is the uncompressed size of this block and all earlier ones.
	uncompressedEnd int64
	checksum        uint64
}

// tableIndex is the index of a file. All but isReused is immutable.
type tableIndex struct {
	encoded []byte
	filter  keyFilter
	blocks  []blockHandle
	// isReused is set if a read has found the index since IndexCache last passed over it.
	isReused atomic.Bool
}

func appendIndexEntry(buffer, key []byte, revision int64, size, savedBytes int, checksum uint64) []byte {
	buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(size)), revision)
	buffer = codec.AppendBytes(binary.LittleEndian.AppendUint64(buffer, checksum), key)
	return codec.AppendUint(buffer, uint64(savedBytes))
}

// decodeIndex decodes the index of a file with blockBytes of blocks.
func decodeIndex(encoded []byte, blockBytes int64, isFormat4 bool) (*tableIndex, error) {
	const typicalEntryBytes = 48
	reader := codec.NewReader(encoded)
	index := &tableIndex{encoded: encoded, filter: reader.ReadBytes()}
	index.blocks = make([]blockHandle, 0, reader.GetRemainingBytes()/typicalEntryBytes)
	var offset, uncompressedEnd int64
	for reader.HasMore() {
		size, revision, checksum, key := reader.ReadUint(), reader.ReadInt(), reader.ReadFixed(8), reader.ReadBytes()
		keyEnd := len(encoded) - reader.GetRemainingBytes()
		var savedBytes uint64
		if !isFormat4 {
			savedBytes = reader.ReadUint()
		}
		isSizeValid := size > 0 && size <= uint64(blockBytes-offset) && savedBytes <= maxSavedBytes
		if reader.Err() != nil || !isSizeValid || uint64(len(encoded)) > math.MaxUint32 {
			reader.Fail()
			break
		}
		offset += int64(size)
		uncompressedEnd += int64(size + savedBytes)
		index.blocks = append(index.blocks, blockHandle{
			keyStart: uint32(keyEnd - len(key)), keyEnd: uint32(keyEnd),
			revision: revision, endOffset: offset, uncompressedEnd: uncompressedEnd,
			checksum: binary.LittleEndian.Uint64(checksum),
		})
	}
	if offset != blockBytes {
		reader.Fail()
	}
	return index, reader.Err()
}

// findBlock returns the index of the first block whose last entry is not before key at
// revision, or the number of blocks.
func (x *tableIndex) findBlock(key []byte, revision int64) int {
	return sort.Search(len(x.blocks), func(index int) bool {
		block := &x.blocks[index]
		last := entry{key: x.encoded[block.keyStart:block.keyEnd], revision: block.revision}
		return last.compareVersion(key, revision) >= 0
	})
}

// getUncompressedStart returns the uncompressed size of the blocks before blockIndex.
func (x *tableIndex) getUncompressedStart(blockIndex int) int64 {
	if blockIndex == 0 {
		return 0
	}
	return x.blocks[blockIndex-1].uncompressedEnd
}

func (x *tableIndex) getStartOffset(blockIndex int) int64 {
	if blockIndex == 0 {
		return 0
	}
	return x.blocks[blockIndex-1].endOffset
}
