package transport

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/network/socket"
)

// setPlatformOptions limits how long sent data may remain unacknowledged. Unless channel has only one lane,
// it also keeps a backlog out of the kernel's buffer, where no message could pass it.
func setPlatformOptions(connection *net.TCPConn, channel Channel) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	err = socket.SetSocketOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
	if err != nil || channel == channelBulk {
		return err
	}
	return socket.SetSocketOption(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, MaxUnsentBytes)
}
