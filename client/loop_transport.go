package client

import (
	"net"
	"sync/atomic"

	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// loopTransport carries frames on a connection that a loop owns. The loop encodes and writes the requests,
// and runs the callbacks of the results.
type loopTransport struct {
	owner      streamOwner
	loop       executor.Loop
	connection socket.Stream
	parser     *frames.Parser
	sendSignal *executor.Signal
	// isProbePending is set until the loop has run the task of probeLoop.
	isProbePending atomic.Bool
	// handleEnd is nil once it has run.
	handleEnd func(error)
	// isBlocked is set while the sending waits for the connection to drain.
	isBlocked bool
}

// startLoopTransport takes over connection. handleEnd runs once, after connection is closed.
func startLoopTransport(owner streamOwner, loop executor.Loop, connection socket.Stream, handleEnd func(error)) {
	t := &loopTransport{owner: owner, loop: loop, connection: connection, handleEnd: handleEnd}
	t.parser = frames.NewResponseParser(owner.handleMessage)
	t.sendSignal = executor.NewSignal(loop, t.writeFrames)
	loop.Post(func() {
		err := owner.setTransport(t)
		if err == nil {
			err = connection.Attach(loop, t)
		}
		if err == nil {
			err = connection.Write([]byte(frames.Preface))
		}
		if err != nil {
			t.HandleEnd(err)
		}
	})
}

func (t *loopTransport) startSending() { t.sendSignal.Raise() }

func (t *loopTransport) closeTransport() { t.loop.Post(func() { t.HandleEnd(net.ErrClosed) }) }

// probeLoop reports whether the loop has had a turn since the previous call.
func (t *loopTransport) probeLoop() (hasRun bool) {
	hasRun = !t.isProbePending.Swap(true)
	if hasRun {
		t.loop.Post(func() { t.isProbePending.Store(false) })
	}
	return hasRun
}

// writeFrames stops after a failure. The responses that have arrived are still read, and then the connection ends.
func (t *loopTransport) writeFrames() {
	for t.handleEnd != nil {
		t.isBlocked = t.connection.GetUnsentBytes() > 0
		if t.isBlocked {
			return
		}
		frame := t.owner.takeFrame()
		if frame == nil || t.connection.Write(frame) != nil {
			return
		}
	}
}

// HandleInput implements socket.Handler.
func (t *loopTransport) HandleInput(data []byte) int {
	consumedBytes, err := t.parser.Parse(data)
	if consumedBytes < len(data) {
		t.owner.connection.recordInput(len(data) - consumedBytes)
	}
	if err != nil {
		t.HandleEnd(err)
	}
	return consumedBytes
}

// HandleDrained implements socket.Handler.
func (t *loopTransport) HandleDrained() {
	if t.isBlocked {
		t.writeFrames()
	}
}

// HandleEnd implements socket.Handler.
func (t *loopTransport) HandleEnd(err error) {
	if handleEnd := t.handleEnd; handleEnd != nil {
		t.handleEnd = nil
		t.connection.Close()
		handleEnd(err)
	}
}
