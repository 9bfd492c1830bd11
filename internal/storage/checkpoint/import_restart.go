package checkpoint

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// ErrPrefixMismatch reports that the kept start of a file was not that of the file in the manifest, or was damaged
// by a power loss. The Import has removed that file, and may Continue.
var ErrPrefixMismatch = errors.New("the resumed file has a wrong checksum")

// receivedFile is a file in the directory of an Import.
type receivedFile struct {
	size     int64
	checksum uint64
	// A copy resumes a file that may be incomplete after prefixBytes, which is otherwise 0.
	prefixBytes int64
	// target is the file that this one is the start of, and hasher has that start. Both are nil if an earlier
	// process has written it.
	target *File
	hasher *xxh3.Hasher
}

func (f receivedFile) isCompleteCopy(listed File) bool {
	return f.target == nil && f.size == listed.Size && f.checksum == listed.Checksum
}

func (f receivedFile) mayBePrefix(listed File) bool {
	isOtherFile := f.target != nil && (f.target.Size != listed.Size || f.target.Checksum != listed.Checksum)
	return f.prefixBytes > 0 && f.size >= MaxChunkBytes && f.size < listed.Size && !isOtherFile
}

// OpenImport returns an Import that has the files which an interrupted one has left at path, if any. It reads them
// all, and removes everything else there. The caller must call Continue next.
func OpenImport(fileSystem filesystem.FS, path string) (*Import, error) {
	opened := newEmptyImport(fileSystem, path)
	names, err := fileSystem.List(path)
	if errors.Is(err, fs.ErrNotExist) {
		return opened, nil
	} else if err != nil {
		return nil, err
	}
	slices.Sort(names)
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, "%d.data", &number); err == nil && name == formatFileName(number) {
			// A file that cannot be read or synced is copied again.
			if file, err := opened.syncFile(number); err == nil {
				opened.receivedFiles[number] = file
				continue
			}
		}
		if err := fileSystem.RemoveAll(filepath.Join(path, name)); err != nil {
			return nil, err
		}
	}
	return opened, nil
}

// syncFile reads the file with number, and makes its content durable.
func (i *Import) syncFile(number uint64) (receivedFile, error) {
	handle, err := i.store.fs.OpenReadWrite(i.store.getFilePath(number))
	if err != nil {
		return receivedFile{}, err
	}
	file, err := hashReceivedFile(handle)
	return file, errors.Join(err, handle.Sync(), handle.Close())
}

// hashReceivedFile reads a file that an earlier process has written. A power loss may have damaged the part after its
// last sync, so the prefix ends there. That of a file without a sync is its whole content, for the checksum to verify.
func hashReceivedFile(source io.Reader) (receivedFile, error) {
	whole := xxh3.New()
	var file receivedFile
	for {
		partBytes, err := io.CopyN(whole, source, importSyncBytes)
		// Bytes that follow a multiple of importSyncBytes were written after its sync.
		if partBytes > 0 && file.size > 0 {
			file.prefixBytes = file.size
		} else if file.size == 0 {
			file.prefixBytes = partBytes
		}
		file.size += partBytes
		if errors.Is(err, io.EOF) {
			file.checksum = whole.Sum64()
			return file, nil
		} else if err != nil {
			return receivedFile{}, err
		}
	}
}

// Suspend closes the incomplete file. Only Continue or Abort may follow.
func (i *Import) Suspend() {
	writer := i.writer
	if writer == nil {
		return
	}
	i.writer, i.isResumedFile = nil, false
	if writer.flushBuffer(); writer.err != nil {
		writer.Abort()
	} else if writer.closeHandle() != nil {
		i.store.removeFile(writer.number)
	} else {
		i.receivedFiles[writer.number] = receivedFile{
			size: writer.size, hasher: writer.hasher, prefixBytes: writer.size, target: &i.remainingFiles[0],
		}
	}
}

// HasData reports whether a later Continue may keep anything.
func (i *Import) HasData() bool { return len(i.receivedFiles) > 0 || i.writer != nil }

// selectRemainingFiles keeps the received files that the manifest lists, and the start of one more.
func (i *Import) selectRemainingFiles() {
	i.remainingFiles = nil
	for _, number := range slices.Sorted(maps.Keys(i.receivedFiles)) {
		// Another source, or one that has replaced its checkpoint, may use a number again.
		received := i.receivedFiles[number]
		listed, isListed := i.store.current.FindFile(number)
		if isListed && received.isCompleteCopy(listed) {
			i.receivedFiles[number] = receivedFile{size: received.size, checksum: received.checksum}
			continue
		}
		delete(i.receivedFiles, number)
		delete(i.rebuiltFiles, number)
		if isListed && i.writer == nil && received.mayBePrefix(listed) && i.resumeWriter(number, received) == nil {
			i.remainingFiles = append(i.remainingFiles, listed)
		} else {
			i.store.removeFile(number)
		}
	}
	for _, file := range i.manifest.Files {
		if _, isComplete := i.receivedFiles[file.Number]; !isComplete && (i.writer == nil || i.writer.number != file.Number) {
			i.remainingFiles = append(i.remainingFiles, file)
		}
	}
}

// appendingFile writes after the existing content of File.
type appendingFile struct {
	filesystem.File
	offset int64
}

func (f *appendingFile) Write(data []byte) (int, error) {
	// The quota of a full volume counts Preallocate, but not WriteAt.
	if err := f.Preallocate(f.offset, int64(len(data))); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return 0, err
	}
	size, err := f.WriteAt(data, f.offset)
	f.offset += int64(size)
	return size, err
}

// copyPrefix continues a file of an earlier process in a new file. That process may have left a hard link to a file of
// the replica's own checkpoint (LinkFiles), which an append would corrupt.
func (i *Import) copyPrefix(number uint64, prefixBytes int64) error {
	fileSystem, prefixPath := i.store.fs, filepath.Join(i.store.path, "prefix")
	if err := fileSystem.Rename(i.store.getFilePath(number), prefixPath); err != nil {
		return err
	}
	defer func() { _ = fileSystem.Remove(prefixPath) }() // Open and OpenImport remove what remains.
	prefix, err := fileSystem.Open(prefixPath)
	if err != nil {
		return err
	}
	defer func() { _ = prefix.Close() }() // Nothing was written, so an error loses nothing.
	writer, err := i.store.createWriter(number)
	if err != nil {
		return err
	}
	if _, err = io.CopyN(writer, prefix, prefixBytes); err == nil {
		err = writer.syncPrefix()
	}
	if err != nil {
		writer.Abort()
		return err
	}
	i.writer, i.isResumedFile = writer, true
	return nil
}

func (i *Import) resumeWriter(number uint64, prefix receivedFile) error {
	if prefix.target == nil {
		return i.copyPrefix(number, prefix.prefixBytes)
	}
	handle, err := i.store.fs.OpenReadWrite(i.store.getFilePath(number))
	if err != nil {
		return err
	}
	i.writer, i.isResumedFile = &FileWriter{
		store: i.store, number: number, handle: &appendingFile{File: handle, offset: prefix.prefixBytes},
		size: prefix.prefixBytes, hasher: prefix.hasher, buffer: bufferPool.Get().(*[maxWriteBytes]byte)[:0],
	}, true
	return nil
}
