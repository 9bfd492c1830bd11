package server

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/node"
)

// getFileIdentity returns the inode number and the birth time of the file at path.
func getFileIdentity(path string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return "", &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fmt.Sprintf("%d/%d.%09d", status.Ino, status.Btim.Sec, status.Btim.Nsec), nil
}

// getFileOrigin adds nothing: the file systems of macOS record birth times, and it has no sysfs.
func getFileOrigin(string) (node.FileOrigin, error) { return node.FileOrigin{}, nil }

// lowerThreadPriority has no effect: macOS has nice values only for whole processes.
func lowerThreadPriority(int) {}
