package simulation

import (
	"bytes"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// clientBufferBytes is small, so that ordinary requests and responses meet a full connection.
const clientBufferBytes = 1 << 10

// connectionEnd is one end of the connection between a Go client and a node. It implements socket.Stream,
// and delivers its bytes in order, in segments of random sizes and with random delays.
type connectionEnd struct {
	scheduler *environment.Scheduler
	random    *rand.Rand
	peer      *connectionEnd
	maxDelay  time.Duration
	// loop and handler are nil unless the end is attached.
	loop    executor.Loop
	handler socket.Handler

	unsent []byte
	// bufferedBytes of the output have been accepted, and not yet offered to the handler of peer.
	bufferedBytes int
	lastArrivalAt time.Duration
	// input is unconsumed. Its last unofferedBytes have never been offered to handler.
	input          []byte
	unofferedBytes int

	isPaused, isReset, isClosed bool
}

func newClientConnection(scheduler *environment.Scheduler, maxDelay time.Duration) (first, second *connectionEnd) {
	first = &connectionEnd{scheduler: scheduler, random: scheduler.NewRandom(), maxDelay: maxDelay}
	second = &connectionEnd{scheduler: scheduler, random: first.random, maxDelay: maxDelay, peer: first}
	first.peer = second
	return first, second
}

func (e *connectionEnd) Attach(loop executor.Loop, handler socket.Handler) error {
	e.loop = loop
	e.handler = handler
	e.postEvent(e.resumeOutput)
	e.postEvent(e.offerInput)
	return nil
}

func (e *connectionEnd) Detach() {
	e.loop = nil
	e.handler = nil
}

func (e *connectionEnd) Write(data []byte) error {
	if e.isClosed || e.isReset {
		return net.ErrClosed
	}
	wasBlocked := len(e.unsent) > 0
	e.unsent = append(e.unsent, data...)
	if !wasBlocked {
		e.sendSegments()
	}
	return nil
}

func (e *connectionEnd) GetUnsentBytes() int { return len(e.unsent) }

func (e *connectionEnd) SetReading(isReading bool) {
	if isReading && e.isPaused {
		e.postEvent(e.offerInput)
	}
	e.isPaused = !isReading
}

func (e *connectionEnd) Close() {
	e.isClosed = true
	e.unsent = nil
	e.Detach()
	e.scheduleArrival(e.peer.resetEnd)
}

// resetEnd discards the input that is in transit, and reports a failure to the handler.
func (e *connectionEnd) resetEnd() {
	e.isReset = true
	e.postEvent(e.offerInput)
}

// postEvent runs event on the current loop, unless the end has left that loop by then.
func (e *connectionEnd) postEvent(event func()) {
	if loop := e.loop; loop != nil {
		loop.Post(func() {
			if e.loop == loop {
				event()
			}
		})
	}
}

func (e *connectionEnd) scheduleArrival(arrive func()) {
	now := e.scheduler.GetTime()
	e.lastArrivalAt = max(e.lastArrivalAt+1, now+chooseDuration(e.random, e.maxDelay/2, e.maxDelay))
	e.scheduler.Schedule(e.lastArrivalAt-now, arrive)
}

func (e *connectionEnd) sendSegments() {
	for len(e.unsent) > 0 && e.bufferedBytes < clientBufferBytes {
		segmentBytes := min(len(e.unsent), 1+e.random.IntN(clientBufferBytes))
		segment := bytes.Clone(e.unsent[:segmentBytes])
		e.unsent = e.unsent[segmentBytes:]
		e.bufferedBytes += segmentBytes
		e.scheduleArrival(func() { e.peer.receiveSegment(segment) })
	}
}

func (e *connectionEnd) receiveSegment(segment []byte) {
	if !e.isReset && !e.isClosed {
		e.input = append(e.input, segment...)
		e.unofferedBytes += len(segment)
		e.postEvent(e.offerInput)
	}
}

func (e *connectionEnd) offerInput() {
	if !e.isPaused && len(e.input) > 0 {
		e.peer.releaseBuffer(e.unofferedBytes)
		e.unofferedBytes = 0
		consumedBytes := e.handler.HandleInput(e.input)
		// A real loop reuses its read buffer, so a reference to consumed input must show as a wrong answer.
		clear(e.input[:consumedBytes])
		e.input = e.input[consumedBytes:]
	}
	if handler := e.handler; e.isReset && handler != nil {
		e.Detach()
		handler.HandleEnd(syscall.ECONNRESET)
	}
}

func (e *connectionEnd) releaseBuffer(byteCount int) {
	e.bufferedBytes -= byteCount
	if len(e.unsent) > 0 {
		e.postEvent(e.resumeOutput)
	}
}

func (e *connectionEnd) resumeOutput() {
	wasBlocked := len(e.unsent) > 0
	e.sendSegments()
	if wasBlocked && len(e.unsent) == 0 {
		e.handler.HandleDrained()
	}
}
