//go:build !linux

package socket

import "syscall"

// setRetransmissionOptions leaves the retransmission timeout to the operating system.
func setRetransmissionOptions(_, _ string, _ syscall.RawConn) error { return nil }
