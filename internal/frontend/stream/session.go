package stream

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// heartbeatInterval separates the empty responses of a session whose pings cannot be read.
	heartbeatInterval = 50 * time.Millisecond
	// The low tagSizeBits of an operation's tag hold its size, which is at most MaxBatchBytes. The others hold the
	// number of its request, and tagWriteBit.
	tagSizeBits = 23
	tagWriteBit = 1 << 63
)

// carrier moves the messages of one session. Its methods run on the loop of the session, do not block, and
// do not call the session.
type carrier interface {
	// isWritable reports whether writeResponse may be called. After false, the carrier marks the session
	// as changed once it may.
	isWritable() bool
	// writeResponse takes ownership of written. An error closes the session.
	writeResponse(written *response) error
	// setReading pauses or resumes the requests.
	setReading(isReading bool)
	// endStream follows the last response. reason is io.EOF at the normal end, and net.ErrClosed if the
	// stream must be closed at once.
	endStream(reason error)
}

// session is the state of one stream of operations, whatever its carrier.
type session struct {
	loop    *clientLoop
	carrier carrier
	// caller is nil without TLS.
	caller *access.Caller
	// restoreAttempt is empty unless the session belongs to a restore.
	restoreAttempt string
	// number distinguishes the sessions for admission. It need not be unique.
	number uint16
	// isChanged is set while the session is in clientLoop.changed.
	isChanged bool
	isClosed  bool
	// relay is set once the stream has migrated to another loop.
	relay *resultRelay
	streamState
	// reserveInput is nil unless the requests are paused until it returns true.
	reserveInput func() bool

	heartbeatTimer executor.Timer
	stopTrustWatch func() bool
	meter          sessionMeter
}

// streamState is the part of a session that follows its stream to another loop.
type streamState struct {
	// isResponseDue forces the next response, even without results or beyond the window.
	isResponseDue bool
	isDraining    bool
	// runningCount and runningBytes describe the operations without a result.
	runningCount, runningBytes int
	// chargedCount is this session's share of the pending operations of caller.
	chargedCount int
	// unpaidBytes is the fraction of a unit that the sent responses still owe to the rate limit.
	unpaidBytes int
	responses   responseQueue
	window      window
	spacing     responseSpacing
	// revocationCount is the last one of caller. The requests through revokedRequestNumber were admitted before it.
	revocationCount, revokedRequestNumber uint64
	// endError is set once no more requests are accepted. io.EOF is the normal end.
	endError error
	// redirect is an endpoint for the next response, or empty.
	redirect string
	// unsentClusterID is empty after the first response.
	unsentClusterID string
	sentLineage     *cutlinev1.Lineage
}

// openSession returns a session that lasts until it calls endStream, or until closeSession.
func (l *clientLoop) openSession(source carrier, caller *access.Caller, number uint16) *session {
	return l.resumeSession(source, caller, number, streamState{unsentClusterID: l.server.config.ClusterID})
}

// resumeSession is openSession for a stream that has state.
func (l *clientLoop) resumeSession(source carrier, caller *access.Caller, number uint16, state streamState) *session {
	s := &session{loop: l, carrier: source, caller: caller, number: number, streamState: state}
	s.responses.account = l.server.config.Memory.FrameResponses
	s.heartbeatTimer = l.NewTimer(s.requestResponse)
	s.spacing.timer = l.NewTimer(func() { l.markChanged(s) })
	if caller != nil {
		s.stopTrustWatch = context.AfterFunc(caller.Trusted, func() {
			l.Post(func() { s.endRequests(access.ErrNotTrusted) })
		})
	}
	l.server.sessions.addSession(s)
	s.followServerState()
	return s
}

// followServerState reacts to Server.Drain, Server.Stop and Server.Close.
func (s *session) followServerState() {
	server := s.loop.server
	if server.isStopping.Load() {
		s.endRequests(errStopping)
	}
	if server.isDraining.Load() && !s.isDraining {
		s.isDraining = true
		s.isResponseDue = true
	}
	s.loop.markChanged(s)
}

// handleRequest starts the operations of message, an encoded BatchRequest, which it does not retain.
// A malformed message ends the session, and none of its operations is executed.
func (s *session) handleRequest(message []byte) {
	if s.endError != nil {
		return
	}
	request := &s.loop.request
	defer request.clearOperations()
	if failure := request.decodeMessage(message); failure != nil {
		s.endRequests(failure)
		return
	}
	s.loop.markChanged(s)
	s.window.responseLimit = request.responseLimit
	if len(request.operations) == 0 {
		isPing := request.responseLimit == 0
		s.isResponseDue = s.isResponseDue || isPing
		return
	}
	s.observeRevocations()
	s.window.receivedCount++
	s.spacing.hasUnansweredRequest = true
	admitted := s.admitOperations(request.operations, len(message))
	if len(admitted) < len(request.operations) {
		s.window.acknowledgeRequests(s.window.receivedCount)
	}
	s.checkClientBlocked()
	s.loop.frontEnd.BeginBatch(admitted)
	for _, operation := range admitted {
		s.startOperation(operation)
	}
}

// checkClientBlocked follows each change of the window that can block the client.
func (s *session) checkClientBlocked() {
	if s.window.isClientBlocked() {
		s.loop.receipts.scheduleReceipt(s)
	}
}

func (s *session) startOperation(operation *cutlinev1.Operation) {
	requestBytes := len(operation.Key) + len(operation.Value) + len(operation.End) + len(operation.RequestId)
	if s.runningCount == 0 {
		s.loop.busySessionCount++
	}
	s.runningCount++
	s.runningBytes += requestBytes
	s.loop.runningCount++
	tag := s.window.receivedCount<<tagSizeBits | uint64(requestBytes)
	if operation.Type.IsWrite() {
		tag |= tagWriteBit
	} else {
		s.spacing.runningReadCount++
	}
	caller := gateway.Caller{Receiver: s, Tag: tag, Connection: s.number}
	s.loop.frontEnd.StartOperation(operation, caller)
}

// FinishOperation implements gateway.Receiver.
func (s *session) FinishOperation(tag uint64, result *cutlinev1.Result) {
	if s.relay != nil {
		s.relay.forwardResult(tag, result)
		return
	}
	s.releaseOperation(tag, result.Id)
	if s.precedesRevocation(tag) {
		// The session has not kept the keys of the operation, so only a retry can be checked.
		result = access.WithholdResult(result, tag&tagWriteBit != 0)
	}
	s.addResult(result, tag&tagWriteBit != 0)
}

// GetPrincipalID implements gateway.PrincipalReceiver.
func (s *session) GetPrincipalID() uint32 { return s.caller.GetRights().GetPrincipalID() }

// FinishEncoded implements gateway.EncodedReceiver. It declines a result that FinishOperation might replace.
func (s *session) FinishEncoded(tag, id uint64, result cutlinev1.EncodedResult) bool {
	if s.isClosed || s.precedesRevocation(tag) || s.responses.isNearLimit() || s.responses.isNodeFull() {
		return false
	}
	s.releaseOperation(tag, id)
	last := s.responses.openResponse()
	s.responses.extendResponse(last, result.AppendTo(last.frame, id))
	s.loop.markChanged(s)
	return true
}

func getRequestNumber(tag uint64) uint64 { return (tag &^ tagWriteBit) >> tagSizeBits }

// precedesRevocation reports whether the caller has lost a right since the operation with tag was admitted.
func (s *session) precedesRevocation(tag uint64) bool {
	s.observeRevocations()
	return getRequestNumber(tag) <= s.revokedRequestNumber
}

// releaseOperation reverses startOperation.
func (s *session) releaseOperation(tag, id uint64) {
	if s.runningCount == 0 {
		panic(fmt.Sprintf("session %d has no running operation for the result with ID %d", s.number, id))
	}
	s.runningCount--
	s.runningBytes -= int(tag % (1 << tagSizeBits))
	s.loop.runningCount--
	if tag&tagWriteBit == 0 {
		s.spacing.runningReadCount--
	}
	if s.runningCount == 0 {
		s.loop.busySessionCount--
	}
	s.window.acknowledgeRequests(getRequestNumber(tag))
}

func (s *session) observeRevocations() {
	if count := s.caller.GetRevocationCount(); count != s.revocationCount {
		s.revocationCount = count
		s.revokedRequestNumber = s.window.receivedCount
	}
}

// addRefusal answers an operation that has not started.
func (s *session) addRefusal(result *cutlinev1.Result) { s.addResult(result, false) }

func (s *session) addResult(result *cutlinev1.Result, isWrite bool) {
	if !s.isClosed {
		s.responses.appendResult(result, isWrite)
	}
	// A closed session must still return its share of the principal's pending operations.
	s.loop.markChanged(s)
}

// requestResponse makes a response due at the end of this turn.
func (s *session) requestResponse() {
	s.isResponseDue = true
	s.loop.markChanged(s)
}

// endRequests makes the session end with reason once all accepted operations are answered.
func (s *session) endRequests(reason error) {
	s.endError = cmp.Or(s.endError, reason)
	s.loop.markChanged(s)
}

// awaitReservation pauses the requests until reserveInput returns true. It is called at least with each heartbeat.
func (s *session) awaitReservation(reserveInput func() bool) {
	s.reserveInput = reserveInput
	s.loop.markChanged(s)
}

func (s *session) isPaused() bool { return s.isFull() || s.reserveInput != nil }

// hasDueResponse ignores the window and the spacing if waiting cannot make the next response larger, or if the
// session would not read a higher limit.
func (s *session) hasDueResponse() bool {
	if s.isResponseDue {
		return true
	}
	if s.responses.resultCount == 0 {
		return false
	}
	isReading := s.endError == nil && !s.isPaused()
	if s.runningCount == 0 || s.responses.hasFullBatch() || !isReading {
		return true
	}
	return !s.spacing.holdResults(s.loop.GetFrameInterval(executor.ClientTraffic)) && s.window.allowsResponse()
}

// writeResponses runs at the end of each turn in which the session has changed.
func (s *session) writeResponses() {
	s.chargeCaller(s.runningCount)
	if s.isClosed {
		return
	}
	if s.reserveInput != nil && (s.endError != nil || s.reserveInput()) {
		s.reserveInput = nil
	}
	isBroken := s.loop.server.isClosed.Load()
	for !isBroken && s.hasDueResponse() && s.carrier.isWritable() {
		isBroken = s.carrier.writeResponse(s.takeResponse()) != nil
	}
	switch {
	case isBroken:
		s.closeSession()
		s.carrier.endStream(net.ErrClosed)
	case s.endError != nil && s.runningCount == 0 && !s.hasDueResponse() && s.carrier.isWritable():
		s.closeSession()
		s.carrier.endStream(s.endError)
	case !s.isPaused():
		s.carrier.setReading(true)
	default:
		s.carrier.setReading(false)
		if !s.heartbeatTimer.IsSet() {
			s.heartbeatTimer.Reset(heartbeatInterval)
		}
	}
}

// takeResponse completes the oldest response with the state of the session and the node.
func (s *session) takeResponse() *response {
	taken := s.responses.takeResponse()
	if taken.resultCount > 0 {
		s.window.sentCount++
	}
	if s.caller != nil {
		s.unpaidBytes += taken.unpaidBytes
		s.caller.ChargeUnits(s.unpaidBytes / access.UnitBytes)
		s.unpaidBytes %= access.UnitBytes
	}
	status := s.loop.server.config.Status
	taken.frame = cutlinev1.AppendResponseStatus(taken.frame, status.GetClusterTime(), s.isDraining)
	taken.frame = cutlinev1.AppendRequestLimit(taken.frame, s.window.updateRequestLimit(s.loop.busySessionCount))
	if interval := s.loop.GetFrameInterval(executor.ClientTraffic); interval > 0 {
		taken.frame = cutlinev1.AppendRequestInterval(taken.frame, interval)
	}
	if status.IsSlowForClient(uint64(s.number)) {
		taken.frame = cutlinev1.AppendSlowFlag(taken.frame)
	}
	if s.redirect != "" {
		taken.frame = cutlinev1.AppendRedirect(taken.frame, s.redirect)
		s.redirect = ""
	}
	if s.unsentClusterID != "" {
		taken.frame = cutlinev1.AppendClusterID(taken.frame, s.unsentClusterID)
		taken.frame = cutlinev1.AppendRegion(taken.frame, s.loop.server.config.Region)
		s.unsentClusterID = ""
	}
	if lineage := status.GetLineage(); lineage != s.sentLineage {
		taken.frame, s.sentLineage = cutlinev1.AppendLineage(taken.frame, lineage), lineage
	}
	frames.FinishMessage(taken.frame)
	s.isResponseDue = false
	s.spacing.recordResponse()
	s.checkClientBlocked()
	return taken
}

// closeSession discards all present and future results. The session does not call its carrier again.
func (s *session) closeSession() {
	if s.isClosed {
		return
	}
	s.isClosed = true
	s.endError = cmp.Or(s.endError, net.ErrClosed)
	s.responses.discardResponses()
	s.heartbeatTimer.Stop()
	s.spacing.timer.Stop()
	if s.stopTrustWatch != nil {
		s.stopTrustWatch()
	}
	s.loop.server.sessions.removeSession(s)
}
