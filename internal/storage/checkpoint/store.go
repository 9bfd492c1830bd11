// Package checkpoint stores the durable state of one replica: a directory with
// immutable files, and one manifest that lists them and is replaced atomically.
//
// Invariants:
//   - A file is durable before a manifest lists it.
//   - A file is deleted only when no Version holds it, and no manifest that a
//     restart could find lists it.
//   - A closed Store deletes nothing.
//
// Store and Version are safe for concurrent use; FileWriter, FileReader and Import
// are not. Only Store.Acquire, Store.Close and Version.Branch never wait for I/O.
package checkpoint

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// ErrClosed reports the use of a closed Store.
var ErrClosed = errors.New("checkpoint store is closed")

const (
	manifestName    = "manifest"
	manifestVersion = 1
)

// Store is the checkpoint directory of one replica.
type Store struct {
	fs       filesystem.FS
	path     string
	isClosed atomic.Bool
	// readBytes is the next result of TakeReadBytes.
	readBytes atomic.Int64
	branchState

	// updateMutex serializes Update, and guards uncertainFiles.
	updateMutex sync.Mutex
	// uncertainFiles were added by failed updates, whose manifests a restart might
	// find. Each entry holds a reference until the next successful update.
	uncertainFiles []File

	// mutex guards the fields below and Version.referenceCount. It is never held
	// during I/O.
	mutex      sync.Mutex
	current    *Version
	nextNumber uint64
	// referenceCounts has an entry for each finished file; the count is 0 until the
	// first Update that lists the file.
	referenceCounts map[uint64]int
}

// Create durably replaces whatever is at path with a checkpoint that has no files.
func Create(fileSystem filesystem.FS, path string, manifest Manifest) (*Store, error) {
	if len(manifest.Files) != 0 {
		return nil, fmt.Errorf("create checkpoint %s: the manifest lists %d files; it must list none", path, len(manifest.Files))
	}
	pending, err := NewImport(fileSystem, path, &manifest)
	if err != nil {
		return nil, err
	}
	return pending.Finish()
}

// Open opens the checkpoint at path, and removes the files that its manifest does
// not list. A missing or damaged manifest, a missing file and a file of the wrong
// size yield an error that wraps codec.ErrCorrupt. Open does not read the files.
func Open(fileSystem filesystem.FS, path string) (*Store, error) {
	return OpenWithOptionalFiles(fileSystem, path, nil)
}

// OpenWithOptionalFiles is Open, but does not check the files for which isOptional, which may be nil, returns true.
// A read of such a file reports its corruption instead.
func OpenWithOptionalFiles(fileSystem filesystem.FS, path string, isOptional func(File) bool) (*Store, error) {
	encoded, err := durable.ReadFile(fileSystem, filepath.Join(path, manifestName), manifestVersion)
	if err != nil {
		return nil, classifyMissing(err)
	}
	manifest, err := DecodeManifest(encoded)
	if err != nil {
		return nil, fmt.Errorf("open checkpoint %s: %w", path, err)
	}
	store := newStore(fileSystem, path, manifest)
	for _, file := range manifest.Files {
		if isOptional != nil && isOptional(file) {
			continue
		}
		filePath := store.getFilePath(file.Number)
		info, err := fileSystem.Stat(filePath)
		if err != nil {
			return nil, classifyMissing(err)
		}
		if info.Size() != file.Size {
			return nil, fmt.Errorf("%w: %s has %d bytes, expected %d", codec.ErrCorrupt, filePath, info.Size(), file.Size)
		}
	}
	// The previous process may have renamed the manifest without syncing. It must be
	// durable before the files of its predecessor are removed.
	if err := durable.SyncDirectory(fileSystem, path); err != nil {
		return nil, err
	}
	if err := store.removeUnlistedFiles(manifest); err != nil {
		return nil, err
	}
	return store, nil
}

func newStore(fileSystem filesystem.FS, path string, manifest *Manifest) *Store {
	store := &Store{fs: fileSystem, path: path, nextNumber: 1, referenceCounts: map[uint64]int{}}
	store.current = newVersion(store, manifest)
	for _, file := range manifest.Files {
		store.referenceCounts[file.Number] = 1
		store.nextNumber = max(store.nextNumber, file.Number+1)
	}
	return store
}

// classifyMissing makes the absence of a file that must exist a corruption error.
func classifyMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	}
	return err
}

func formatFileName(number uint64) string { return fmt.Sprintf("%08d.data", number) }

func (s *Store) getFilePath(number uint64) string {
	return filepath.Join(s.path, formatFileName(number))
}

func (s *Store) removeUnlistedFiles(manifest *Manifest) error {
	names, err := s.fs.List(s.path)
	if err != nil {
		return err
	}
	isListed := map[string]bool{manifestName: true}
	for _, file := range manifest.Files {
		isListed[formatFileName(file.Number)] = true
	}
	slices.Sort(names)
	for _, name := range names {
		if !isListed[name] {
			if err := s.fs.RemoveAll(filepath.Join(s.path, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// Update calls change with a copy of the manifest, and installs the result
// atomically and durably. Updates are serialized. Files that change drops are
// deleted once no Version holds them. change may replace State, but must not modify its bytes.
//
// After an error Acquire still returns the old manifest, and a restart finds the
// old or the new one. The next successful Update deletes the files that change
// added, unless it lists them too.
func (s *Store) Update(change func(*Manifest)) error {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	if s.isClosed.Load() {
		return ErrClosed
	}
	if err := s.linkOrigin(); err != nil {
		return err
	}
	previous := s.current // Only Update changes it.
	manifest := previous.Manifest.cloneManifest()
	change(manifest)
	if err := s.retainFiles(manifest); err != nil {
		return fmt.Errorf("update checkpoint %s: %w", s.path, err)
	}
	if err := s.writeManifest(manifest); err != nil {
		s.keepUncertainFiles(manifest.Files)
		return err
	}
	next := newVersion(s, manifest)
	s.mutex.Lock()
	s.current = next
	s.mutex.Unlock()
	previous.Release()
	s.releaseFiles(s.uncertainFiles)
	s.uncertainFiles = nil
	return nil
}

func (s *Store) writeManifest(manifest *Manifest) error {
	return durable.WriteEncoded(s.fs, filepath.Join(s.path, manifestName), manifestVersion, manifest.appendEncoding)
}

// keepUncertainFiles takes over one reference to each of files, and keeps at most
// one per file however often updates fail.
func (s *Store) keepUncertainFiles(files []File) {
	var duplicates []File
	isUncertain := make(map[uint64]bool, len(s.uncertainFiles))
	for _, file := range s.uncertainFiles {
		isUncertain[file.Number] = true
	}
	for _, file := range files {
		if !isUncertain[file.Number] {
			s.uncertainFiles = append(s.uncertainFiles, file)
		} else {
			duplicates = append(duplicates, file)
		}
	}
	s.releaseFiles(duplicates)
}

// retainFiles adds a reference to each file of manifest, or to none on failure.
func (s *Store) retainFiles(manifest *Manifest) error {
	if err := manifest.validateFiles(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range manifest.Files {
		if _, exists := s.referenceCounts[file.Number]; !exists {
			return fmt.Errorf("file %d is unfinished or deleted", file.Number)
		}
	}
	for _, file := range manifest.Files {
		s.referenceCounts[file.Number]++
	}
	return nil
}

// releaseFiles drops a reference to each of files, and deletes the unreferenced ones.
func (s *Store) releaseFiles(files []File) {
	var obsoleteNumbers []uint64
	s.mutex.Lock()
	for _, file := range files {
		if s.referenceCounts[file.Number]--; s.referenceCounts[file.Number] == 0 {
			delete(s.referenceCounts, file.Number)
			obsoleteNumbers = append(obsoleteNumbers, file.Number)
		}
	}
	s.mutex.Unlock()
	for _, number := range obsoleteNumbers {
		s.removeFile(number)
	}
}

// LinkFiles returns files of origin, a version of any store, as finished files of s with new numbers.
func (s *Store) LinkFiles(origin *Version, files []File) (linked []File, err error) {
	if err := s.linkOrigin(); err != nil {
		return nil, err
	}
	for _, file := range files {
		s.mutex.Lock()
		number := s.nextNumber
		s.nextNumber++
		s.referenceCounts[number] = 0
		s.mutex.Unlock()
		err = origin.linkFile(file.Number, s.getFilePath(number))
		file.Number = number
		if linked = append(linked, file); err != nil {
			break
		}
	}
	if err == nil {
		err = durable.SyncDirectory(s.fs, s.path)
	}
	if err != nil {
		s.DiscardFiles(linked)
		return nil, err
	}
	return linked, nil
}

// DiscardFiles deletes finished files that were never passed to Update.
func (s *Store) DiscardFiles(files []File) {
	s.mutex.Lock()
	for _, file := range files {
		s.referenceCounts[file.Number]++
	}
	s.mutex.Unlock()
	s.releaseFiles(files)
}

// removeFile deletes a file that no manifest lists. A failure only costs space
// until the next Open.
func (s *Store) removeFile(number uint64) {
	if !s.isClosed.Load() {
		_ = s.fs.Remove(s.getFilePath(number))
	}
}

// Acquire returns the current version, which the caller must release once. It is
// safe on an event loop.
func (s *Store) Acquire() *Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current.referenceCount++
	return s.current
}

// Close makes later calls of Update and CreateFile fail with ErrClosed. It does not
// wait for calls in progress, so the path must not be reused while one may run.
// Versions stay readable until the directory is removed.
func (s *Store) Close() { s.isClosed.Store(true) }

// GetManifest returns the current manifest, which is immutable. It does no I/O, and keeps no file.
func (s *Store) GetManifest() *Manifest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current.Manifest
}

// GetSizeBytes returns the size of the files in the current manifest. It does no I/O.
func (s *Store) GetSizeBytes() (sizeBytes int64) {
	for _, file := range s.GetManifest().Files {
		sizeBytes += file.Size
	}
	return sizeBytes
}
