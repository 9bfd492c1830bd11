package socket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// transferBytes never waits. It bypasses the scheduler, which would hand the processor to
// another thread during a slow call, and wake the runtime's monitor thread in an idle process.
// data must not be empty.
func transferBytes(call, descriptor uintptr, data []byte) (int, unix.Errno) {
	for {
		length, _, errno := unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			return int(length), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func sendBytes(descriptor uintptr, data []byte) (int, unix.Errno) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data)
}

func receiveBytes(descriptor uintptr, buffer []byte) (int, unix.Errno) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, buffer)
}
