package filesystem

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// fileMode excludes other users, who may be able to enter a data directory that the operator has created.
const fileMode = 0o600

// System is the file system of the operating system.
var System FS = new(systemFS)

type systemFS struct {
	remover remover
}

type systemFile struct {
	*os.File
	// writebackOffset is the argument of the last call of StartWriteback.
	writebackOffset int64
}

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, err
	}
	return &systemFile{File: file}, nil
}

func (*systemFS) Create(path string) (File, error) {
	const flags = os.O_RDWR | os.O_CREATE | os.O_EXCL
	file, err := openFile(path, flags)
	if !errors.Is(err, fs.ErrExist) {
		return file, err
	}
	if err := os.Remove(path); err != nil {
		return nil, err
	}
	return openFile(path, flags)
}

func (*systemFS) OpenReadWrite(path string) (File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE)
}

func (*systemFS) Open(path string) (File, error)               { return openFile(path, os.O_RDONLY) }
func (*systemFS) OpenDirectory(path string) (File, error)      { return openFile(path, os.O_RDONLY) }
func (*systemFS) Link(oldPath, newPath string) error           { return os.Link(oldPath, newPath) }
func (*systemFS) Rename(oldPath, newPath string) error         { return os.Rename(oldPath, newPath) }
func (s *systemFS) Remove(path string) error                   { return s.remover.removeFile(path) }
func (*systemFS) RemoveAll(path string) error                  { return os.RemoveAll(path) }
func (*systemFS) MkdirAll(path string, mode fs.FileMode) error { return os.MkdirAll(path, mode) }
func (*systemFS) Stat(path string) (fs.FileInfo, error)        { return os.Stat(path) }

func (*systemFS) List(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	names, err := directory.Readdirnames(0)
	return names, errors.Join(err, directory.Close())
}

func (*systemFS) GetDiskUsage(path string) (DiskUsage, error) {
	var status unix.Statfs_t
	if err := runSystemCall("statfs", path, func() error { return unix.Statfs(path, &status) }); err != nil {
		return DiskUsage{}, err
	}
	blockBytes := getBlockBytes(&status)
	return DiskUsage{
		AvailableBytes: status.Bavail * blockBytes,
		TotalBytes:     status.Blocks * blockBytes,
		UsedBytes:      (status.Blocks - status.Bfree) * blockBytes,
	}, nil
}

// LockFile creates the file at path and locks it against other processes, until the result is
// closed. Its error wraps syscall.EAGAIN if another process holds the lock.
func LockFile(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	if err := LockOpenFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// LockOpenFile is LockFile for a file that is open for writing.
func LockOpenFile(file *os.File) error {
	return runSystemCall("lock", file.Name(), func() error {
		return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	})
}

// runSystemCall repeats call while a signal interrupts it, and adds name and path to its error.
func runSystemCall(name, path string, call func() error) error {
	for {
		err := call()
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: name, Path: path, Err: err}
		}
	}
}
