package checkpoint

import (
	"fmt"
	"sync"

	"github.com/muralto/cutline/internal/platform/durable"
	"github.com/muralto/cutline/internal/platform/filesystem"
)

// A branch is a Store that starts with the files of another one. It is usable at once,
// and reads them where they are. Its first write creates its directory, with hard links.

type branchState struct {
	// originMutex is held during I/O, so it is taken only on workers.
	originMutex sync.RWMutex
	// origin holds the files until they are linked; then it is nil.
	origin *Version
}

// Branch returns a Store at path whose manifest equals that of v. It takes over the
// caller's reference to v, and does no I/O. Nothing exists at path until the first
// CreateFile or Update. If the branch may be closed before that, call ReleaseOrigin.
func (v *Version) Branch(path string) *Store {
	branch := newStore(v.store.fs, path, v.Manifest)
	branch.origin = v
	return branch
}

// ReleaseOrigin lets the origin of a closed branch delete the shared files. It must run on a worker.
func (s *Store) ReleaseOrigin() {
	s.originMutex.Lock()
	defer s.originMutex.Unlock()
	s.releaseOrigin()
}

func (s *Store) releaseOrigin() {
	if s.origin != nil {
		s.origin.Release()
		s.origin = nil
	}
}

// useFile calls use with the path at which a file exists during the call.
func (s *Store) useFile(number uint64, use func(path string) error) error {
	s.originMutex.RLock()
	defer s.originMutex.RUnlock()
	if s.origin != nil {
		return s.origin.store.useFile(number, use)
	}
	return use(s.getFilePath(number))
}

// linkFile creates newPath as a hard link to a file of v. A missing file wraps codec.ErrCorrupt.
func (v *Version) linkFile(number uint64, newPath string) error {
	err := v.store.useFile(number, func(path string) error { return filesystem.LinkOrCopy(v.store.fs, path, newPath) })
	if err != nil {
		return fmt.Errorf("link file %d of %s to %s: %w", number, v.store.path, newPath, classifyMissing(err))
	}
	return nil
}

// linkOrigin creates the directory of a branch, unless it exists. A missing file wraps codec.ErrCorrupt.
func (s *Store) linkOrigin() error {
	s.originMutex.Lock()
	defer s.originMutex.Unlock()
	if s.origin == nil {
		return nil
	}
	if err := s.fs.RemoveAll(s.path); err != nil {
		return err
	}
	if err := durable.CreateDirectory(s.fs, s.path); err != nil {
		return err
	}
	for _, file := range s.origin.Manifest.Files {
		if err := s.origin.linkFile(file.Number, s.getFilePath(file.Number)); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(s.fs, s.path); err != nil {
		return err
	}
	s.releaseOrigin()
	return nil
}
