package server

import (
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// A removed file is freed in steps of freeStepBytes, with a pause after each. Files are freed at
	// once while maxUnfreedCount are waiting, or more bytes than the disk has available.
	freeStepBytes   = 2 << 20
	freeStepPause   = 2 * time.Millisecond
	maxUnfreedCount = 2048
	// maxWritebackBytes bounds the earlier writeback of a file that may still be running when a step
	// starts. Beyond largeFileBytes none may: such a file is a base or a copy, which no write waits for.
	maxWritebackBytes = 1 << 20
	largeFileBytes    = 16 << 20
)

// pacedFS keeps the requests that background work sends to the disk short, because an fsync of
// the WAL waits for them. Removing 128 MiB at once from a file system that discards free blocks
// stopped all fsyncs for 30 ms (journal/scheduling.md).
type pacedFS struct {
	vfs.FS
	mutex sync.Mutex
	// unfreed holds files without a name. A goroutine frees them while it is not empty.
	unfreed      []unfreedFile
	unfreedBytes int64
}

type unfreedFile struct {
	*os.File
	size int64
}

func newFileSystem() vfs.FS { return &pacedFS{FS: vfs.Default} }

// Remove removes the name at once, and frees the space of a large file at about 500 MB/s.
func (f *pacedFS) Remove(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= freeStepBytes {
		return f.FS.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return f.FS.Remove(path)
	}
	if err = f.FS.Remove(path); err != nil || !isLastReference(file) || !f.enqueueFile(unfreedFile{file, info.Size()}) {
		_ = file.Close() // Nothing was written.
	}
	return err
}

// isLastReference reports whether file has no name and is open nowhere else. Split cells share
// files through hard links, and the kernel grants a write lease only to the sole user of a file.
func isLastReference(file *os.File) bool {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink != 0 {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err == nil
}

// enqueueFile takes over file, or returns false if too much is waiting.
func (f *pacedFS) enqueueFile(file unfreedFile) bool {
	var space unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &space)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil || len(f.unfreed) >= maxUnfreedCount || uint64(f.unfreedBytes+file.size) > space.Bavail*uint64(space.Bsize) {
		return false
	}
	f.unfreed, f.unfreedBytes = append(f.unfreed, file), f.unfreedBytes+file.size
	if len(f.unfreed) == 1 {
		go f.freeFiles()
	}
	return true
}

func (f *pacedFS) freeFiles() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.unfreed) > 0 {
		file := f.unfreed[0]
		f.mutex.Unlock()
		for size := file.size - freeStepBytes; size > 0 && file.Truncate(size) == nil; size -= freeStepBytes {
			time.Sleep(freeStepPause)
		}
		_ = file.Close() // It frees the rest, also after a failure.
		time.Sleep(freeStepPause)
		f.mutex.Lock()
		f.unfreed, f.unfreedBytes = f.unfreed[1:], f.unfreedBytes-file.size
	}
}

// Create returns a file whose SyncTo keeps little writeback in flight.
func (f *pacedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return &pacedFile{File: file}, nil
}

type pacedFile struct {
	vfs.File
	submittedBytes int64
}

// SyncTo starts the writeback of the bytes before endOffset. That of the embedded file first waits
// for all earlier ones, which limits a writer of small steps on a busy disk.
func (f *pacedFile) SyncTo(endOffset int64) (isFullSync bool, err error) {
	if endOffset > largeFileBytes {
		isFullSync, err = f.File.SyncTo(f.submittedBytes)
	} else if f.submittedBytes > maxWritebackBytes {
		isFullSync, err = f.File.SyncTo(f.submittedBytes - maxWritebackBytes)
	}
	// Sync reports any failure of this writeback, and repeats one that did not start.
	_ = unix.SyncFileRange(int(f.Fd()), f.submittedBytes, endOffset-f.submittedBytes, unix.SYNC_FILE_RANGE_WRITE)
	f.submittedBytes = endOffset
	return isFullSync, err
}
