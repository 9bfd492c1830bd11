package transport

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// setPlatformOptions limits how long sent data may remain unacknowledged. Unless channel has only one lane,
// it also keeps a backlog out of the kernel's buffer, where no message could pass it.
func setPlatformOptions(connection *net.TCPConn, channel Channel) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	var timeoutErr, backlogErr error
	err = raw.Control(func(descriptor uintptr) {
		timeoutMilliseconds := int(stallTimeout.Milliseconds())
		timeoutErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, timeoutMilliseconds)
		if channel != channelBulk {
			backlogErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, MaxUnsentBytes)
		}
	})
	return errors.Join(err, timeoutErr, backlogErr)
}
