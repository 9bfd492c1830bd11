package stream

import (
	"time"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	inputStallCheckInterval = 250 * time.Millisecond
	// maxInputStall is how long a client without progress keeps the reservation of a frame while another frame waits.
	maxInputStall = 2 * time.Second
)

// inputStall measures how long the client of a connection with a large incomplete frame has made no progress.
type inputStall struct {
	timer executor.Timer
	// duration counts checks, so a delay of the loop does not add to it.
	duration time.Duration
	// refusalCount and undeliveredBytes are the values at the previous check.
	refusalCount     uint64
	undeliveredBytes int
}

// recordInputProgress restarts the measurement. The checks run only while a frame holds or awaits a reservation.
func (c *frameCarrier) recordInputProgress() {
	c.stall.duration = 0
	if c.input.hasLargeFrame() && !c.stall.timer.IsSet() {
		c.stall.timer.Reset(inputStallCheckInterval)
	}
}

// checkInputStall closes the connection if it has stalled for maxInputStall, and a reservation was refused since the
// previous check. An error frame would keep the input in memory until the stalled client has read it.
func (c *frameCarrier) checkInputStall() {
	if !c.input.hasLargeFrame() {
		return
	}
	previous := c.stall
	c.stall.refusalCount = c.session.loop.server.config.Memory.FrameInput.GetRefusalCount()
	c.stall.undeliveredBytes = socket.GetUndeliveredBytes(c.connection)
	c.stall.duration += inputStallCheckInterval
	// A client cannot send while the connection is not read. It then stalls only if it receives no output either.
	isReceiving := c.isWritable() || c.stall.undeliveredBytes != previous.undeliveredBytes
	if c.input.frameBytes == 0 || c.session.isPaused() && isReceiving {
		c.stall.duration = 0
	}
	if c.stall.duration >= maxInputStall && c.stall.refusalCount != previous.refusalCount {
		c.closeConnection()
		return
	}
	c.stall.timer.Reset(inputStallCheckInterval)
}
