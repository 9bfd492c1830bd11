//go:build unix

package frames

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/network/connlimit"
	"github.com/muralto/cutline/internal/network/socket"
)

const (
	// firstByteTimeout bounds how long a new connection may stay silent.
	firstByteTimeout = 20 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// classifier returns the connection to serve on socket, or nil, and whether it carries frames.
type classifier func(ctx context.Context, socket net.Conn, firstByte byte) (connection net.Conn, isFrames bool)

// splitListener is the listener of the connections that do not use frames.
type splitListener struct {
	net.Listener
	serveFrames func(net.Conn)
	classify    classifier
	others      chan net.Conn
	// open ends when the listener is closed.
	open   context.Context
	cancel context.CancelFunc
}

// SplitListener takes over listener. It calls serveFrames on a new goroutine for each
// connection that starts like Preface, and the returned listener accepts all others.
// No byte of a connection is consumed. serveFrames returns once its connection has ended.
func SplitListener(listener net.Listener, serveFrames func(net.Conn)) net.Listener {
	return startSplitListener(listener, serveFrames, func(_ context.Context, socket net.Conn, firstByte byte) (net.Conn, bool) {
		return socket, firstByte == Preface[0]
	})
}

func startSplitListener(listener net.Listener, serveFrames func(net.Conn), classify classifier) net.Listener {
	split := &splitListener{Listener: listener, serveFrames: serveFrames, classify: classify, others: make(chan net.Conn)}
	split.open, split.cancel = context.WithCancel(context.Background())
	go split.acceptConnections()
	return split
}

func (l *splitListener) acceptConnections() {
	defer l.cancel()
	for l.open.Err() == nil {
		connection, err := l.Listener.Accept()
		switch {
		case err == nil:
			go l.routeConnection(connection)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			// A lack of file descriptors or memory is temporary.
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (l *splitListener) routeConnection(socket net.Conn) {
	closeConnection := func() { _ = socket.Close() } // No request was read from it.
	waiting, cancel := context.WithTimeout(l.open, firstByteTimeout)
	stopClosing := context.AfterFunc(waiting, closeConnection)
	firstByte, err := peekByte(socket)
	isOpen := stopClosing()
	cancel()
	if err != nil || !isOpen {
		closeConnection()
		return
	}
	connection, isFrames := l.classify(l.open, socket, firstByte)
	if connection == nil {
		closeConnection()
		return
	}
	connlimit.SetEvictable(socket, false)
	if isFrames {
		// serveFrames may close socket, and continue on a duplicate of its file descriptor.
		connlimit.RetainSlot(socket)
		defer connlimit.ReleaseSlot(socket)
		l.serveFrames(connection)
		return
	}
	select {
	case l.others <- connection:
	case <-l.open.Done():
		closeConnection()
	}
}

func peekByte(connection net.Conn) (byte, error) {
	raw, err := socket.GetRawConnection(connection)
	if err != nil {
		return 0, err
	}
	var buffer [1]byte
	var length int
	var peekErr error
	err = raw.Read(func(descriptor uintptr) bool {
		for peekErr = syscall.EINTR; errors.Is(peekErr, syscall.EINTR); {
			length, _, peekErr = syscall.Recvfrom(int(descriptor), buffer[:], syscall.MSG_PEEK)
		}
		return !errors.Is(peekErr, syscall.EAGAIN)
	})
	if err = errors.Join(err, peekErr); err == nil && length == 0 {
		err = io.EOF
	}
	return buffer[0], err
}

func (l *splitListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.others:
		return connection, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *splitListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
