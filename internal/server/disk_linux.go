package server

import (
	"os"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	// A removed file is freed in steps of freeStepBytes, with a pause after each. Beyond
	// maxUnfreedBytes, files are freed at once.
	freeStepBytes   = 2 << 20
	freeStepPause   = 2 * time.Millisecond
	maxUnfreedBytes = 512 << 20
	// maxWritebackBytes bounds the writeback of one file that has been started and has not ended.
	maxWritebackBytes = 4 << 20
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

// Remove removes the name at once, and frees the space of a large file within about a second.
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
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.unfreedBytes >= maxUnfreedBytes {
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
		f.mutex.Lock()
		f.unfreed, f.unfreedBytes = f.unfreed[1:], f.unfreedBytes-file.size
	}
}

// Create returns a file whose SyncTo rarely waits.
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
	if endOffset > maxWritebackBytes {
		isFullSync, err = f.File.SyncTo(endOffset - maxWritebackBytes)
	}
	// Sync reports any failure of this writeback, and repeats one that did not start.
	_ = unix.SyncFileRange(int(f.Fd()), f.submittedBytes, endOffset-f.submittedBytes, unix.SYNC_FILE_RANGE_WRITE)
	f.submittedBytes = endOffset
	return isFullSync, err
}
