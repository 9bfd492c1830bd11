package checkpoint

import (
	"fmt"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// MaxChunkBytes bounds the chunks that an Import asks for.
const MaxChunkBytes = 1 << 20

// Import receives a copy of another replica's checkpoint, chunk by chunk. The
// manifest is written last, so Open rejects an incomplete copy. After any error the
// caller must call Abort.
type Import struct {
	store    *Store
	manifest *Manifest
	// remainingFiles starts with the file that writer, if not nil, is writing.
	remainingFiles []File
	writer         *FileWriter
	isFinished     bool
}

// NewImport replaces whatever is at path with an empty directory for manifest.
func NewImport(fileSystem filesystem.FS, path string, manifest *Manifest) (*Import, error) {
	if err := manifest.validateFiles(); err != nil {
		return nil, fmt.Errorf("import checkpoint %s: %w", path, err)
	}
	if err := fileSystem.RemoveAll(path); err != nil {
		return nil, err
	}
	if err := durable.CreateDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	manifest = manifest.cloneManifest()
	return &Import{store: newStore(fileSystem, path, manifest), manifest: manifest, remainingFiles: manifest.Files}, nil
}

// Continue makes a complete, unfinished import go on to manifest, a later one of the same
// source. It keeps the files that both have.
func (i *Import) Continue(manifest *Manifest) error {
	if err := manifest.validateFiles(); err != nil {
		return fmt.Errorf("import checkpoint %s: %w", i.store.path, err)
	}
	previous := i.store
	i.manifest = manifest.cloneManifest()
	i.store, i.remainingFiles = newStore(previous.fs, previous.path, i.manifest), nil
	// A source that has replaced its checkpoint may use a number again.
	hasFile := func(version *Version, file File) bool {
		listed, isListed := version.FindFile(file.Number)
		return isListed && listed.Size == file.Size && listed.Checksum == file.Checksum
	}
	for _, file := range previous.current.Manifest.Files {
		if !hasFile(i.store.current, file) {
			previous.removeFile(file.Number)
		}
	}
	for _, file := range i.manifest.Files {
		if !hasFile(previous.current, file) {
			i.remainingFiles = append(i.remainingFiles, file)
		}
	}
	return nil
}

// CheckSpace applies Store.CheckSpace to the rest of the copy.
func (i *Import) CheckSpace() error {
	_, offset, _, _ := i.GetNextChunk()
	remainingBytes := -offset
	for _, file := range i.remainingFiles {
		remainingBytes += file.Size
	}
	return i.store.CheckSpace(remainingBytes)
}

// GetNextChunk returns the part of a file that WriteChunk expects next. The size is
// 0 for an empty file.
func (i *Import) GetNextChunk() (number uint64, offset int64, size int, isDone bool) {
	if len(i.remainingFiles) == 0 {
		return 0, 0, 0, true
	}
	if i.writer != nil {
		offset = i.writer.size
	}
	file := i.remainingFiles[0]
	return file.Number, offset, int(min(file.Size-offset, MaxChunkBytes)), false
}

// Chunk is a part of a file.
type Chunk struct {
	Number uint64
	Offset int64
	Size   int
}

// ListNextChunks returns up to maxCount results of GetNextChunk in advance. It stops once they
// have maxBytes, and returns none at the end.
func (i *Import) ListNextChunks(maxCount, maxBytes int) (chunks []Chunk) {
	_, offset, _, _ := i.GetNextChunk()
	for files := i.remainingFiles; len(files) > 0 && len(chunks) < maxCount && maxBytes > 0; {
		size := int(min(files[0].Size-offset, MaxChunkBytes))
		chunks, maxBytes = append(chunks, Chunk{Number: files[0].Number, Offset: offset, Size: size}), maxBytes-size
		if offset += int64(size); offset == files[0].Size {
			files, offset = files[1:], 0
		}
	}
	return chunks
}

// WriteChunk stores the chunk that GetNextChunk describes. At the end of a file, a
// checksum mismatch wraps codec.ErrCorrupt.
func (i *Import) WriteChunk(data []byte) error {
	number, offset, size, isDone := i.GetNextChunk()
	if isDone || len(data) != size {
		return fmt.Errorf("import checkpoint %s: chunk at offset %d of file %d has %d bytes, expected %d",
			i.store.path, offset, number, len(data), size)
	}
	if i.writer == nil {
		writer, err := i.store.createWriter(number)
		if err != nil {
			return err
		}
		i.writer = writer
	}
	expected := i.remainingFiles[0]
	if _, err := i.writer.Write(data); err != nil || i.writer.size < expected.Size {
		return err
	}
	file, err := i.writer.Finish(nil)
	if err != nil {
		return err
	}
	if err := i.store.compareChecksum(expected, file.Checksum); err != nil {
		return err
	}
	i.writer, i.remainingFiles = nil, i.remainingFiles[1:]
	return nil
}

// Finish makes the copy durable, and returns its Store.
func (i *Import) Finish() (*Store, error) {
	if len(i.remainingFiles) != 0 {
		return nil, fmt.Errorf("import checkpoint %s: %d files are incomplete", i.store.path, len(i.remainingFiles))
	}
	if err := i.store.writeManifest(i.manifest); err != nil {
		return nil, err
	}
	i.isFinished = true
	return i.store, nil
}

// Abort removes the directory as far as it can. It does nothing after a successful
// Finish, so it may be deferred.
func (i *Import) Abort() {
	if i.isFinished {
		return
	}
	if i.writer != nil {
		i.writer.Abort()
	}
	_ = i.store.fs.RemoveAll(i.store.path) // A later import replaces what remains.
}
