//go:build !linux

package client

import "net"

// runFrames carries the stream of owner on connection until it fails. Shared loops gain nothing without epoll.
func runFrames(owner streamOwner, connection net.Conn) error {
	return runGoroutineTransport(owner, connection)
}
