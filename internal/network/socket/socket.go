// Package socket holds the non-blocking I/O that the client protocol and the peer protocol share:
// connections that an event loop owns, and TLS that never waits for its socket.
package socket

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// rejectionLinger is how long a rejected connection is read. Closing it with unread data
	// would reset it, which can discard the reason.
	rejectionLinger   = time.Second
	maxDiscardedBytes = 256 << 10
)

// Stream is a byte stream that belongs to one loop at a time. Only code on that loop may call its
// methods. None of them blocks, or calls the Handler inline.
type Stream interface {
	// Attach starts to pass the events of the stream to handler. It is called on loop.
	Attach(loop executor.Loop, handler Handler) error
	// Detach reverses Attach, so that another loop can take the stream. Buffered data moves with it.
	// A Handler method must not call it directly, but through Loop.Defer.
	Detach()
	// Write sends as much of data as the socket accepts now. It copies the rest and sends it later, so
	// the caller must bound GetUnsentBytes. After an error, the caller closes the stream.
	Write(data []byte) error
	// GetUnsentBytes returns the size of the output that the socket has not accepted yet.
	GetUnsentBytes() int
	// SetReading pauses or resumes the input. A new stream is reading.
	SetReading(isReading bool)
	// Close discards unsent output. The Handler is not called again.
	Close()
}

// Handler receives the events of a Stream, on its loop.
type Handler interface {
	// HandleInput returns how many bytes of data it has consumed, and does not retain data. The rest
	// is offered again with the next input, or when reading resumes.
	HandleInput(data []byte) (consumedBytes int)
	// HandleDrained reports that GetUnsentBytes has fallen to 0.
	HandleDrained()
	// HandleEnd reports that no more input follows. After io.EOF the stream can still be written, and
	// a failure may follow. The handler must close the stream in either case.
	HandleEnd(err error)
}

// GetRawConnection returns the socket of connection, or an error if it has none.
func GetRawConnection(connection net.Conn) (syscall.RawConn, error) {
	socket, isSocket := GetSocket(connection).(syscall.Conn)
	if !isSocket {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

// DiscardInput lets the other side of a rejected socket read the reason before it is closed.
func DiscardInput(socket net.Conn) {
	halfCloser, isTCP := socket.(interface{ CloseWrite() error })
	if isTCP && halfCloser.CloseWrite() == nil && socket.SetReadDeadline(time.Now().Add(rejectionLinger)) == nil {
		_, _ = io.CopyN(io.Discard, socket, maxDiscardedBytes)
	}
}
