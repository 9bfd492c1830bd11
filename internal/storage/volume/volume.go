// Package volume wraps the file system of a data directory. It keeps a ballast of preallocated space
// for the writes that free space.
package volume

import (
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// Volume is a filesystem.FS. It is safe for concurrent use.
type Volume struct {
	filesystem.FS
	path string

	// ballastMutex guards the ballast files and the two fields that follow it.
	ballastMutex     sync.Mutex
	ballastFileCount int
	isBallastLoaded  bool
	// quota is set while RunWithBallast has released the ballast.
	quota atomic.Pointer[writeQuota]
}

// New returns the Volume of the data directory at path. It does no I/O.
func New(fileSystem filesystem.FS, path string) *Volume { return &Volume{FS: fileSystem, path: path} }

// Create implements filesystem.FS.
func (v *Volume) Create(path string) (filesystem.File, error) { return v.openFile(v.FS.Create, path) }

// Open implements filesystem.FS.
func (v *Volume) Open(path string) (filesystem.File, error) { return v.openFile(v.FS.Open, path) }

// OpenReadWrite implements filesystem.FS.
func (v *Volume) OpenReadWrite(path string) (filesystem.File, error) {
	return v.openFile(v.FS.OpenReadWrite, path)
}

// DisableCopyOnWrite applies filesystem.DisableCopyOnWrite to the wrapped file system.
func (v *Volume) DisableCopyOnWrite(directory string) { filesystem.DisableCopyOnWrite(v.FS, directory) }

// SpreadSubdirectories applies filesystem.SpreadSubdirectories to the wrapped file system.
func (v *Volume) SpreadSubdirectories(directory string) {
	filesystem.SpreadSubdirectories(v.FS, directory)
}

type volumeFile struct {
	filesystem.File
	volume *Volume
	path   string
}

func (v *Volume) openFile(open func(path string) (filesystem.File, error), path string) (filesystem.File, error) {
	file, err := open(path)
	if err != nil {
		return nil, err
	}
	return &volumeFile{File: file, volume: v, path: path}, nil
}

func (v *Volume) getPath(name string) string { return filepath.Join(v.path, name) }
