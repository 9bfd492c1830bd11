//go:build !linux

package socket

import (
	"errors"
	"net"
)

// ReadSocket needs Linux; here it is an ordinary connection.
type ReadSocket struct{ net.Conn }

// NewReadSocket wraps socket.
func NewReadSocket(socket net.Conn) *ReadSocket { return &ReadSocket{Conn: socket} }

// ReadAvailable fails.
func (*ReadSocket) ReadAvailable([]byte) (int, error) { return 0, errors.ErrUnsupported }

// SetQuiet fails.
func (*ReadSocket) SetQuiet(bool) error { return errors.ErrUnsupported }
