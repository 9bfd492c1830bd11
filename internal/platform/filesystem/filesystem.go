// Package filesystem is the interface through which a node uses its disk, and its implementation
// by the operating system. The simulation has a second implementation, which can lose power.
package filesystem

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"unsafe"
)

// BlockBytes is the alignment of direct writes.
const BlockBytes = 4096

// FS is a file system. It is safe for concurrent use. A change of a name is durable only after a
// Sync of the directory that holds the name. Methods without a comment behave as in package os.
type FS interface {
	// Create returns a new, empty file. It unlinks an existing file at path and does not truncate
	// it, because that file may have other hard links.
	Create(path string) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	// OpenReadWrite creates the file if necessary, and keeps its content otherwise.
	OpenReadWrite(path string) (File, error)
	// OpenDirect opens an existing file for writes that are each followed by SyncData, and that bypass the
	// page cache where possible. Their offsets, sizes and addresses must be multiples of BlockBytes.
	OpenDirect(path string) (File, error)
	// OpenDirectory returns a File that supports only Sync and Close.
	OpenDirectory(path string) (File, error)
	Link(oldPath, newPath string) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	RemoveAll(path string) error
	MkdirAll(path string, mode fs.FileMode) error
	// List returns the names in the directory at path, in any order.
	List(path string) ([]string, error)
	Stat(path string) (fs.FileInfo, error)
	// GetDiskUsage describes the volume that holds path.
	GetDiskUsage(path string) (DiskUsage, error)
}

// File is an open file. Only ReadAt is safe for concurrent use.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Stat() (fs.FileInfo, error)
	// Preallocate reserves disk space without changing the size of the file. Its error wraps
	// errors.ErrUnsupported if the file system cannot do that.
	Preallocate(offset, length int64) error
	// Sync makes the content and the metadata durable.
	Sync() error
	// SyncData makes the content durable, and the metadata that is needed to read it.
	SyncData() error
	// StartWriteback starts to write the bytes before endOffset to the disk, so that a later Sync
	// causes no burst. It may wait for earlier writeback, and makes nothing durable.
	StartWriteback(endOffset int64) error
	// SetDirect selects whether later reads and writes bypass the page cache, where that is possible. While
	// isDirect is set, their offsets, sizes and addresses must be multiples of BlockBytes. It makes nothing durable.
	SetDirect(isDirect bool)
}

// DiskUsage is the space of a volume.
type DiskUsage struct {
	// AvailableBytes is the free space that an unprivileged process may use.
	AvailableBytes uint64
	TotalBytes     uint64
	UsedBytes      uint64
}

// IsNoSpace reports whether err is caused by a full disk or an exhausted quota.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsUnreadable reports whether err is caused by a bad block, or by metadata that the file system has found damaged.
func IsUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errDamagedMetadata)
}

// DisableCopyOnWrite makes overwrites of the files that are later created in directory allocate no space,
// if fileSystem has such a setting.
func DisableCopyOnWrite(fileSystem FS, directory string) {
	if configurable, hasSetting := fileSystem.(interface{ DisableCopyOnWrite(directory string) }); hasSetting {
		configurable.DisableCopyOnWrite(directory)
	}
}

// SpreadSubdirectories makes the later subdirectories of directory allocate their inodes apart from each other, if
// fileSystem has such a setting. ext4 without a journal examines each recently deleted inode of a block group
// whenever it creates a file there, which can take a millisecond (journal/flush-costs.md).
func SpreadSubdirectories(fileSystem FS, directory string) {
	if configurable, hasSetting := fileSystem.(interface{ SpreadSubdirectories(directory string) }); hasSetting {
		configurable.SpreadSubdirectories(directory)
	}
}

// LinkOrCopy gives the immutable file at oldPath the additional name newPath. On a file system
// without hard links it writes and syncs a copy.
func LinkOrCopy(fileSystem FS, oldPath, newPath string) error {
	err := fileSystem.Link(oldPath, newPath)
	if err == nil || errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	source, err := fileSystem.Open(oldPath)
	if err != nil {
		return err
	}
	destination, err := fileSystem.Create(newPath)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	_, err = io.Copy(destination, source)
	if err == nil {
		err = destination.Sync()
	}
	return errors.Join(err, destination.Close(), source.Close())
}

// NewAlignedBuffer returns an empty buffer with the given capacity, at a multiple of BlockBytes.
func NewAlignedBuffer(capacity int) []byte {
	memory := make([]byte, capacity+BlockBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % BlockBytes)
	return memory[start : start : start+capacity]
}
