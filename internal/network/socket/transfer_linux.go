package socket

import (
	"errors"
	"os"
	"syscall"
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

// SetSocketOption sets an integer option to each of values in turn. Like transferBytes, it
// bypasses the scheduler.
func SetSocketOption(socket syscall.RawConn, level, option int, values ...int) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		for _, value := range values {
			argument := int32(value)
			_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, descriptor, uintptr(level), uintptr(option), uintptr(unsafe.Pointer(&argument)), unsafe.Sizeof(argument), 0)
			if errno != 0 {
				optionErr = os.NewSyscallError("setsockopt", errno)
			}
		}
	})
	return errors.Join(err, optionErr)
}
