package stream

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	// A session is not read while it has MaxStreamOperations operations, or
	// maxStreamBytes bytes of requests and results, that are not yet answered.
	MaxStreamOperations = 16 << 10
	maxStreamBytes      = 16 << 20
	// MaxUnsentBytes bounds the results of the reads that were accepted before that.
	// Beyond it they are replaced by refusals.
	MaxUnsentBytes = 32 << 20
	// While other operations are running, a response follows the previous one after
	// responseInterval, or more on a congested network, or once it has fullResponseResults or fullResponseBytes.
	responseInterval    = 500 * time.Microsecond
	fullResponseResults = 256
	fullResponseBytes   = 256 << 10
	// heartbeatInterval separates empty responses while pings cannot be read.
	heartbeatInterval = 50 * time.Millisecond
)

// response is a BatchResponse in a frame. One result is below 3 MiB, and none is added
// beyond fullResponseBytes, so it stays below MaxBatchBytes.
type response struct {
	frame       []byte
	resultCount int
}

var responsePool = sync.Pool{New: func() any { return new(response) }}

func newResponse() *response {
	created := responsePool.Get().(*response)
	created.frame, created.resultCount = frames.StartMessage(created.frame), 0
	return created
}

func (r *response) releaseResponse() { responsePool.Put(r) }

// urgency is how soon a session has something to send.
type urgency uint8

const (
	urgencyNone urgency = iota
	urgencyPaced
	urgencyImmediate
)

// session is the state of one stream of operations, whatever its transport. A dispatcher
// starts its operations, the backend adds results from any goroutine, and the transport
// takes responses. All methods are safe for concurrent use.
type session struct {
	server     *Server
	dispatcher *dispatcher
	// notifySender tells the transport to call takeResponse. It does not block.
	notifySender func()
	stopWatches  []func() bool
	// caller is nil without TLS.
	caller *access.Caller
	// number tells admission the sessions apart. It need not be unique.
	number uint16

	mutex sync.Mutex
	// runningCount and runningBytes describe the operations without a result.
	runningCount, runningBytes int
	unsent                     []*response
	unsentCount, unsentBytes   int
	// accountedBytes is the share of Server.unsentBytes.
	accountedBytes int
	// finishedCount operations, some of which had finishedSlots, have not been passed to recycleSlots.
	finishedCount int
	finishedSlots []*operationSlot
	isResponseDue bool
	// knownUrgency is what the transport has been told.
	knownUrgency urgency
	lastSendAt   time.Duration
	// endError is set once no more requests are accepted; io.EOF is the normal end.
	endError error
	isClosed bool
	// startedCount counts all operations, and redirect is for the next response; see sessionSet.
	startedCount int
	redirect     string
}

var openedSessionCount atomic.Uint32

// openSession returns a session whose first response is due. The transport must close it.
func (s *Server) openSession(source *dispatcher, notifySender func()) *session {
	opened := &session{server: s, dispatcher: source, notifySender: notifySender, isResponseDue: true}
	opened.number = uint16(openedSessionCount.Add(1))
	opened.stopWatches = []func() bool{
		context.AfterFunc(s.draining, func() { _ = opened.startOperations(0, 0) }),
		context.AfterFunc(s.stopping, func() {
			// Requests in transit are dropped unanswered, so this is no refusal.
			opened.endRequests(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the node is stopping"))
		}),
	}
	s.sessions.addSession(opened)
	return opened
}

// setDispatcher replaces the dispatcher of a session that has had no operation. Only the transport may call it.
func (s *session) setDispatcher(source *dispatcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dispatcher = source
}

// unlockAndNotify releases the mutex, and notifies the transport if the urgency has risen.
func (s *session) unlockAndNotify() {
	current := s.getUrgency()
	hasRisen := current > s.knownUrgency
	s.knownUrgency = max(s.knownUrgency, current)
	s.mutex.Unlock()
	if hasRisen {
		s.notifySender()
	}
}

// getUrgency requires the mutex.
func (s *session) getUrgency() urgency {
	switch {
	case s.isClosed:
		return urgencyNone
	case s.isResponseDue, s.unsentCount >= fullResponseResults, s.unsentBytes >= fullResponseBytes,
		s.runningCount == 0 && (s.unsentCount > 0 || s.endError != nil):
		return urgencyImmediate
	case s.unsentCount > 0 || s.exceedsLimits():
		return urgencyPaced
	default:
		return urgencyNone
	}
}

// exceedsLimits requires the mutex.
func (s *session) exceedsLimits() bool {
	return s.runningCount+s.unsentCount >= MaxStreamOperations || s.runningBytes+s.unsentBytes >= maxStreamBytes
}

// isFull reports whether the transport must stop reading. It can become false only
// together with a response.
func (s *session) isFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.exceedsLimits()
}

func (s *session) getRunningCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runningCount
}

// startOperations accepts a request, unless the session is ending. A request without
// operations is a ping, which makes a response due.
func (s *session) startOperations(operationCount, byteCount int) error {
	s.mutex.Lock()
	defer s.unlockAndNotify()
	s.isResponseDue = s.isResponseDue || operationCount == 0
	if s.endError == nil {
		if s.runningCount == 0 && operationCount > 0 {
			s.dispatcher.busySessionCount.Add(1)
		}
		s.runningCount += operationCount
		s.startedCount += operationCount
		s.runningBytes += byteCount
	}
	return s.endError
}

// refuseOperations answers operations that were not started, unless the session is ending.
func (s *session) refuseOperations(ids []uint64, refusal *cutlinev1.Error) error {
	s.mutex.Lock()
	defer s.unlockAndNotify()
	if s.endError != nil {
		return s.endError
	}
	result := cutlinev1.Result{Error: refusal}
	for _, result.Id = range ids {
		s.encodeResult(&result)
	}
	return nil
}

// endRequests makes the session end with err once all accepted operations are answered.
func (s *session) endRequests(err error) {
	s.mutex.Lock()
	defer s.unlockAndNotify()
	s.endError = cmp.Or(s.endError, err)
}

// FinishGet implements replica.GetHandler.
func (s *session) FinishGet(get *replica.Get, result *cutlinev1.Result) {
	s.addResult(get.ID, len(get.Key), nil, result)
}

// addResult encodes the result of an operation, whose slot may be nil. It runs on the event
// loops of the backend, so it makes no system call and does not allocate.
func (s *session) addResult(callerID uint64, requestBytes int, slot *operationSlot, borrowed *cutlinev1.Result) {
	// The result belongs to the backend, so the ID is replaced in a shallow copy.
	result := cutlinev1.Result{
		Id: callerID, Error: borrowed.Error, Revision: borrowed.Revision, Row: borrowed.Row,
		Counter: borrowed.Counter, Rows: borrowed.Rows, NextKey: borrowed.NextKey,
	}
	s.mutex.Lock()
	s.runningCount--
	if s.runningCount == 0 {
		s.dispatcher.busySessionCount.Add(-1)
	}
	s.runningBytes -= requestBytes
	if s.finishedCount++; slot != nil {
		s.finishedSlots = append(s.finishedSlots, slot.releaseSlot())
	}
	if !s.isClosed {
		s.encodeResult(&result)
	}
	// A client that reads no responses must not keep slots from the other sessions.
	if s.isClosed || s.runningCount == 0 {
		s.recycleSlots()
	}
	s.unlockAndNotify()
}

// encodeResult requires the mutex.
func (s *session) encodeResult(result *cutlinev1.Result) {
	if s.unsentBytes > MaxUnsentBytes-cutlinev1.MaxBatchBytes && s.unsentBytes+GetResultSize(result) > MaxUnsentBytes {
		result = ShrinkResult(result, MaxUnsentBytes)
	}
	if s.accountedBytes > 0 && s.server.GetUnsentBytes() >= maxNodeUnsentBytes {
		result = ShrinkResult(result, maxNodeUnsentBytes)
	}
	var last *response
	if len(s.unsent) > 0 {
		last = s.unsent[len(s.unsent)-1]
	}
	if last == nil || last.resultCount == cutlinev1.MaxBatchOperations || len(last.frame) >= fullResponseBytes {
		last = newResponse()
		s.unsent = append(s.unsent, last)
	}
	previousLength := len(last.frame)
	last.frame = cutlinev1.AppendResult(last.frame, result)
	last.resultCount++
	cpucache.PrefetchSpareCapacity(last.frame, 4*cpucache.LineBytes)
	s.unsentCount++
	s.unsentBytes += len(last.frame) - previousLength
	s.accountUnsentBytes(s.unsentBytes)
}

// recycleSlots requires the mutex.
func (s *session) recycleSlots() {
	if s.caller != nil {
		s.caller.AddPending(-s.finishedCount)
	}
	s.dispatcher.recycleSlots(s.finishedCount, s.finishedSlots)
	s.finishedCount, s.finishedSlots = 0, s.finishedSlots[:0]
}

// takeResponse returns the response that is due at now, a time of Server.getElapsed.
// The caller releases it and calls again. If none is due, the caller waits for
// notifySender, or until retryAt unless that is 0. err is the end of the session.
func (s *session) takeResponse(now time.Duration) (taken *response, retryAt time.Duration, err error) {
	s.mutex.Lock()
	s.knownUrgency = s.getUrgency()
	interval := s.server.getPacketInterval()
	dueAt := s.lastSendAt + interval
	switch {
	case s.knownUrgency == urgencyNone:
		s.mutex.Unlock()
		return nil, 0, nil
	case s.knownUrgency == urgencyImmediate && s.unsentCount == 0 && !s.isResponseDue:
		defer s.mutex.Unlock()
		return nil, 0, s.endError
	case s.knownUrgency == urgencyImmediate:
		dueAt = now
	case s.unsentCount == 0:
		// The first result must notify the transport, which waits for a heartbeat.
		dueAt, s.knownUrgency = s.lastSendAt+heartbeatInterval, urgencyNone
	}
	if now < dueAt {
		s.mutex.Unlock()
		return nil, dueAt, nil
	}
	if len(s.unsent) == 0 {
		taken = newResponse()
	} else {
		taken = s.unsent[0]
		s.unsent = slices.Delete(s.unsent, 0, 1)
	}
	s.unsentCount -= taken.resultCount
	s.unsentBytes -= len(taken.frame) - frames.HeaderBytes
	s.accountUnsentBytes(s.unsentBytes)
	s.isResponseDue, s.lastSendAt = false, now
	if s.redirect != "" {
		taken.frame, s.redirect = cutlinev1.AppendRedirect(taken.frame, s.redirect), ""
	}
	s.recycleSlots()
	s.mutex.Unlock()

	if s.caller != nil {
		// Each operation has paid for one unit.
		s.caller.ChargeUnits(len(taken.frame)/access.UnitBytes - taken.resultCount)
	}
	if interval > responseInterval {
		taken.frame = cutlinev1.AppendSendInterval(taken.frame, interval)
	}
	taken.frame = cutlinev1.AppendResponseStatus(taken.frame, s.dispatcher.backend.GetClusterTime(), s.server.draining.Err() != nil)
	if s.dispatcher.backend.IsSlowForClient(uint64(s.number)) {
		taken.frame = cutlinev1.AppendSlowFlag(taken.frame)
	}
	frames.FinishMessage(taken.frame)
	return taken, 0, nil
}

// closeSession discards all present and future results.
func (s *session) closeSession() {
	s.server.sessions.removeSession(s)
	for _, stopWatch := range s.stopWatches {
		stopWatch()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed, s.unsent, s.endError = true, nil, cmp.Or(s.endError, net.ErrClosed)
	s.accountUnsentBytes(0)
	s.recycleSlots()
}
