package cli

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// unblockCrashOutput makes file descriptor 2 non-blocking if it is a pipe or a socket. The Go runtime writes the trace of a
// crash there, and would otherwise wait for the reader instead of exiting. A write to logOutput still waits.
func unblockCrashOutput() (logOutput *os.File, err error) {
	var status unix.Stat_t
	if err := unix.Fstat(unix.Stderr, &status); err != nil {
		return nil, fmt.Errorf("inspect standard error: %w", err)
	}
	fileType := status.Mode & unix.S_IFMT
	if fileType != unix.S_IFIFO && fileType != unix.S_IFSOCK {
		return os.Stderr, nil
	}
	// A reopened pipe has its own flags, so other processes that write to it are unaffected. A socket, and the pipe of
	// another user, cannot be reopened.
	if reopened, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		err = unix.Dup3(reopened, unix.Stderr, 0)
		_ = unix.Close(reopened) // Nothing was written.
		if err != nil {
			return nil, fmt.Errorf("replace standard error: %w", err)
		}
	}
	duplicate, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.SetNonblock(duplicate, true)
	}
	if err != nil {
		return nil, fmt.Errorf("make standard error non-blocking: %w", err)
	}
	// NewFile registers a non-blocking descriptor with the poller of the runtime.
	return os.NewFile(uintptr(duplicate), os.Stderr.Name()), nil
}
