package filesystem

import (
	"os"

	"golang.org/x/sys/unix"
)

// directFile is opened with O_DSYNC, so each write is durable when it ends.
type directFile struct{ systemFile }

func (*systemFS) OpenDirect(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	var status unix.Statx_t
	err = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	if err != nil || max(status.Dio_offset_align, status.Dio_mem_align) <= BlockBytes {
		// A file system that refuses O_DIRECT writes through the page cache. F_SETFL cannot clear O_DSYNC.
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
	return &directFile{systemFile{File: file}}, nil
}

// SyncData has nothing left to do.
func (*directFile) SyncData() error { return nil }
