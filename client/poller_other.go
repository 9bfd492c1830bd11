//go:build !linux

package client

import (
	"context"
	"net"
)

// openPolledTransport returns nil, because a poller needs epoll.
func openPolledTransport(context.Context, net.Conn, func()) transport { return nil }
