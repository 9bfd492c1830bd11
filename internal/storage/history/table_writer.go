package history

import (
	"encoding/binary"
	"io"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/compression"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// filePart selects the versions of keys in sources, which hold no resources before their first use.
type filePart struct {
	keys    keyspace.Range
	sources []source
}

// writeFile merges parts, which are in key order, into a durable base or delta.
func (h *History) writeFile(content description, parts ...filePart) (checkpoint.File, error) {
	file, err := h.config.Store.CreateFile()
	if err != nil {
		return checkpoint.File{}, err
	}
	defer file.Abort()
	if h.bypassesCache.Load() {
		file.BypassCache()
	}
	if content, err = h.writeTable(file, content, parts...); err != nil {
		return checkpoint.File{}, err
	}
	return file.Finish(content.encodeDescription())
}

// writeTable writes the bytes of a file, and returns content with the fields that depend on them.
func (h *History) writeTable(file io.Writer, content description, parts ...filePart) (_ description, err error) {
	writer := tableWriterPool.Get().(*tableWriter)
	defer tableWriterPool.Put(writer)
	writer.startTable(h.config.SkipsCompression)
	writeEntry := func(current *entry) (bool, error) {
		if current.revision <= content.getLowerBound() || content.isBase && record.IsTombstone(current.body) {
			return true, nil
		}
		writer.addEntry(current, content.isBase)
		if len(writer.block) < h.config.BlockBytes {
			return true, nil
		}
		if h.isClosed.Load() {
			return false, checkpoint.ErrClosed
		}
		return true, writer.writeBlock(file)
	}
	for index := 0; index < len(parts) && err == nil; index++ {
		err = mergeSources(parts[index].sources, selection{keys: parts[index].keys, position: content.revision, isNewestOnly: content.isBase}, writeEntry)
	}
	if err == nil {
		err = writer.finishTable(file)
	}
	content.indexBytes, content.indexChecksum = int64(len(writer.index)), xxh3.Hash(writer.index)
	content.savedBytes = writer.savedBytes
	return content, err
}

// maxSkippedBlocks bounds the compressible blocks that are stored as they are, after incompressible ones.
const maxSkippedBlocks = 15

// compressionBackoff holds the number of blocks that are skipped now, and after the next failure.
type compressionBackoff struct{ remainingCount, nextCount int }

// tableWriter encodes the blocks and the index of a file.
type tableWriter struct {
	block            []byte
	compressed       compression.Buffer
	skipsCompression bool
	backoff          compressionBackoff
	// savedBytes is what compression has saved in the blocks written so far.
	savedBytes int64
	// index is built from the three fields that follow it.
	index, blockEntries []byte
	keyHashes           []uint64
	filter              keyFilter
	// lastKey and lastRevision are those of the last entry of block.
	lastKey      []byte
	lastRevision int64
}

var tableWriterPool = sync.Pool{New: func() any { return new(tableWriter) }}

func (w *tableWriter) startTable(skipsCompression bool) {
	w.block, w.blockEntries, w.keyHashes = w.block[:0], w.blockEntries[:0], w.keyHashes[:0]
	w.savedBytes, w.skipsCompression = 0, skipsCompression
	w.backoff = compressionBackoff{}
}

// addEntry adds an entry to the block and, in a delta, its key to the filter.
func (w *tableWriter) addEntry(added *entry, isBase bool) {
	if isNewKey := w.appendEntry(added); !isBase && (isNewKey || len(w.keyHashes) == 0) {
		w.keyHashes = append(w.keyHashes, xxh3.Hash(added.key))
	}
}

// finishTable writes the last block and the index.
func (w *tableWriter) finishTable(file io.Writer) error {
	if err := w.writeBlock(file); err != nil {
		return err
	}
	w.filter = buildFilter(w.filter, w.keyHashes)
	w.index = append(codec.AppendBytes(w.index[:0], w.filter), w.blockEntries...)
	_, err := file.Write(w.index)
	return err
}

// appendEntry reports whether the key of added is above that of the previous entry.
func (w *tableWriter) appendEntry(added *entry) (isNewKey bool) {
	sharedLength := keyspace.GetCommonPrefixLength(w.lastKey, added.key)
	isNewKey = sharedLength < len(added.key)
	if len(w.block) == 0 {
		sharedLength = 0
	}
	suffix := added.key[sharedLength:]
	block := binary.AppendUvarint(binary.AppendUvarint(w.block, uint64(sharedLength)), uint64(len(suffix)))
	block = append(binary.AppendUvarint(block, uint64(len(added.body))), suffix...)
	w.block = append(block, added.body...)
	w.lastKey, w.lastRevision = append(w.lastKey[:sharedLength], suffix...), added.revision
	return isNewKey
}

// compressBlock returns the stored form of w.block. An attempt that fails costs as much as one that succeeds, so
// consecutive failures skip 0, 1, 3, 7 and then maxSkippedBlocks blocks.
func (w *tableWriter) compressBlock() []byte {
	if w.skipsCompression {
		return w.block
	}
	if w.backoff.remainingCount > 0 {
		w.backoff.remainingCount--
		return w.block
	}
	stored, isCompressed := w.compressed.CompressBlock(w.block)
	if isCompressed {
		w.backoff = compressionBackoff{}
	} else {
		w.backoff.remainingCount = w.backoff.nextCount
		w.backoff.nextCount = min(2*w.backoff.nextCount+1, maxSkippedBlocks)
	}
	return stored
}

func (w *tableWriter) writeBlock(file io.Writer) error {
	if len(w.block) == 0 {
		return nil
	}
	stored := w.compressBlock()
	savedBytes := len(w.block) - len(stored)
	w.savedBytes += int64(savedBytes)
	checksum := xxh3.Hash(stored)
	w.blockEntries = appendIndexEntry(w.blockEntries, w.lastKey, w.lastRevision, len(stored), savedBytes, checksum)
	_, err := file.Write(stored)
	w.block = w.block[:0]
	return err
}
