//go:build !linux

package grpcapi

import "net"

// pollerSet is empty without epoll, so each connection has its own goroutines.
type pollerSet struct{}

func (*pollerSet) serveConnection(*Server, net.Conn) bool { return false }
