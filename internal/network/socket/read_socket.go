package socket

import (
	"errors"
	"net"
)

// CloseWrite closes the sending half of a TCP socket.
func (s *ReadSocket) CloseWrite() error {
	if socket, isTCP := s.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return errors.ErrUnsupported
}
