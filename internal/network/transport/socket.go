package transport

import (
	"errors"
	"net"
	"os"
	"time"
)

// stallTimeout is how long a connection may make no progress before it is
// abandoned. It limits TCP's exponential retransmission backoff, which would
// otherwise delay the recovery from a partition by as long as the partition lasted.
const stallTimeout = 4 * time.Second

// keepAliveIdleTime is long because a node in a large region has hundreds of idle connections.
// Pings, not keepalives, detect a failed peer.
const keepAliveIdleTime = 15 * time.Second

// setStallOptions makes the kernel close connection when its peer is unreachable.
func setStallOptions(connection net.Conn) error {
	socket, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime, Interval: time.Second, Count: 3}
	return errors.Join(socket.SetKeepAliveConfig(keepAlive), setUserTimeout(socket))
}

// writeFrame writes frame, and fails if no byte is accepted during stallTimeout.
func writeFrame(connection net.Conn, frame []byte) error {
	for {
		if err := connection.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
			return err
		}
		writtenBytes, err := connection.Write(frame)
		if err == nil {
			// An expired deadline would fail the writes that do not block.
			return connection.SetWriteDeadline(time.Time{})
		}
		if writtenBytes == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		frame = frame[writtenBytes:]
	}
}
