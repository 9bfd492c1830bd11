package feed

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// stream is the part of a consumer that depends on its kind.
type stream interface {
	// sendResponse passes the next response to the waiting reader, if there is one to send.
	sendResponse() (isSent bool)
	sendError(err *cutlinev1.Error)
	// checkTimers runs on each tick.
	checkTimers()
	closeSubscriptions()
}

// consumer is one client stream. It has at most one response in progress, so a client that
// does not read stops its own cursors and nothing else.
type consumer struct {
	hub    *Hub
	stream stream
	// principal is 0 without TLS.
	principal uint32
	// isWaiting is set from a ReadNext to its response. changedAt is when it last changed.
	isWaiting bool
	changedAt time.Duration
	// isDirty means that there may be something to send. hasBacklog means that the last response
	// was full, so the next one does not wait for a round.
	isDirty, hasBacklog, isScheduled bool
	// queueBytes is the total of its cursors.
	queueBytes int
	err        *cutlinev1.Error
}

func (c *consumer) registerConsumer() {
	c.changedAt = c.hub.now
	c.hub.addConsumer(c)
}

func (c *consumer) hasEnded() bool { return c.err != nil }

// startRead follows the registration of a reader with the stream.
func (c *consumer) startRead() {
	if c.err != nil {
		c.stream.sendError(c.err)
		return
	}
	c.isWaiting, c.changedAt = true, c.hub.now
	if c.hasBacklog {
		c.sendResponse()
	} else if c.isDirty {
		c.markDirty()
	}
}

func (c *consumer) markDirty() {
	if c.isDirty = true; c.isWaiting && !c.isScheduled {
		c.isScheduled = true
		c.hub.responses.addItem(c)
	}
}

func (c *consumer) answerRead() bool {
	c.isScheduled = false
	return c.isWaiting && c.sendResponse()
}

func (c *consumer) sendResponse() bool {
	c.isDirty, c.hasBacklog = false, false
	isSent := c.stream.sendResponse()
	if isSent {
		c.isWaiting, c.changedAt = false, c.hub.now
	}
	return isSent
}

func (c *consumer) handleTick() {
	switch {
	case c.err != nil:
	case !c.isWaiting && c.hub.now-c.changedAt > SlowConsumerTimeout:
		c.hub.slowConsumerCount++
		c.failConsumer(newOverloadedError("the consumer is too slow: the stream was not read for %v; resume it with its last token", SlowConsumerTimeout))
	default:
		c.stream.checkTimers()
	}
}

// failConsumer frees the subscriptions. The waiting read and all later ones get err.
func (c *consumer) failConsumer(err *cutlinev1.Error) {
	if c.err != nil {
		return
	}
	c.err = err
	c.stream.closeSubscriptions()
	if c.isWaiting {
		c.isWaiting = false
		c.stream.sendError(err)
	}
}

func (c *consumer) closeConsumer() {
	c.hub.postTask(0, func() { c.failConsumer(newUnavailableError("the stream is closed")) })
}

// getResponseBytes returns the size at which a response ends.
func (h *Hub) getResponseBytes() int { return h.config.PageBytes / 2 }
