package socket

import (
	"errors"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	polledReadBytes = 64 << 10
	// MaxTransfersPerRound bounds the reads, and the writes, of one socket in one round.
	MaxTransfersPerRound = 16
)

// SocketHandler is the protocol of a Socket. Its methods run on the goroutine of the
// Poller, and do not block.
type SocketHandler interface {
	// HandleInput does not retain data, which is empty at the end of the input. It returns
	// false to stop reading for this round.
	HandleInput(data []byte) bool
	// Update runs in each round in which the socket was ready or notified, and in the
	// first one. It returns when it must run again, or 0.
	Update(now time.Duration) (retryAt time.Duration)
}

// Socket is a connection that a Poller serves instead of the Go runtime.
type Socket struct {
	descriptor int
	poller     *Poller
	handler    SocketHandler
	detached   chan error
	// secured is nil without TLS.
	secured *TLSConn

	watchedEvents                    uint32
	isListed, isAttached, isDetached bool
}

// TakeSocket moves connection, which it closes, to a Socket of p. After an error,
// connection is untouched. A TLSConn must not have been read.
func (p *Poller) TakeSocket(connection net.Conn) (*Socket, error) {
	raw, err := GetRawConnection(connection)
	if err != nil {
		return nil, err
	}
	s := &Socket{poller: p, detached: make(chan error, 1)}
	s.secured, _ = connection.(*TLSConn)
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		s.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(err, duplicateErr); err != nil {
		return nil, err
	}
	_ = connection.Close() // The duplicate keeps the socket open.
	return s, nil
}

// Serve passes s to handler until it is detached, and returns the reason.
func (s *Socket) Serve(handler SocketHandler) error {
	if s.handler = handler; !s.Notify() {
		return net.ErrClosed
	}
	return <-s.detached
}

// MoveTo returns the socket as one of target, after Serve has returned. It replaces s, on which
// only Notify may still be called, and has no effect.
func (s *Socket) MoveTo(target *Poller) *Socket {
	return &Socket{descriptor: s.descriptor, poller: target, detached: make(chan error, 1), secured: s.secured}
}

// Close releases s, after Serve has returned and once no other method is running.
func (s *Socket) Close() { _ = unix.Close(s.descriptor) } // The peer learns of any failure.

// Notify schedules an Update, and returns false if the Poller has stopped. It may be called
// from any goroutine, once the handler has run.
func (s *Socket) Notify() bool { return s.poller.notifySocket(s) }

// Shutdown ends both directions, which the handler sees as the end of the input. It may be
// called from any goroutine.
func (s *Socket) Shutdown() { _ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) } // It fails if they have ended.

// Detach makes Serve return err. Only the handler may call it, and is not called again.
func (s *Socket) Detach(err error) {
	if !s.isDetached {
		s.isDetached = true
		delete(s.poller.sockets, int32(s.descriptor))
		_ = controlEpoll(s.poller.epoll.sockets, unix.EPOLL_CTL_DEL, s.descriptor, 0) // It fails if attaching did.
		s.detached <- err
	}
}

// Watch selects whether s is read, which it is at first, and whether it is updated when it
// can be written. Only the handler may call it.
func (s *Socket) Watch(isReading, isWriting bool) {
	var events uint32
	if isReading {
		events |= unix.EPOLLIN
	}
	if isWriting {
		events |= unix.EPOLLOUT
	}
	if events != s.watchedEvents {
		s.setEvents(unix.EPOLL_CTL_MOD, events)
	}
}

func (s *Socket) setEvents(operation int, events uint32) {
	s.watchedEvents = events
	if err := controlEpoll(s.poller.epoll.sockets, operation, s.descriptor, events); err != nil {
		s.Detach(err)
	}
}

func (s *Socket) updateHandler(now time.Duration) time.Duration {
	if !s.isAttached {
		s.isAttached, s.poller.sockets[int32(s.descriptor)] = true, s
		s.setEvents(unix.EPOLL_CTL_ADD, unix.EPOLLIN)
	}
	if s.isDetached {
		return 0
	}
	s.secured.prefetchState()
	return s.handler.Update(now)
}

// handleEvents stops after a short read: epoll reports what arrives later, so no call is
// spent on learning that the socket is empty.
func (s *Socket) handleEvents(events uint32) {
	if events&unix.EPOLLIN == 0 {
		if events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
			s.Detach(unix.ECONNRESET)
		}
		return
	}
	s.secured.prefetchState()
	buffer := s.poller.readBuffer[:]
	for range MaxTransfersPerRound {
		length, errno := transferBytes(unix.SYS_RECVFROM, uintptr(s.descriptor), buffer)
		if errno != 0 && errno != unix.EAGAIN {
			s.Detach(errno)
		}
		if errno != 0 || !s.handleInput(buffer[:length]) || length < len(buffer) {
			return
		}
	}
}

func (s *Socket) handleInput(data []byte) bool {
	if s.secured == nil || len(data) == 0 {
		return s.handler.HandleInput(data)
	}
	isReading, err := s.secured.decryptInput(data, s.poller.plaintextBuffer[:], func(plaintext []byte) bool {
		return !s.isDetached && s.handler.HandleInput(plaintext)
	})
	if errors.Is(err, io.EOF) && !s.isDetached {
		s.handler.HandleInput(nil)
	} else if err != nil {
		s.Detach(err)
	}
	return isReading
}

// WriteAvailable writes as much of data, which is not empty, as s accepts at once, and
// returns the rest. One goroutine at a time may call it.
func (s *Socket) WriteAvailable(data []byte) ([]byte, error) {
	if s.secured != nil {
		return s.secured.writeEncrypted(data, s.writeRaw)
	}
	return s.writeRaw(data)
}

func (s *Socket) writeRaw(data []byte) ([]byte, error) {
	length, errno := transferBytes(unix.SYS_SENDTO, uintptr(s.descriptor), data)
	if errno != 0 && errno != unix.EAGAIN {
		return data, errno
	}
	return data[length:], nil
}

// WaitUntilWritable blocks a thread until a write can make progress or fail. It may return early.
func (s *Socket) WaitUntilWritable() {
	_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLOUT}}, -1)
}
