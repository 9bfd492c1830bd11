//go:build unix && !linux

package socket

import (
	"errors"
	"syscall"
)

// transferBytes never waits, because the Go runtime has made descriptor non-blocking.
func transferBytes(call func(int, []byte) (int, error), descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		length, err := call(int(descriptor), data)
		if errno, _ := errors.AsType[syscall.Errno](err); errno != syscall.EINTR {
			return max(0, length), errno
		}
	}
}

func sendBytes(descriptor uintptr, data []byte) (int, syscall.Errno) {
	return transferBytes(syscall.Write, descriptor, data)
}

func receiveBytes(descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	return transferBytes(syscall.Read, descriptor, buffer)
}
