// Package memoryfs lets tests use the file systems of Pebble, which live in memory and can inject
// errors and crashes. The server must not import it.
package memoryfs

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// FS adapts a file system of Pebble to filesystem.FS.
type FS struct{ vfs.FS }

// New returns an empty file system.
func New() FS { return FS{vfs.NewMem()} }

// NewCrashable returns an empty file system that supports CrashClone.
func NewCrashable() FS { return FS{vfs.NewCrashableMem()} }

// CrashClone returns what a power loss would leave of a result of NewCrashable.
func (a FS) CrashClone(config vfs.CrashCloneCfg) FS { return FS{a.FS.(*vfs.MemFS).CrashClone(config)} }

// InjectErrors returns a view of inner that consults injector before each operation.
func InjectErrors(inner FS, injector errorfs.Injector) FS {
	return FS{errorfs.Wrap(inner.FS, injector)}
}

// Create implements filesystem.FS.
func (a FS) Create(path string) (filesystem.File, error) {
	return adaptFile(a.FS.Create(path, vfs.WriteCategoryUnspecified))
}

// Open implements filesystem.FS.
func (a FS) Open(path string) (filesystem.File, error) { return adaptFile(a.FS.Open(path)) }

// OpenReadWrite implements filesystem.FS.
func (a FS) OpenReadWrite(path string) (filesystem.File, error) {
	return adaptFile(a.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
}

// OpenDirect implements filesystem.FS.
func (a FS) OpenDirect(path string) (filesystem.File, error) { return a.OpenReadWrite(path) }

// OpenDirectory implements filesystem.FS.
func (a FS) OpenDirectory(path string) (filesystem.File, error) {
	return adaptFile(a.OpenDir(path))
}

// Stat implements filesystem.FS.
func (a FS) Stat(path string) (fs.FileInfo, error) { return a.FS.Stat(path) }

// GetDiskUsage implements filesystem.FS.
func (a FS) GetDiskUsage(path string) (filesystem.DiskUsage, error) {
	usage, err := a.FS.GetDiskUsage(path)
	return filesystem.DiskUsage{
		AvailableBytes: usage.AvailBytes,
		TotalBytes:     usage.TotalBytes,
		UsedBytes:      usage.UsedBytes,
	}, err
}

type adaptedFile struct{ vfs.File }

func adaptFile(file vfs.File, err error) (filesystem.File, error) {
	if err != nil {
		return nil, err
	}
	return adaptedFile{file}, nil
}

func (a adaptedFile) Stat() (fs.FileInfo, error) { return a.File.Stat() }

func (adaptedFile) SetDirect(bool) {}

func (a adaptedFile) StartWriteback(endOffset int64) error {
	_, err := a.SyncTo(endOffset)
	return err
}
