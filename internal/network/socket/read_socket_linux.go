package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// quietBytes is the amount of input at which a quiet socket wakes the process.
const quietBytes = 32 << 10

// ReadSocket is a socket whose reads bypass the scheduler while data is available. One
// goroutine at a time may read.
type ReadSocket struct {
	net.Conn
	// raw is nil unless Conn is a socket.
	raw syscall.RawConn
	// readSocket fills buffer, and sets length and errno. It is created once, so that a read
	// does not allocate.
	readSocket func(descriptor uintptr) bool
	buffer     []byte
	mayWait    bool
	length     int
	errno      unix.Errno
}

// NewReadSocket wraps socket.
func NewReadSocket(socket net.Conn) *ReadSocket {
	s := &ReadSocket{Conn: socket}
	s.raw, _ = GetRawConnection(socket)
	s.readSocket = func(descriptor uintptr) bool {
		s.length, s.errno = transferBytes(unix.SYS_RECVFROM, descriptor, s.buffer)
		return s.errno != unix.EAGAIN || !s.mayWait
	}
	return s
}

func (s *ReadSocket) Read(buffer []byte) (int, error) { return s.readBytes(buffer, true) }

// ReadAvailable returns 0 and no error instead of waiting. It requires a successful SetQuiet.
func (s *ReadSocket) ReadAvailable(buffer []byte) (int, error) { return s.readBytes(buffer, false) }

func (s *ReadSocket) readBytes(buffer []byte, mayWait bool) (int, error) {
	if s.raw == nil || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	s.buffer, s.mayWait = buffer, mayWait
	err := s.raw.Read(s.readSocket)
	switch s.buffer = nil; {
	case err != nil || s.errno == unix.EAGAIN:
		return 0, err
	case s.errno != 0:
		return 0, os.NewSyscallError("recvfrom", s.errno)
	case s.length == 0:
		return 0, io.EOF
	}
	return s.length, nil
}

// SetQuiet decides whether small messages arrive without waking the process. While isQuiet is
// set, the caller must poll with ReadAvailable.
func (s *ReadSocket) SetQuiet(isQuiet bool) error {
	if s.raw == nil {
		return errors.ErrUnsupported
	}
	lowWaterBytes := 1
	if isQuiet {
		lowWaterBytes = quietBytes
	}
	return SetSocketOption(s.raw, unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWaterBytes)
}
