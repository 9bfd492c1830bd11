package server

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// getFileIdentity returns the inode number and the birth time of the file at path.
// The birth time is zero on a file system that does not record it.
func getFileIdentity(path string) (string, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	return fmt.Sprintf("%d/%d.%09d", status.Ino, status.Btime.Sec, status.Btime.Nsec), nil
}

// lowerThreadPriority adds nice to the nice value of the calling thread. A failure only costs latency.
func lowerThreadPriority(nice int) {
	if attributes, err := unix.SchedGetAttr(0, 0); err == nil {
		attributes.Nice = min(attributes.Nice+int32(nice), 19)
		_ = unix.SchedSetAttr(0, attributes, 0)
	}
}
