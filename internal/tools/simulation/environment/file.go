package environment

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/platform/filesystem"
)

// file is an open file or directory. It implements filesystem.File. The mutex of the disk
// protects its fields, except offset: as with Write, calls of Read must not overlap.
type file struct {
	fileSystem *FileSystem
	node       *inode
	name       string
	offset     int64
	isWritable bool
	isDirect   bool
	holdsLock  bool
	isClosed   bool
}

// runOperation calls perform with the mutex of the disk and with the injected error,
// if any, unless the file is closed or the process has crashed.
func (f *file) runOperation(operation Operation, action string, perform func(injected error) error) error {
	f.fileSystem.disk.mutex.Lock()
	defer f.fileSystem.disk.mutex.Unlock()
	err := fs.ErrClosed
	if !f.isClosed {
		if err = f.fileSystem.startOperation(operation, f.name); !errors.Is(err, ErrCrashed) {
			err = perform(err)
		}
	}
	return wrapError(action, f.name, err)
}

func (f *file) Close() error {
	return f.runOperation(0, "close", func(error) error {
		if f.isClosed = true; f.holdsLock {
			delete(f.fileSystem.locked, f.node)
		}
		return nil
	})
}

func (f *file) Read(buffer []byte) (int, error) {
	size, err := f.ReadAt(buffer, f.offset)
	if f.offset += int64(size); size > 0 {
		return size, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (size int, err error) {
	err = f.runOperation(OperationRead, "read", func(injected error) error {
		switch {
		case injected != nil:
			return injected
		case f.node.isDirectory():
			return syscall.EISDIR
		case offset < 0:
			return syscall.EINVAL
		}
		size = f.node.readBytes(buffer, offset)
		f.fileSystem.disk.transferCounts.readBytes += int64(size)
		return nil
	})
	if err == nil && size < len(buffer) {
		err = io.EOF
	}
	return size, err
}

func (f *file) Write(data []byte) (int, error) {
	size, err := f.WriteAt(data, f.offset)
	f.offset += int64(size)
	return size, err
}

func (f *file) WriteAt(data []byte, offset int64) (size int, err error) {
	err = f.runOperation(OperationWrite, "write", func(failure error) error {
		switch {
		case !f.isWritable:
			return syscall.EBADF
		case offset < 0, f.isDirect && (offset%filesystem.BlockBytes != 0 || len(data)%filesystem.BlockBytes != 0):
			return syscall.EINVAL
		case len(data) == 0:
			return failure
		}
		disk, end := f.fileSystem.disk, offset+int64(len(data))
		if failure != nil {
			end = (offset + disk.random.Int64N(int64(len(data)))) / SectorBytes * SectorBytes
		}
		if limit := f.node.cached.allocatedBytes + disk.getAvailableBytes(); end > limit {
			end, failure = limit, syscall.ENOSPC
		}
		if end > offset {
			size = int(end - offset)
			disk.allocateSpace(f.node, end)
			f.node.writeBytes(data[:size], offset)
			disk.transferCounts.writtenBytes += int64(size)
		}
		return failure
	})
	return size, err
}

// Preallocate reserves space and keeps the size, as filesystem.System does on Linux.
func (f *file) Preallocate(offset, length int64) error {
	return f.runOperation(OperationWrite, "preallocate", func(injected error) error {
		switch disk := f.fileSystem.disk; {
		case injected != nil:
			return injected
		case !f.isWritable:
			return syscall.EBADF
		case offset+length > f.node.cached.allocatedBytes+disk.getAvailableBytes():
			return syscall.ENOSPC
		default:
			disk.allocateSpace(f.node, offset+length)
			return nil
		}
	})
}

func (f *file) Stat() (info fs.FileInfo, err error) {
	err = f.runOperation(OperationLookup, "stat", func(injected error) error {
		if injected == nil {
			info = newFileInfo(f.name, f.node)
		}
		return injected
	})
	return info, err
}

func (f *file) Sync() error {
	return f.runOperation(OperationSync, "sync", func(injected error) error {
		f.fileSystem.disk.transferCounts.syncCount++
		switch {
		case injected != nil:
			f.node.markClean()
		case f.node.isDirectory():
			f.fileSystem.disk.syncDirectory(f.node)
		default:
			f.node.syncData()
		}
		return injected
	})
}

func (f *file) SyncData() error { return f.Sync() }

// SetDirect has no effect, because a direct write is no more durable than a cached one.
func (*file) SetDirect(bool) {}

// StartWriteback makes nothing durable.
func (*file) StartWriteback(int64) error { return nil }

// fileInfo implements fs.FileInfo.
type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func newFileInfo(name string, node *inode) fileInfo {
	info := fileInfo{name: path.Base(name), size: node.cached.size, mode: 0o700}
	if node.isDirectory() {
		info.mode |= fs.ModeDir
	}
	return info
}

func (i fileInfo) Name() string      { return i.name }
func (i fileInfo) Size() int64       { return i.size }
func (i fileInfo) Mode() fs.FileMode { return i.mode }
func (i fileInfo) IsDir() bool       { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time  { return time.Time{} }
func (fileInfo) Sys() any            { return nil }
