//go:build !linux

package transport

import (
	"net"
)

// setPlatformOptions has no effect without TCP_USER_TIMEOUT: a stalled connection is detected by
// keepalives while it is idle, and by its stall timer once its socket buffer is full.
func setPlatformOptions(*net.TCPConn, Channel) error { return nil }
