package checkpoint

import "github.com/muralto/cutline/internal/platform/filesystem"

// cacheMode decides which transfers of a FileWriter or a FileReader use the page cache. Allocating its pages is a
// quarter of the CPU time of a flush, and is wasted on a file that no client reads (journal/flush-costs.md).
//
// A chunk is maxWriteBytes of a file, at a multiple of that size. Only whole chunks bypass the cache, so a small
// file and the end of a large one are always cached, and no file needs padding.
type cacheMode struct {
	bypassesCache bool
	// isDirect is the last argument of SetDirect.
	isDirect bool
}

// BypassCache makes the later transfers of whole chunks bypass the page cache. A FileReader then reads a chunk at
// a time, which suits only a sequential pass.
func (m *cacheMode) BypassCache() { m.bypassesCache = true }

// prepareTransfer precedes each read or write of size bytes at offset of file.
func (m *cacheMode) prepareTransfer(file filesystem.File, offset int64, size int) {
	m.setDirect(file, m.bypassesCache && size == maxWriteBytes && offset%maxWriteBytes == 0)
}

func (m *cacheMode) setDirect(file filesystem.File, isDirect bool) {
	if isDirect != m.isDirect {
		file.SetDirect(isDirect)
		m.isDirect = isDirect
	}
}

// readChunks is ReadAt for a reader that bypasses the page cache.
func (r *FileReader) readChunks(buffer []byte, offset int64) error {
	if r.chunk == nil {
		r.chunk = bufferPool.Get().(*[maxWriteBytes]byte)[:0]
	}
	for len(buffer) > 0 {
		start := offset - offset%maxWriteBytes
		if len(r.chunk) == 0 || start != r.chunkOffset {
			r.chunk = r.chunk[:min(maxWriteBytes, r.file.Size-start)]
			r.chunkOffset = start
			if err := r.loadChunk(); err != nil {
				r.chunk = r.chunk[:0]
				return err
			}
		}
		size := copy(buffer, r.chunk[offset-start:])
		buffer = buffer[size:]
		offset += int64(size)
	}
	return nil
}

func (r *FileReader) loadChunk() error {
	r.prepareTransfer(r.handle, r.chunkOffset, len(r.chunk))
	err := r.readFully(r.chunk, r.chunkOffset)
	if err != nil && r.isDirect {
		// Some file systems report the unaligned end of a truncated file as EINVAL. A cached read classifies it.
		r.setDirect(r.handle, false)
		err = r.readFully(r.chunk, r.chunkOffset)
	}
	return err
}

// TakeReadBytes returns the bytes that were read through the page cache since its last call.
func (s *Store) TakeReadBytes() int64 { return s.readBytes.Swap(0) }
