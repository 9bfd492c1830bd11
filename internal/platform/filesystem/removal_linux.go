package filesystem

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A removed file is freed in steps of freeStepBytes, with a pause after each. Files are freed at
	// once while maxUnfreedCount are waiting, or more bytes than the disk has available.
	freeStepBytes   = 2 << 20
	freeStepPause   = 2 * time.Millisecond
	maxUnfreedCount = 2048
)

// remover keeps the requests that a removal sends to the disk short, because an fsync of
// the WAL waits for them. Removing 128 MiB at once from a file system that discards free blocks
// stopped all fsyncs for 30 ms (journal/scheduling.md).
type remover struct {
	mutex sync.Mutex
	// unfreed holds files without a name. A goroutine frees them while it is not empty.
	unfreed      []unfreedFile
	unfreedBytes int64
}

type unfreedFile struct {
	*os.File
	size int64
}

// removeFile removes the name at once, and frees the space of a large file at about 500 MB/s.
func (r *remover) removeFile(path string) error {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() <= freeStepBytes {
		return os.Remove(path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(path)
	}
	if err = os.Remove(path); err != nil || !isLastReference(file) || !r.enqueueFile(unfreedFile{file, info.Size()}) {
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
func (r *remover) enqueueFile(file unfreedFile) bool {
	var space unix.Statfs_t
	err := unix.Fstatfs(int(file.Fd()), &space)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || len(r.unfreed) >= maxUnfreedCount || uint64(r.unfreedBytes+file.size) > space.Bavail*uint64(space.Bsize) {
		return false
	}
	r.unfreed, r.unfreedBytes = append(r.unfreed, file), r.unfreedBytes+file.size
	if len(r.unfreed) == 1 {
		go r.freeFiles()
	}
	return true
}

func (r *remover) freeFiles() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.unfreed) > 0 {
		file := r.unfreed[0]
		r.mutex.Unlock()
		for size := file.size - freeStepBytes; size > 0 && file.Truncate(size) == nil; size -= freeStepBytes {
			time.Sleep(freeStepPause)
		}
		_ = file.Close() // It frees the rest, also after a failure.
		time.Sleep(freeStepPause)
		r.mutex.Lock()
		r.unfreed, r.unfreedBytes = r.unfreed[1:], r.unfreedBytes-file.size
	}
}
