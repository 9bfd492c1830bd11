package filesystem

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// directFile is opened with O_DSYNC, so each write is durable when it ends.
type directFile struct {
	systemFile
	descriptor int
	// isCached is set if the file system lacks O_DIRECT.
	isCached bool
}

func (*systemFS) OpenDirect(path string) (File, error) {
	opened, err := os.OpenFile(path, os.O_WRONLY|unix.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	file := &directFile{systemFile: systemFile{File: opened}, descriptor: int(opened.Fd())}
	// A write of a Ring can outlive its process. On a slow disk it could then replace newer data that the
	// next process has already acknowledged. This lock belongs to the open file, to which the write holds
	// a reference, so the next process waits here until the write has ended.
	err = runSystemCall("flock", path, func() error { return unix.Flock(file.descriptor, unix.LOCK_EX) })
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	file.isCached = !enableDirectWrites(file.descriptor)
	return file, nil
}

// enableDirectWrites sets O_DIRECT if the file system supports it with an alignment of BlockBytes.
func enableDirectWrites(descriptor int) bool {
	var status unix.Statx_t
	err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	if err == nil && max(status.Dio_offset_align, status.Dio_mem_align) > BlockBytes {
		return false
	}
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// SyncData has nothing left to do. F_SETFL cannot clear O_DSYNC.
func (*directFile) SyncData() error { return nil }
