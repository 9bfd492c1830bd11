package transport

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/network/socket"
)

// setTCPOption sets option to each of values in turn.
func setTCPOption(connection net.Conn, option int, values ...int) error {
	plain, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := plain.SyscallConn()
	if err != nil {
		return err
	}
	return socket.SetSocketOption(raw, unix.IPPROTO_TCP, option, values...)
}

// setUserTimeout limits how long sent data may remain unacknowledged.
func setUserTimeout(socket *net.TCPConn) error {
	return setTCPOption(socket, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
}

// limitUnsentBytes keeps a backlog out of the kernel's buffer, where no message could pass it.
func limitUnsentBytes(connection net.Conn) {
	_ = setTCPOption(connection, unix.TCP_NOTSENT_LOWAT, fullFrameBytes) // A failure costs only latency.
}

// acknowledgeAndDelay sends a pending acknowledgement, and makes the kernel delay the next ones.
func acknowledgeAndDelay(connection net.Conn) {
	_ = setTCPOption(connection, unix.TCP_QUICKACK, 1, 0) // A failure costs only packets.
}
