package stream

import (
	"errors"
	"io"
	"net"
	"time"

	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
)

// lingerTimeout is how long a connection is read after its last frame. Closing it with
// unread requests would reset it, which can discard responses that are in transit.
const lingerTimeout = time.Second

// maxLingerStall is how long a connection lingers while the client receives none of the remaining output.
const maxLingerStall = 5 * time.Second

// frameCarrier carries a session in plain frames, on a connection that the loop of the session owns.
type frameCarrier struct {
	connection socket.Stream
	parser     *frames.Parser
	session    *session
	input      frameInput
	stall      inputStall
	// assigned is nil until the first request that is no ping.
	assigned *clientLoop
	// hasUnreadFrames is set while the connection holds input that it offers again when reading resumes.
	hasUnreadFrames bool
	hasInputEnded   bool
	isClosed        bool
	done            func()
}

// ServeFrames serves a session on connection, which is not attached to a loop. caller is nil without TLS.
// done runs on a loop once connection is closed.
func (s *Server) ServeFrames(connection socket.Stream, caller *access.Caller, done func()) {
	c := &frameCarrier{connection: connection, done: done}
	c.input = frameInput{frameShare: caller.OpenShare(s.config.Memory.FrameInput), excessShare: caller.OpenShare(s.config.Memory.ExcessInput)}
	c.parser = frames.NewRequestParser(c.handleMessage)
	number, initial := s.registerStream()
	initial.Post(func() {
		c.attachSession(initial.openSession(c, caller, number))
		c.session.requestResponse()
	})
}

func (c *frameCarrier) attachSession(opened *session) {
	c.session = opened
	c.stall = inputStall{timer: opened.loop.NewTimer(c.checkInputStall)}
	if err := c.connection.Attach(opened.loop.Loop, c); err != nil {
		c.closeConnection()
	}
}

// HandleInput implements socket.Handler. It discards the input of a session that is ending.
func (c *frameCarrier) HandleInput(data []byte) int {
	if c.session.endError != nil {
		c.input.releaseAll()
		return len(data)
	}
	consumedBytes, err := c.parser.Parse(data)
	unparsed := data[consumedBytes:]
	if !c.isClosed && !c.input.chargeUnparsed(len(unparsed), c.parser.GetFrameBytes(unparsed)) {
		c.input.releaseAll()
		consumedBytes, err = len(data), errInputExceedsShare
	}
	c.recordInputProgress()
	c.hasUnreadFrames = errors.Is(err, frames.ErrPaused)
	switch {
	case c.hasUnreadFrames:
		c.connection.SetReading(false)
	case err != nil:
		c.session.endRequests(err)
	case c.hasInputEnded:
		c.session.endRequests(io.EOF)
	case c.input.awaitedBytes > 0:
		c.connection.SetReading(false)
		c.session.awaitReservation(c.input.reserveFrame)
	}
	return consumedBytes
}

// handleMessage assigns the connection to a loop at its first operation. The order in which connections open
// says nothing about their load, since each client has an idle standby, and the busiest loop limits the node.
func (c *frameCarrier) handleMessage(message []byte) error {
	if current := c.session.loop; c.assigned == nil && len(message) > 0 {
		c.assigned = current.server.assignLoop(current)
		if c.assigned != current {
			current.Defer(c.moveToAssignedLoop)
			return frames.ErrPaused
		}
	}
	if c.session.isFull() {
		return frames.ErrPaused
	}
	c.session.handleRequest(message)
	return nil
}

// HandleDrained implements socket.Handler.
func (c *frameCarrier) HandleDrained() {
	c.session.loop.markChanged(c.session)
	c.closeIfFinished()
}

// HandleEnd implements socket.Handler. A client that has closed only its sending side still gets its results.
func (c *frameCarrier) HandleEnd(err error) {
	if !errors.Is(err, io.EOF) {
		c.closeConnection()
		return
	}
	c.hasInputEnded = true
	if !c.hasUnreadFrames {
		c.session.endRequests(io.EOF)
	}
	c.closeIfFinished()
}

func (c *frameCarrier) isWritable() bool { return c.connection.GetUnsentBytes() == 0 }

func (c *frameCarrier) writeResponse(written *response) error {
	defer written.releaseResponse()
	return c.connection.Write(written.frame)
}

func (c *frameCarrier) setReading(isReading bool) { c.connection.SetReading(isReading) }

func (c *frameCarrier) endStream(reason error) {
	isBroken := errors.Is(reason, net.ErrClosed)
	if !isBroken && !errors.Is(reason, io.EOF) {
		isBroken = c.connection.Write(frames.EncodeError(reason)) != nil
	}
	if isBroken {
		c.closeConnection()
		return
	}
	c.connection.SetReading(true)
	c.scheduleClose(0)
	c.closeIfFinished()
}

// scheduleClose closes the connection lingerTimeout or more after the client has received all output. stallDuration
// is the time for which it has received none.
func (c *frameCarrier) scheduleClose(stallDuration time.Duration) {
	previousBytes := socket.GetUndeliveredBytes(c.connection)
	c.session.loop.PostAfter(lingerTimeout, func() {
		stallDuration += lingerTimeout
		if socket.GetUndeliveredBytes(c.connection) < previousBytes {
			stallDuration = 0
		}
		if c.isClosed || previousBytes == 0 || stallDuration >= maxLingerStall || c.session.loop.server.isClosed.Load() {
			c.closeConnection()
		} else {
			c.scheduleClose(stallDuration)
		}
	})
}

func (c *frameCarrier) closeIfFinished() {
	if c.session.isClosed && c.hasInputEnded && c.connection.GetUnsentBytes() == 0 {
		c.closeConnection()
	}
}

func (c *frameCarrier) closeConnection() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.stall.timer.Stop()
	c.input.releaseAll()
	c.session.closeSession()
	c.connection.Close()
	if c.assigned != nil {
		c.assigned.server.releaseLoop(c.assigned)
	}
	c.done()
}
