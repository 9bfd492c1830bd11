package checkpoint

import (
	"fmt"
	"io"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// MaxChunkBytes bounds the chunks that an Import asks for.
const MaxChunkBytes = 1 << 20

// importSyncBytes is the distance between the offsets at which an incomplete file is synced. It bounds what a power
// loss takes from a copy, and is a multiple of MaxChunkBytes.
const importSyncBytes = 4 << 20

// Import receives a copy of another replica's checkpoint, chunk by chunk. The
// manifest is written last, so Open rejects an incomplete copy. After any error the
// caller must call Abort, unless that error is ErrPrefixMismatch.
type Import struct {
	store    *Store
	manifest *Manifest
	// remainingFiles starts with the file that writer, if not nil, is writing.
	remainingFiles []File
	writer         *FileWriter
	isFinished     bool
	// receivedFiles holds the files in the directory by number, except that of writer.
	receivedFiles map[uint64]receivedFile
	// isResumedFile is set if the start of the file of writer is from an earlier attempt.
	isResumedFile bool
	// rebuiltFiles holds the actual content of each received file that rebuild has written. receivedFiles
	// has the size and the checksum of the original, so that Continue keeps it.
	rebuiltFiles map[uint64]File
	rebuild      RebuildFunc
}

// CorruptFile is a received file whose Content does not match its checksum.
type CorruptFile struct {
	File
	Content io.ReaderAt
}

// RebuildFunc writes a file that is equivalent to corrupt, and returns the result of writer.Finish.
type RebuildFunc func(corrupt CorruptFile, writer *FileWriter) (File, error)

// SetRebuild makes WriteChunk call rebuild, unless it is nil, for a file with a wrong checksum.
func (i *Import) SetRebuild(rebuild RebuildFunc) { i.rebuild = rebuild }

// NewImport replaces whatever is at path with an empty directory for manifest.
func NewImport(fileSystem filesystem.FS, path string, manifest *Manifest) (*Import, error) {
	if err := manifest.validateFiles(); err != nil {
		return nil, fmt.Errorf("import checkpoint %s: %w", path, err)
	}
	if err := fileSystem.RemoveAll(path); err != nil {
		return nil, err
	}
	created := newEmptyImport(fileSystem, path)
	return created, created.Continue(manifest)
}

func newEmptyImport(fileSystem filesystem.FS, path string) *Import {
	return &Import{
		store: newStore(fileSystem, path, new(Manifest)), receivedFiles: make(map[uint64]receivedFile), rebuiltFiles: make(map[uint64]File),
	}
}

// Continue makes an unfinished import go on to manifest. It keeps what it has of the files that manifest lists.
func (i *Import) Continue(manifest *Manifest) error {
	if err := manifest.validateFiles(); err != nil {
		return fmt.Errorf("import checkpoint %s: %w", i.store.path, err)
	}
	i.Suspend()
	if i.manifest == nil {
		if err := durable.CreateDirectory(i.store.fs, i.store.path); err != nil {
			return err
		}
	}
	i.manifest = manifest.cloneManifest()
	i.store = newStore(i.store.fs, i.store.path, i.manifest)
	i.selectRemainingFiles()
	return nil
}

// CountMissingBytes returns the size of the files that Continue would fetch for manifest after a complete copy.
func (i *Import) CountMissingBytes(manifest *Manifest) (byteCount int64) {
	for _, file := range manifest.Files {
		if received, isReceived := i.receivedFiles[file.Number]; !isReceived || !received.isCompleteCopy(file) {
			byteCount += file.Size
		}
	}
	return byteCount
}

// CheckSpace applies Store.CheckSpace to the rest of the copy.
func (i *Import) CheckSpace() error {
	_, remainingBytes := i.GetByteCounts()
	return i.store.CheckSpace(remainingBytes)
}

// GetByteCounts divides the size of the files in the manifest into the written part and the rest.
func (i *Import) GetByteCounts() (writtenBytes, remainingBytes int64) {
	_, offset, _, _ := i.GetNextChunk()
	remainingBytes = -offset
	for _, file := range i.remainingFiles {
		remainingBytes += file.Size
	}
	for _, file := range i.manifest.Files {
		writtenBytes += file.Size
	}
	return writtenBytes - remainingBytes, remainingBytes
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
// checksum mismatch wraps codec.ErrCorrupt, unless the file is rebuilt.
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
	if _, err := i.writer.Write(data); err != nil {
		return err
	}
	if i.writer.size < expected.Size {
		if offset/importSyncBytes < i.writer.size/importSyncBytes {
			return i.writer.syncPrefix()
		}
		return nil
	}
	file, err := i.writer.Finish(nil)
	if err != nil {
		return err
	}
	isResumed := i.isResumedFile
	i.writer, i.isResumedFile = nil, false
	if isResumed && file.Checksum != expected.Checksum {
		i.store.removeFile(number)
		return fmt.Errorf("import checkpoint %s: file %d: %w", i.store.path, number, ErrPrefixMismatch)
	}
	if err := i.store.compareChecksum(expected, file.Checksum); err != nil {
		if i.rebuild == nil {
			return err
		}
		if rebuildErr := i.rebuildFile(expected); rebuildErr != nil {
			return fmt.Errorf("%w; rebuild that file: %w", err, rebuildErr)
		}
	}
	i.remainingFiles = i.remainingFiles[1:]
	i.receivedFiles[number] = receivedFile{size: expected.Size, checksum: expected.Checksum}
	return nil
}

func (i *Import) rebuildFile(corrupt File) error {
	path := i.store.getFilePath(corrupt.Number)
	content, err := i.store.fs.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = content.Close() }()
	if err := i.store.fs.Remove(path); err != nil {
		return err
	}
	writer, err := i.store.createWriter(corrupt.Number)
	if err != nil {
		return err
	}
	defer writer.Abort()
	rebuilt, err := i.rebuild(CorruptFile{File: corrupt, Content: content}, writer)
	if err == nil {
		i.rebuiltFiles[corrupt.Number] = rebuilt
	}
	return err
}

// LinkFiles adds files of origin to the copy, as hard links with new numbers. Only Finish or Abort may follow.
// A missing file wraps codec.ErrCorrupt.
func (i *Import) LinkFiles(origin *Version, files []File) error {
	linked, err := i.store.LinkFiles(origin, files)
	if err != nil {
		return err
	}
	i.manifest.Files = append(i.manifest.Files, linked...)
	i.store = newStore(i.store.fs, i.store.path, i.manifest)
	return nil
}

// Finish makes the copy durable, and returns its Store.
func (i *Import) Finish() (*Store, error) {
	if len(i.remainingFiles) != 0 {
		return nil, fmt.Errorf("import checkpoint %s: %d files are incomplete", i.store.path, len(i.remainingFiles))
	}
	for index, listed := range i.manifest.Files {
		if rebuilt, isRebuilt := i.rebuiltFiles[listed.Number]; isRebuilt {
			i.manifest.Files[index] = rebuilt
		}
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
