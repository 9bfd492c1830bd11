package transport

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// setUserTimeout limits how long sent data may remain unacknowledged.
func setUserTimeout(socket *net.TCPConn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}
