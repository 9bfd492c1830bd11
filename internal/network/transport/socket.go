package transport

import (
	"errors"
	"net"
	"time"
)

// keepAliveIdleTime is long because a node in a large region has hundreds of idle connections.
// Pings, not keepalives, detect a failed peer.
const keepAliveIdleTime = 15 * time.Second

// configureSocket makes the kernel close connection when its peer is unreachable, and bounds its backlog.
func configureSocket(connection net.Conn, channel Channel) error {
	plain, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	keepAlive := net.KeepAliveConfig{Enable: true, Idle: keepAliveIdleTime, Interval: time.Second, Count: 3}
	return errors.Join(plain.SetKeepAliveConfig(keepAlive), setPlatformOptions(plain, channel))
}
