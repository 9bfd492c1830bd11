package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// maxWriteBytes bounds one write to the disk, so that the WAL never queues behind a large one.
const maxWriteBytes = 256 << 10

// bufferPool holds buffers that are aligned for direct I/O.
var bufferPool = sync.Pool{New: func() any {
	return (*[maxWriteBytes]byte)(filesystem.NewAlignedBuffer(maxWriteBytes)[:maxWriteBytes])
}}

// FileWriter writes a new file. It buffers, and must end with Finish or Abort.
type FileWriter struct {
	store  *Store
	number uint64
	// handle is nil after Finish or Abort.
	handle filesystem.File
	buffer []byte
	size   int64
	// flushedBytes is the offset of buffer in the file.
	flushedBytes int64
	hasher       *xxh3.Hasher
	cacheMode
	// err is the first failure; all later calls return it.
	err error
}

// CreateFile starts a file, which becomes part of the checkpoint when an Update
// lists the result of Finish.
func (s *Store) CreateFile() (*FileWriter, error) {
	if s.isClosed.Load() {
		return nil, ErrClosed
	}
	if err := s.linkOrigin(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	number := s.nextNumber
	s.nextNumber++
	s.mutex.Unlock()
	return s.createWriter(number)
}

func (s *Store) createWriter(number uint64) (*FileWriter, error) {
	handle, err := s.fs.Create(s.getFilePath(number))
	if err != nil {
		return nil, err
	}
	return &FileWriter{store: s, number: number, handle: handle, hasher: xxh3.New(), buffer: bufferPool.Get().(*[maxWriteBytes]byte)[:0]}, nil
}

// Write appends data, which it neither retains nor modifies.
func (w *FileWriter) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) && w.err == nil {
		size := min(len(data)-written, maxWriteBytes-len(w.buffer))
		w.buffer = append(w.buffer, data[written:written+size]...)
		written += size
		if len(w.buffer) == maxWriteBytes {
			w.flushBuffer()
			w.startWriteback()
		}
	}
	w.size += int64(written)
	return written, w.err
}

func (w *FileWriter) flushBuffer() {
	if w.err == nil && len(w.buffer) > 0 {
		_, _ = w.hasher.Write(w.buffer) // Write never fails.
		w.prepareTransfer(w.handle, w.flushedBytes, len(w.buffer))
		w.flushedBytes += int64(len(w.buffer))
		_, w.err = w.handle.Write(w.buffer)
		w.buffer = w.buffer[:0]
	}
}

// startWriteback submits the cached bytes to the disk, which also keeps the final fsync short.
func (w *FileWriter) startWriteback() {
	if w.err == nil && !w.isDirect {
		w.err = w.handle.StartWriteback(w.flushedBytes)
	}
}

// syncPrefix makes the name of the file and the bytes that Write has accepted durable.
func (w *FileWriter) syncPrefix() error {
	if w.flushBuffer(); w.err == nil {
		w.err = w.handle.Sync()
	}
	if w.err == nil {
		w.err = durable.SyncDirectory(w.store.fs, w.store.path)
	}
	return w.err
}

// Finish makes the file and its name durable. On failure it deletes the file.
func (w *FileWriter) Finish(description []byte) (File, error) {
	if w.handle == nil {
		return File{}, w.err
	}
	w.flushBuffer()
	err := w.err
	if err == nil {
		err = w.handle.Sync()
	}
	if err = errors.Join(err, w.closeHandle()); err == nil {
		err = durable.SyncDirectory(w.store.fs, w.store.path)
	}
	if err != nil {
		w.store.removeFile(w.number)
		return File{}, fmt.Errorf("write %s: %w", w.store.getFilePath(w.number), err)
	}
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	if _, isImported := w.store.referenceCounts[w.number]; !isImported {
		w.store.referenceCounts[w.number] = 0
	}
	return File{Number: w.number, Size: w.size, Checksum: w.hasher.Sum64(), Description: description}, nil
}

// Abort deletes the file. It does nothing after Finish, so it may be deferred.
func (w *FileWriter) Abort() {
	if w.handle != nil {
		_ = w.closeHandle() // The content is discarded.
		w.store.removeFile(w.number)
	}
}

func (w *FileWriter) closeHandle() error {
	handle := w.handle
	bufferPool.Put((*[maxWriteBytes]byte)(w.buffer[:maxWriteBytes]))
	w.handle, w.buffer, w.err = nil, nil, fs.ErrClosed
	return handle.Close()
}
