package client

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

// A connection has no sending goroutine. Whoever makes a batch due encodes and writes it
// when it unlocks the Client, and only a write that would block moves to a new goroutine.
const (
	// fullBatchOperations is the queue length at which a batch is sent without pacing.
	fullBatchOperations = 256
	// fullBatchBytes ends a batch. With one more operation it is below MaxBatchBytes.
	fullBatchBytes = 256 << 10
	// maxRetainedFrameBytes bounds the buffer that a connection keeps between batches.
	maxRetainedFrameBytes = 2 * fullBatchBytes
)

// requestSend makes unlockAndFlush send the next batch of carrier if it is due, and otherwise
// arranges for a later call.
func (c *Client) requestSend(carrier *connection, now time.Duration) {
	if !carrier.isSending && c.checkSendDue(carrier, now) {
		carrier.isSending = true
		carrier.nextDue, c.due = c.due, carrier
	}
}

// checkSendDue reports whether carrier has something to send at now. It sets the pacing
// timer if operations must wait.
func (c *Client) checkSendDue(carrier *connection, now time.Duration) bool {
	if carrier.isClosed || (len(carrier.queue) == 0 && !carrier.isPingDue) {
		return false
	}
	delay := carrier.lastSendAt + carrier.getSendInterval(c.config.SendInterval) - now
	if delay <= 0 || carrier.isPingDue || len(carrier.inFlight) == 0 || len(carrier.queue) >= fullBatchOperations {
		return true
	}
	if !carrier.isPacingTimerSet {
		carrier.isPacingTimerSet = true
		carrier.transport.setTimer(delay)
	}
	return false
}

func (c *Client) handlePacingTimer(carrier *connection) {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	carrier.isPacingTimerSet = false
	c.requestSend(carrier, c.getElapsed())
}

// encodeBatch starts the attempts of the next batch, or a ping, and stores it in
// carrier.frame. It runs under the mutex, so the memory of a finished call is never read.
func (c *Client) encodeBatch(carrier *connection, now time.Duration) {
	frame := frames.StartMessage(carrier.frame)
	takenCount := 0
	for ; !carrier.isPingDue && takenCount < min(len(carrier.queue), cutlinev1.MaxBatchOperations) && len(frame) < fullBatchBytes; takenCount++ {
		if pending := carrier.queue[takenCount]; pending.result != nil || now > pending.sendBy {
			c.abandonCall(pending, timeoutReason)
		} else {
			c.startAttempt(pending, carrier, now)
			frame = cutlinev1.AppendOperation(frame, &pending.operation)
		}
	}
	frames.FinishMessage(frame)
	carrier.frame, carrier.isPingDue = frame, false
	clear(carrier.queue[:takenCount])
	if takenCount < len(carrier.queue) {
		carrier.queue = carrier.queue[takenCount:]
	} else if takenCount > 0 {
		carrier.queue, carrier.lastSendAt = carrier.queue[:0], now
		if carrier.isPacingTimerSet {
			carrier.isPacingTimerSet = false
			carrier.transport.stopTimer()
		}
	}
}

// sendBatch sends carrier.frame without blocking. The caller does not hold the mutex.
func (c *Client) sendBatch(carrier *connection) {
	if rest := carrier.transport.trySend(carrier.frame); len(rest) > 0 {
		go c.continueSending(carrier, rest)
	} else if c.finishSend(carrier) {
		go c.continueSending(carrier, carrier.frame)
	}
}

// continueSending sends frame, and then all batches that are due.
func (c *Client) continueSending(carrier *connection, frame []byte) {
	for carrier.transport.sendFrame(frame); c.finishSend(carrier); {
		carrier.transport.sendFrame(carrier.frame)
	}
}

// finishSend either encodes the next batch and returns true, or ends the sending.
func (c *Client) finishSend(carrier *connection) bool {
	c.mutex.Lock()
	if cap(carrier.frame) > maxRetainedFrameBytes {
		carrier.frame = nil
	}
	now := c.getElapsed()
	isDue := c.checkSendDue(carrier, now)
	if carrier.isSending = isDue; isDue {
		c.encodeBatch(carrier, now)
	}
	c.unlockAndFlush()
	return isDue
}
