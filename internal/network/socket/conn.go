//go:build unix

package socket

import (
	"errors"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/platform/executor"
)

// A read or write of unchargedBytes is not charged to the frame budget, since a larger batch would not be cheaper.
const unchargedBytes = 64 << 10

// Conn is the Stream of a real socket, with or without TLS. Its loop is an *executor.EventLoop.
type Conn struct {
	descriptor int
	// secured is nil without TLS.
	secured *TLSConn
	// loop is nil while the connection is detached or closed.
	loop    *executor.EventLoop
	handler Handler
	// onEvents is handleEvents, created once so that a change of the events does not allocate.
	onEvents      func(executor.Events)
	watchedEvents executor.Events
	resumeTimer   executor.Timer
	// unconsumed is plaintext, and unsent is ciphertext.
	unconsumed, unsent Buffer
	// extraReadCount further reads may follow the first one of a turn.
	extraReadCount int
	traffic        executor.Traffic

	isPaused, hasInputEnded, isClosed bool
}

// Take moves connection from the Go runtime to a new Conn, and closes it. It may be called on any
// goroutine. After an error, connection is untouched. A TLSConn must hold no unread input.
func Take(connection net.Conn) (*Conn, error) {
	raw, err := GetRawConnection(connection)
	if err != nil {
		return nil, err
	}
	c := new(Conn)
	c.secured, _ = connection.(*TLSConn)
	c.onEvents = c.handleEvents
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		c.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err != nil || duplicateErr != nil {
		return nil, errors.Join(err, duplicateErr)
	}
	_ = connection.Close() // The duplicate keeps the socket open.
	return c, nil
}

// AllowExtraReads lets each turn read up to count more times, while each read fills the buffer of the loop.
// It precedes Attach.
func (c *Conn) AllowExtraReads(count int) { c.extraReadCount = count }

// SetTraffic selects the frame budget that c charges, in place of executor.ClientTraffic. It precedes Attach.
func (c *Conn) SetTraffic(traffic executor.Traffic) { c.traffic = traffic }

// Attach implements Stream.
func (c *Conn) Attach(loop executor.Loop, handler Handler) error {
	eventLoop := loop.(*executor.EventLoop)
	c.watchedEvents = c.selectEvents()
	if err := eventLoop.Watch(c.descriptor, c.watchedEvents, c.onEvents); err != nil {
		return err
	}
	c.loop = eventLoop
	c.handler = handler
	c.resumeTimer = loop.NewTimer(c.resumeInput)
	c.scheduleResume()
	return nil
}

// Detach implements Stream.
func (c *Conn) Detach() {
	if c.loop != nil {
		c.resumeTimer.Stop()
		c.loop.Unwatch(c.descriptor)
		c.loop = nil
	}
}

// Close implements Stream. A Conn that is not attached may be closed on any goroutine.
func (c *Conn) Close() {
	if !c.isClosed {
		c.isClosed = true
		c.Detach()
		c.unsent.Reset()
		_ = unix.Close(c.descriptor) // The peer learns of any failure.
	}
}

// SetReading implements Stream.
func (c *Conn) SetReading(isReading bool) {
	wasPaused := c.isPaused
	c.isPaused = !isReading
	if c.loop != nil && c.isPaused != wasPaused {
		c.updateEvents()
		c.scheduleResume()
	}
}

// scheduleResume offers the unconsumed input in the next turn. No event would report it.
func (c *Conn) scheduleResume() {
	if !c.isPaused {
		c.resumeTimer.Reset(0)
	}
}

func (c *Conn) resumeInput() {
	if !c.isPaused && len(c.unconsumed.GetBytes()) > 0 {
		c.offerInput(nil)
	}
}

// GetUnsentBytes implements Stream.
func (c *Conn) GetUnsentBytes() int { return len(c.unsent.GetBytes()) }

// Write implements Stream.
func (c *Conn) Write(data []byte) (err error) {
	if c.loop != nil && len(data) < unchargedBytes {
		defer c.loop.ChargeFrame(c.traffic, c.loop.GetElapsed())
	}
	switch {
	case c.isClosed:
		err = net.ErrClosed
	case c.secured != nil:
		c.secured.prefetchState()
		_, err = c.secured.writeEncrypted(data, c.sendOrBuffer)
	case len(data) > 0:
		_, err = c.sendOrBuffer(data)
	}
	return err
}

// sendOrBuffer leaves a rest only after an error.
func (c *Conn) sendOrBuffer(data []byte) (rest []byte, err error) {
	sentBytes := 0
	if c.GetUnsentBytes() == 0 {
		sentBytes, err = c.sendAvailable(data)
	}
	if err != nil {
		return data, err
	}
	c.unsent.Append(data[sentBytes:])
	c.updateEvents()
	return nil, nil
}

func (c *Conn) sendAvailable(data []byte) (int, error) {
	sentBytes, errno := sendBytes(uintptr(c.descriptor), data)
	if errno != 0 && errno != unix.EAGAIN {
		return 0, os.NewSyscallError("send", errno)
	}
	return sentBytes, nil
}

func (c *Conn) selectEvents() (events executor.Events) {
	if !c.isPaused && !c.hasInputEnded {
		events |= executor.Readable
	}
	if c.GetUnsentBytes() > 0 {
		events |= executor.Writable
	}
	return events
}

func (c *Conn) updateEvents() {
	events := c.selectEvents()
	if c.loop == nil || events == c.watchedEvents {
		return
	}
	c.watchedEvents = events
	if c.loop.Watch(c.descriptor, events, c.onEvents) != nil {
		// The loop reports a socket that is shut down as failed, whichever events it watches.
		_ = unix.Shutdown(c.descriptor, unix.SHUT_RDWR)
	}
}

// handleEvents checks c.loop after each call of the handler, which may have closed the connection.
func (c *Conn) handleEvents(events executor.Events) {
	var err error
	if events&executor.Writable != 0 {
		err = c.sendBuffered()
	}
	switch {
	case c.loop == nil || err != nil:
	case events&c.watchedEvents&executor.Readable != 0:
		// Input that preceded a failure is delivered first. A later read then returns the failure.
		err = c.readInput()
	case events&executor.Failed != 0:
		err = unix.ECONNRESET
	}
	if err == nil || c.loop == nil {
		return
	}
	if errors.Is(err, io.EOF) {
		c.hasInputEnded = true
		c.updateEvents()
	} else {
		c.Detach()
	}
	c.handler.HandleEnd(err)
}

func (c *Conn) sendBuffered() error {
	if c.GetUnsentBytes() == 0 {
		return nil
	}
	sentBytes, err := c.sendAvailable(c.unsent.GetBytes())
	c.unsent.Discard(sentBytes)
	if c.GetUnsentBytes() == 0 {
		c.updateEvents()
		c.handler.HandleDrained()
	}
	return err
}

// readInput reads a bounded number of times. The loop reports what remains in its next turn, so no system call
// is spent on learning that the socket is empty, and no connection can starve the others.
func (c *Conn) readInput() error {
	for remainingCount := c.extraReadCount; ; remainingCount-- {
		isBufferFull, err := c.readOnce()
		if err != nil || !isBufferFull || remainingCount == 0 || c.loop == nil || c.isPaused {
			return err
		}
	}
}

func (c *Conn) readOnce() (isBufferFull bool, err error) {
	// Buffered input goes first. Otherwise each resumption would add a read to it, however little the
	// handler consumes, and the end of the input would overtake it.
	if c.resumeTimer.IsSet() && len(c.unconsumed.GetBytes()) > 0 {
		return false, nil
	}
	start := c.loop.GetElapsed()
	scratch := c.loop.GetScratch()
	// Plaintext gets the larger part, because the first record may have begun in an earlier read.
	plaintextBytes := 0
	if c.secured != nil {
		c.secured.prefetchState()
		plaintextBytes = len(scratch)/2 + 2*maxRecordBytes
	}
	receivedBytes, errno := receiveBytes(uintptr(c.descriptor), scratch[plaintextBytes:])
	switch {
	case errno == unix.EAGAIN:
		return false, nil
	case errno != 0:
		return false, os.NewSyscallError("receive", errno)
	case receivedBytes == 0:
		return false, io.EOF
	}
	data := scratch[plaintextBytes:][:receivedBytes]
	if c.secured != nil {
		data, err = c.secured.appendDecrypted(scratch[:0:plaintextBytes], data)
	}
	if receivedBytes < unchargedBytes {
		c.loop.ChargeFrame(c.traffic, start)
	}
	if len(data) > 0 {
		c.offerInput(data)
	}
	return receivedBytes == len(scratch)-plaintextBytes, err
}

// offerInput passes the unconsumed input, followed by data, to the handler.
func (c *Conn) offerInput(data []byte) {
	if len(c.unconsumed.GetBytes()) == 0 {
		consumedBytes := c.handler.HandleInput(data)
		c.unconsumed.Append(data[consumedBytes:])
		return
	}
	c.unconsumed.Append(data)
	consumedBytes := c.handler.HandleInput(c.unconsumed.GetBytes())
	c.unconsumed.Discard(consumedBytes)
}
