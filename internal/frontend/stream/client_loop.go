package stream

import (
	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/platform/executor"
)

// clientLoop holds what the sessions of one loop share.
type clientLoop struct {
	executor.Loop
	server   *Server
	frontEnd FrontEnd
	// assignedCount is the number of streams that assignLoop has given to this loop.
	assignedCount int

	// request is the request that a session is handling.
	request decodedRequest
	// runningCount is the number of operations without a result, and busySessionCount that of their sessions.
	runningCount     int
	busySessionCount int
	receipts         receiptTimer

	// changed holds the sessions that may have something to write at the end of this turn.
	changed []*session
	// outputTask is created once, so that a turn does not allocate.
	outputTask func()
	_          cpu.CacheLinePad
}

func newClientLoop(server *Server, loop executor.Loop) *clientLoop {
	l := &clientLoop{Loop: loop, server: server, frontEnd: server.config.GetFrontEnd(loop)}
	l.receipts.timer = loop.NewTimer(l.receipts.handleTick)
	// The second deferral puts the responses behind the turn's few writes to peers, which then work meanwhile.
	writeResponses := l.writeResponses
	l.outputTask = func() { l.DeferOutput(writeResponses) }
	return l
}

// markChanged makes changed write its due responses at the end of this turn.
func (l *clientLoop) markChanged(changed *session) {
	if changed.isChanged {
		return
	}
	changed.isChanged = true
	if len(l.changed) == 0 {
		l.DeferOutput(l.outputTask)
	}
	l.changed = append(l.changed, changed)
}

func (l *clientLoop) writeResponses() {
	l.SetClientCount(l.busySessionCount)
	for _, changed := range l.changed {
		changed.writeResponses()
		changed.isChanged = false
	}
	clear(l.changed)
	l.changed = l.changed[:0]
}
