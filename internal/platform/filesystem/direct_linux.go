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
	direct := &directFile{systemFile{File: file}}
	direct.SetDirect(true)
	return direct, nil
}

func (f *systemFile) SetDirect(isDirect bool) {
	flags := 0
	if isDirect {
		var status unix.Statx_t
		err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
		if err != nil || max(status.Dio_offset_align, status.Dio_mem_align) <= BlockBytes {
			flags = unix.O_DIRECT
		}
	}
	// A file system that refuses O_DIRECT uses the page cache. F_SETFL cannot clear O_DSYNC.
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
}

// SyncData has nothing left to do.
func (*directFile) SyncData() error { return nil }
