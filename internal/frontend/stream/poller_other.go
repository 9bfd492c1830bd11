//go:build !linux

package stream

import (
	"net"

	"github.com/muralto/cutline/internal/frontend/access"
)

// pollerSet is empty without epoll, so each connection has its own goroutines.
type pollerSet struct{}

func (*pollerSet) serveConnection(*Server, net.Conn, *access.Caller) bool { return false }
