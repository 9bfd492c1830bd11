package checkpoint

import (
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// Version is one manifest of a Store. Its files exist until it is released.
type Version struct {
	// Manifest is immutable.
	Manifest       *Manifest
	store          *Store
	referenceCount int
	// fileIndexes maps the number of each file to its index in Manifest.Files.
	fileIndexes map[uint64]int
}

func newVersion(store *Store, manifest *Manifest) *Version {
	version := &Version{Manifest: manifest, store: store, referenceCount: 1, fileIndexes: make(map[uint64]int, len(manifest.Files))}
	for index, file := range manifest.Files {
		version.fileIndexes[file.Number] = index
	}
	return version
}

// FindFile returns the file with number, if the manifest lists it.
func (v *Version) FindFile(number uint64) (_ File, isListed bool) {
	if index, isListed := v.fileIndexes[number]; isListed {
		return v.Manifest.Files[index], true
	}
	return File{}, false
}

// Release ends one Acquire. It may delete files, so it must run on a worker.
func (v *Version) Release() {
	v.store.mutex.Lock()
	v.referenceCount--
	referenceCount := v.referenceCount
	v.store.mutex.Unlock()
	if referenceCount < 0 {
		panic(fmt.Sprintf("checkpoint %s: version at index %d was released too often", v.store.path, v.Manifest.Index))
	}
	if referenceCount == 0 {
		v.store.releaseFiles(v.Manifest.Files)
	}
}

// ReadFileAt fills buffer from offset of a file. It does not verify the content.
func (v *Version) ReadFileAt(number uint64, buffer []byte, offset int64) error {
	reader, err := v.OpenFile(number)
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.ReadAt(buffer, offset)
}

// ReadFile returns a whole file. A checksum mismatch wraps codec.ErrCorrupt.
func (v *Version) ReadFile(number uint64) ([]byte, error) {
	reader, err := v.OpenFile(number)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content := make([]byte, reader.file.Size)
	if err := reader.ReadAt(content, 0); err != nil {
		return nil, err
	}
	if err := v.store.compareChecksum(reader.file, xxh3.Hash(content)); err != nil {
		return nil, err
	}
	return content, nil
}

// VerifyFile reads a whole file. A checksum mismatch wraps codec.ErrCorrupt.
func (v *Version) VerifyFile(number uint64) error {
	reader, err := v.OpenFile(number)
	if err != nil {
		return err
	}
	defer reader.Close()
	hasher := xxh3.New()
	size := reader.file.Size
	buffer := bufferPool.Get().(*[maxWriteBytes]byte)
	defer bufferPool.Put(buffer)
	for offset := int64(0); offset < size; offset += maxWriteBytes {
		chunk := buffer[:min(size-offset, maxWriteBytes)]
		if err := reader.ReadAt(chunk, offset); err != nil {
			return err
		}
		_, _ = hasher.Write(chunk) // Write never fails.
	}
	return v.store.compareChecksum(reader.file, hasher.Sum64())
}

func (s *Store) compareChecksum(expected File, checksum uint64) error {
	if checksum != expected.Checksum {
		return fmt.Errorf("%w: %s has checksum %016x, expected %016x",
			codec.ErrCorrupt, s.getFilePath(expected.Number), checksum, expected.Checksum)
	}
	return nil
}

// FileReader reads one file, and holds a file descriptor until Close.
type FileReader struct {
	handle filesystem.File
	file   File
	path   string
	store  *Store
	cacheMode
	// chunk holds the bytes at chunkOffset. It is nil until a read bypasses the page cache.
	chunk       []byte
	chunkOffset int64
}

// OpenFile opens a file of the version. A missing file wraps codec.ErrCorrupt, or
// ErrClosed if the store is closed, because its directory may have been removed.
func (v *Version) OpenFile(number uint64) (*FileReader, error) {
	file, isListed := v.FindFile(number)
	if !isListed {
		return nil, fmt.Errorf("checkpoint %s at index %d has no file %d", v.store.path, v.Manifest.Index, number)
	}
	reader := &FileReader{file: file, store: v.store}
	err := v.store.useFile(number, func(path string) (err error) {
		reader.path = path
		reader.handle, err = v.store.fs.Open(path)
		return err
	})
	if err != nil {
		if v.store.isClosed.Load() {
			return nil, fmt.Errorf("%w: %w", ErrClosed, err)
		}
		return nil, classifyMissing(err)
	}
	return reader, nil
}

// ReadAt fills buffer from offset. A truncated file wraps codec.ErrCorrupt.
func (r *FileReader) ReadAt(buffer []byte, offset int64) error {
	if offset < 0 || int64(len(buffer)) > r.file.Size-offset {
		return fmt.Errorf("read of %d bytes at offset %d is outside %s, which has %d bytes", len(buffer), offset, r.path, r.file.Size)
	}
	if r.bypassesCache {
		return r.readChunks(buffer, offset)
	}
	r.store.readBytes.Add(int64(len(buffer)))
	return r.readFully(buffer, offset)
}

func (r *FileReader) readFully(buffer []byte, offset int64) error {
	size, err := r.handle.ReadAt(buffer, offset)
	switch {
	case size == len(buffer) && (err == nil || errors.Is(err, io.EOF)):
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s ends before offset %d, expected %d bytes", codec.ErrCorrupt, r.path, offset+int64(len(buffer)), r.file.Size)
	default:
		return fmt.Errorf("read %s at offset %d: %w", r.path, offset, err)
	}
}

// Close releases the file descriptor.
func (r *FileReader) Close() {
	_ = r.handle.Close() // Nothing was written, so an error loses nothing.
	if r.chunk != nil {
		bufferPool.Put((*[maxWriteBytes]byte)(r.chunk[:maxWriteBytes]))
		r.chunk = nil
	}
}
