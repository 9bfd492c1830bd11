package grpcapi

import (
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/frames"
)

const (
	// readBytes also bounds by how much a session exceeds its limits beyond one request.
	readBytes = 64 << 10
	// maxTransfersPerRound bounds the reads, and the writes, of one connection in one round.
	maxTransfersPerRound = 16
)

// polledConnection carries a session over frames on a non-blocking socket. Only the
// goroutine of its poller uses it.
type polledConnection struct {
	poller *poller
	socket int
	closed chan struct{}
	// session is nil until the first update, and parser once input is discarded.
	session *session
	parser  *frames.Parser

	// unwritten is the rest of a frame. If it is a response, sending holds its memory.
	unwritten []byte
	sending   *response
	// watchedEvents is the epoll event mask of socket.
	watchedEvents uint32
	// closeAt is set once the session has ended.
	closeAt                        time.Duration
	isListed, hasReadEOF, isClosed bool
}

func (c *polledConnection) open() {
	p := c.poller
	c.session = p.server.openSession(p.dispatcher, func() { p.notifyConnection(c) })
	c.parser = frames.NewRequestParser(func(message []byte) error { return p.dispatcher.addRequest(c.session, message) })
	p.connections[int32(c.socket)] = c
	if controlEpoll(p.sockets.sockets, unix.EPOLL_CTL_ADD, c.socket, 0) != nil {
		c.close()
	}
}

func (c *polledConnection) close() {
	c.isClosed = true
	c.session.close()
	delete(c.poller.connections, int32(c.socket))
	// Closing alone leaves the socket in epoll while a starting child process has a copy.
	// A client learns of any failure here from the end of the connection.
	_, _ = controlEpoll(c.poller.sockets.sockets, unix.EPOLL_CTL_DEL, c.socket, 0), unix.Close(c.socket)
	close(c.closed)
}

func (c *polledConnection) handleEvents(events uint32) {
	if events&unix.EPOLLIN != 0 {
		c.readRequests()
	} else if events&(unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		c.close()
	}
}

// readRequests stops after a short read: epoll reports what arrives later, so no call is
// spent on learning that the socket is empty.
func (c *polledConnection) readRequests() {
	buffer := c.poller.readBuffer[:]
	for range maxTransfersPerRound {
		length, errno := transferBytes(unix.SYS_RECVFROM, c.socket, buffer)
		switch {
		case errno == unix.EAGAIN:
		case errno != 0:
			c.close()
		case length == 0:
			c.hasReadEOF = true
			c.session.endRequests(io.EOF)
		case c.parser != nil:
			if err := c.parser.Parse(buffer[:length]); err != nil {
				c.parser = nil
				c.session.endRequests(err)
			}
		}
		if length < len(buffer) || c.session.isFull() {
			return
		}
	}
}

// update writes what is due at now, and selects the events to watch. It returns when it
// must be called again, or 0.
func (c *polledConnection) update(now time.Duration) time.Duration {
	if c.session == nil {
		c.open()
	}
	if c.isClosed {
		return 0
	}
	retryAt, errno := c.writeFrames(now)
	var events uint32
	if !c.hasReadEOF && !c.session.isFull() {
		events |= unix.EPOLLIN
	}
	if errno == unix.EAGAIN {
		events |= unix.EPOLLOUT
	}
	isEnded := errno != 0 && errno != unix.EAGAIN
	if c.closeAt != 0 {
		retryAt = c.closeAt
		isEnded = isEnded || now >= c.closeAt || events == 0
	}
	if isEnded || (events != c.watchedEvents && controlEpoll(c.poller.sockets.sockets, unix.EPOLL_CTL_MOD, c.socket, events) != nil) {
		c.close()
		return 0
	}
	c.watchedEvents = events
	return retryAt
}

// writeFrames returns EAGAIN if the socket is full.
func (c *polledConnection) writeFrames(now time.Duration) (retryAt time.Duration, errno unix.Errno) {
	for range maxTransfersPerRound {
		if len(c.unwritten) == 0 {
			if retryAt = c.takeFrame(now); len(c.unwritten) == 0 {
				return retryAt, 0
			}
		}
		length, errno := transferBytes(unix.SYS_SENDTO, c.socket, c.unwritten)
		if errno != 0 {
			return 0, errno
		}
		c.unwritten = c.unwritten[length:]
	}
	return now, 0
}

// takeFrame sets unwritten to the next frame, if one is due.
func (c *polledConnection) takeFrame(now time.Duration) (retryAt time.Duration) {
	if c.sending != nil {
		c.sending.release()
	}
	if c.sending, c.unwritten = nil, nil; c.closeAt != 0 {
		return 0
	}
	var err error
	if c.sending, retryAt, err = c.session.takeResponse(now); c.sending != nil {
		c.unwritten = c.sending.frame
	} else if err != nil {
		c.parser, c.closeAt = nil, now+lingerTimeout
		if !errors.Is(err, io.EOF) {
			c.unwritten = frames.EncodeError(err)
		}
	}
	return retryAt
}
