// Package compression compresses the blocks of history files, scan pages, log entries and peer
// frames, in the block format of S2. journal/compression.md compares the alternatives.
package compression

import (
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"
)

// minSavingDivisor sets the least saving, 1/8 of a block, for which its readers pay for decompression.
const minSavingDivisor = 8

// Buffer is the reusable memory of one result, which is valid until the next call. The zero Buffer is ready.
type Buffer struct{ content []byte }

// CompressBlock returns the compressed form of block, which is then shorter than block. If that would
// save too little, it returns block itself and false.
func (b *Buffer) CompressBlock(block []byte) (_ []byte, isCompressed bool) {
	b.content, isCompressed = AppendCompressed(b.content[:0], block, len(block)-len(block)/minSavingDivisor-1)
	if !isCompressed {
		return block, false
	}
	return b.content, true
}

// AppendCompressed appends the compressed form of block to buffer. If that form would exceed
// maxBytes, it appends nothing and returns false.
func AppendCompressed(buffer, block []byte, maxBytes int) (_ []byte, isAppended bool) {
	maxEncodedBytes := s2.MaxEncodedLen(len(block))
	if maxEncodedBytes < 0 {
		return buffer, false // The format cannot represent a block of 4 GiB.
	}
	buffer = slices.Grow(buffer, maxEncodedBytes)
	size := len(s2.Encode(buffer[len(buffer):cap(buffer)], block))
	if size > maxBytes {
		return buffer, false
	}
	return buffer[:len(buffer)+size], true
}

// AppendDecompressed reverses AppendCompressed, and appends the block to buffer. It fails if the block
// would exceed maxBytes.
func AppendDecompressed(buffer, compressed []byte, maxBytes int) ([]byte, error) {
	size, err := s2.DecodedLen(compressed)
	if err != nil {
		return nil, fmt.Errorf("read the size of a compressed block of %d bytes: %w", len(compressed), err)
	}
	// Without this check, a header of five bytes could allocate 4 GiB.
	if size > maxBytes {
		return nil, fmt.Errorf("compressed block expands to %d bytes; the limit is %d", size, maxBytes)
	}
	buffer = slices.Grow(buffer, size)
	if _, err := s2.Decode(buffer[len(buffer):], compressed); err != nil {
		return nil, fmt.Errorf("decompress a block of %d bytes: %w", len(compressed), err)
	}
	return buffer[:len(buffer)+size], nil
}
