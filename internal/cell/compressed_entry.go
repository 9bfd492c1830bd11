package cell

import (
	"fmt"
	"sync"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/compression"
)

// A compressed entry is compressedEntryType and a compressed block that holds an entry of commands. It
// needs directory.FeatureLevelCompressedEntries. The leader compresses once, and the links to its followers,
// the logs in memory and the WALs all carry the result (journal/bulk-writes.md).
const compressedEntryType = 0x81

// Only an entry of a size between these limits is compressed.
const (
	minCompressibleEntryBytes = 4<<10 + 1
	maxCompressibleEntryBytes = 8 << 20
)

var (
	compressionBufferPool   = sync.Pool{New: func() any { return new(compression.Buffer) }}
	decompressionBufferPool = sync.Pool{New: func() any { return new([]byte) }}
)

// IsCompressedEntry reports whether CompressEntry has compressed data.
func IsCompressedEntry(data []byte) bool { return len(data) > 0 && data[0] == compressedEntryType }

// CompressEntry overwrites entry with its compressed form, and returns that. It returns entry unchanged if
// compression would save too little.
func CompressEntry(entry []byte) []byte {
	if len(entry) < minCompressibleEntryBytes || len(entry) > maxCompressibleEntryBytes {
		return entry
	}
	buffer := compressionBufferPool.Get().(*compression.Buffer)
	defer compressionBufferPool.Put(buffer)
	block, isCompressed := buffer.CompressBlock(entry)
	if !isCompressed {
		return entry
	}
	return append(append(entry[:0], compressedEntryType), block...)
}

// applyCompressedEntry is Apply for a compressed entry.
func (c *Cell) applyCompressedEntry(data []byte, observer Observer) error {
	buffer := decompressionBufferPool.Get().(*[]byte)
	defer decompressionBufferPool.Put(buffer)
	entry, err := compression.AppendDecompressed((*buffer)[:0], data[1:], maxCompressibleEntryBytes)
	if err != nil {
		return fmt.Errorf("%w: cell entry: %w", codec.ErrCorrupt, err)
	}
	*buffer = entry
	if IsCompressedEntry(entry) || IsLossEntry(entry) {
		return fmt.Errorf("%w: compressed cell entry holds an entry of type %d", codec.ErrNewerFormat, entry[0])
	}
	return c.Apply(entry, observer)
}
