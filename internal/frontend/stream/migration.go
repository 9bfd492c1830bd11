package stream

import (
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A stream of frames can migrate to another loop while its operations run:
//
//  1. The source loop takes the streamState from the session, closes the session and detaches the connection.
//  2. The target loop opens a successor with that state, and attaches the connection.
//  3. The operations that were running finish on the source loop, which posts their results to the successor.
//
// The successor counts those operations from step 2 on. Otherwise it could end the stream before their results.
// The source loop posts step 2 before any result, so no result arrives before the successor exists.

// resultRelay passes the results of a closed session to its successor.
type resultRelay struct {
	target *clientLoop
	// successor belongs to target, and forwardedBytes to the source loop.
	successor      *session
	forwardedBytes int
}

// forwardResult does not retain result. Its copies have the same bound as the unsent results of a session.
func (r *resultRelay) forwardResult(tag uint64, result *cutlinev1.Result) {
	if r.forwardedBytes+GetResultSize(result) > MaxUnsentBytes {
		result = ShrinkResult(result, tag&tagWriteBit != 0, MaxUnsentBytes)
	}
	r.forwardedBytes += GetResultSize(result)
	copied := result.CloneVT()
	r.target.Post(func() { r.successor.FinishOperation(tag, copied) })
}

// RotateStreams migrates each stream of frames to the next loop, whatever its rate. The simulation uses it to
// combine migrations with faults.
func (s *Server) RotateStreams() {
	for _, open := range s.sessions.listSessions() {
		target := s.loops[(slices.Index(s.loops, open.loop)+1)%len(s.loops)]
		if open.canMigrate() {
			open.loop.Post(func() { open.migrateStream(target) })
		}
	}
}

// canMigrate is safe for concurrent use.
func (s *session) canMigrate() bool {
	_, hasFrames := s.carrier.(*frameCarrier)
	return hasFrames
}

// migrateStream moves the stream of s to target, unless the stream is ending, full or receiving a large frame.
// It requires canMigrate, and runs as a task of its own.
func (s *session) migrateStream(target *clientLoop) {
	// The carrier of a closed session may belong to another loop.
	if s.isClosed || s.endError != nil || s.isPaused() {
		return
	}
	c := s.carrier.(*frameCarrier)
	if c.assigned != s.loop || c.input.hasLargeFrame() {
		return
	}
	s.loop.server.reassignLoop(s.loop, target)
	c.assigned = target
	c.moveToAssignedLoop()
}

// moveToAssignedLoop replaces the session by a successor on the assigned loop.
func (c *frameCarrier) moveToAssignedLoop() {
	if c.isClosed {
		return
	}
	previous := c.session
	state := previous.streamState
	relay := &resultRelay{target: c.assigned}
	// The closed session must release neither the responses nor the pending operations of the principal.
	previous.streamState = streamState{
		responses: responseQueue{account: state.responses.account},
		spacing:   responseSpacing{timer: state.spacing.timer},
	}
	previous.relay = relay
	previous.loop.addRunningOperations(-state.runningCount)
	previous.closeSession()
	c.stall.timer.Stop()
	c.connection.Detach()
	relay.target.Post(func() {
		relay.successor = relay.target.resumeSession(c, previous.caller, previous.number, state)
		relay.target.addRunningOperations(state.runningCount)
		relay.target.server.sessions.copyRate(relay.successor, previous)
		// A pending receipt was on the timer of the source loop.
		relay.successor.checkClientBlocked()
		c.attachSession(relay.successor)
	})
}

// addRunningOperations adds all operationCount running operations of one session to l. A negative count removes them.
func (l *clientLoop) addRunningOperations(operationCount int) {
	l.runningCount += operationCount
	l.busySessionCount += cmp.Compare(operationCount, 0)
}
