//go:build !linux

package transport

import "net"

// setUserTimeout has no effect without TCP_USER_TIMEOUT: a stalled connection is
// detected by keepalives while idle, and by the write deadline once its socket
// buffer is full.
func setUserTimeout(*net.TCPConn) error { return nil }

func limitUnsentBytes(net.Conn) {}

func acknowledgeAndDelay(net.Conn) {}
