package peer

import (
	"errors"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
)

// Method is the type of a call.
type Method uint8

// The values are part of the peer protocol.
const (
	MethodRoot Method = iota
	MethodReadPage
	MethodCheckpoint
	MethodStatus
	MethodRoute
	MethodSplit
	MethodConfirmDirectory
	MethodReadChanges
	MethodPlacementReport
	MethodMove
	MethodRedirect
	MethodRecovery
	MethodRelay
	// MethodSurveyClock is unused since v0.3, and keeps its number.
	MethodSurveyClock
	MethodReportSizes
	// MethodTree needs directory.FeatureLevelPushedCuts.
	MethodTree
	// MethodMerge, MethodMergeStep and MethodFindMerge need directory.FeatureLevelCellMerges.
	MethodMerge
	MethodMergeStep
	MethodFindMerge
	// MethodTopLoad and MethodSlowRequests need directory.FeatureLevelAuditLog.
	MethodTopLoad
	MethodSlowRequests
	// MethodAuthoredSplit is MethodSplit with a principal before the key. It needs directory.FeatureLevelAuditLog.
	MethodAuthoredSplit
	// MethodRefuseHistory needs directory.FeatureLevelCorrectedApply.
	MethodRefuseHistory
	// MethodOpenArchive and MethodUpload need directory.FeatureLevelArchive.
	MethodOpenArchive
	MethodUpload
	// MethodPoolReports and MethodRefuseGrowth need directory.FeatureLevelNodePools.
	MethodPoolReports
	MethodRefuseGrowth
	// MethodStoreTable needs directory.FeatureLevelArchive.
	MethodStoreTable
	methodCount
)

const (
	maxPendingCallCount = 1 << 16
	// maxCallBodyBytes leaves room for the headers of a call and of its message.
	maxCallBodyBytes = transport.MaxMessageBytes - 1<<10
)

// ErrNoResponse ends a call that timed out or whose peer is down. The call may
// have run.
var ErrNoResponse = errors.New("no response from the peer")

type pendingCall struct {
	to       directory.NodeID
	deadline time.Duration
	done     func([]byte, error)
}

type callTable struct {
	handlers [methodCount]func(directory.NodeID, []byte, func([]byte, error))
	mutex    sync.Mutex
	lastID   uint64
	pending  map[uint64]*pendingCall
}

func (m Method) getLane() transport.Lane {
	if m == MethodReadPage || m == MethodReadChanges || m == MethodCheckpoint || m == MethodStoreTable {
		return transport.LaneBulk
	}
	if m == MethodSurveyClock {
		return transport.LaneLiveness
	}
	return transport.LaneClient
}

// Serve sets the handler of method. The handler runs on any goroutine and must not
// block. It calls respond once, from any goroutine.
func (e *Endpoint) Serve(method Method, handler func(from directory.NodeID, request []byte, respond func(response []byte, err error))) {
	e.calls.handlers[method] = handler
}

// Call runs method on node to, which may be this node. done runs exactly once, on
// any goroutine but never inline. Its error is ErrNoResponse, or a *cutlinev1.Error: that of the
// handler, or INTERNAL if the request or the response exceeds maxCallBodyBytes.
// The request may be delivered more than once.
func (e *Endpoint) Call(to directory.NodeID, method Method, request []byte, timeout time.Duration, done func(response []byte, err error)) {
	if err := checkCallSize("request", method, request); err != nil {
		e.config.Loop.Post(func() { done(nil, err) })
		return
	}
	isLive := e.IsLive(to)
	e.calls.mutex.Lock()
	if !isLive || len(e.calls.pending) >= maxPendingCallCount {
		e.calls.mutex.Unlock()
		e.config.Loop.Post(func() { done(nil, ErrNoResponse) })
		return
	}
	e.calls.lastID++
	id := e.calls.lastID
	e.calls.pending[id] = &pendingCall{to: to, deadline: e.config.Clock.GetElapsed() + timeout, done: done}
	e.calls.mutex.Unlock()

	// The start ID keeps a response to an earlier process from matching this call.
	payload := appendFixed(appendFixed(make([]byte, 0, 17+len(request)), e.GetStartID()), id)
	payload = append(append(payload, byte(method)), request...)
	if !e.sendOnLane(to, method.getLane(), kindRequest, payload) {
		e.config.Loop.Post(func() { e.finishCall(id, nil, ErrNoResponse) })
	}
}

// CallAll is Call for each of nodes, which is not empty. done runs on loop, with the successful responses.
func (e *Endpoint) CallAll(
	nodes []directory.NodeID, method Method, request []byte, timeout time.Duration,
	loop executor.Executor, done func(responses map[directory.NodeID][]byte),
) {
	responses, pendingCount := make(map[directory.NodeID][]byte), len(nodes)
	for _, node := range nodes {
		e.Call(node, method, request, timeout, func(response []byte, err error) {
			loop.Post(func() {
				if err == nil {
					responses[node] = response
				}
				pendingCount--
				if pendingCount == 0 {
					done(responses)
				}
			})
		})
	}
}

// checkCallSize returns an error if body exceeds maxCallBodyBytes. The transport would drop such a message,
// and the caller would take the timeout for a network fault and repeat the call without end.
func checkCallSize(kind string, method Method, body []byte) error {
	if len(body) <= maxCallBodyBytes {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL,
		"the %s of peer method %d has %d bytes; the limit is %d", kind, method, len(body), maxCallBodyBytes)
}

func (e *Endpoint) handleRequest(from directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	callID, method := reader.ReadFixed(16), reader.ReadUint()
	if reader.Err() != nil || method >= uint64(methodCount) || e.calls.handlers[method] == nil {
		return
	}
	e.calls.handlers[method](from, reader.ReadRest(), func(response []byte, err error) {
		if err == nil {
			err = checkCallSize("response", Method(method), response)
		}
		if err != nil {
			// MarshalVT fails only for a nested message, and Error has none.
			response, _ = cutlinev1.ConvertError(err).MarshalVT()
		}
		reply := codec.AppendBool(append(make([]byte, 0, 17+len(response)), callID...), err != nil)
		e.sendOnLane(from, Method(method).getLane(), kindResponse, append(reply, response...))
	})
}

func (e *Endpoint) handleResponse(_ directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	startID, id, isError, body := readFixed(reader), readFixed(reader), reader.ReadBool(), reader.ReadRest()
	if reader.Err() != nil || startID != e.GetStartID() {
		return
	}
	if !isError {
		e.finishCall(id, body, nil)
	} else if remote := new(cutlinev1.Error); remote.UnmarshalVT(body) == nil {
		e.finishCall(id, nil, remote)
	}
}

func (e *Endpoint) finishCall(id uint64, response []byte, err error) {
	e.calls.mutex.Lock()
	call := e.calls.pending[id]
	delete(e.calls.pending, id)
	e.calls.mutex.Unlock()
	if call != nil {
		call.done(response, err)
	}
}

// failCalls ends the calls that match with ErrNoResponse, oldest first.
func (e *Endpoint) failCalls(matches func(*pendingCall) bool) {
	var ids []uint64
	e.calls.mutex.Lock()
	for id, call := range e.calls.pending {
		if matches(call) {
			ids = append(ids, id)
		}
	}
	e.calls.mutex.Unlock()
	slices.Sort(ids)
	for _, id := range ids {
		e.finishCall(id, nil, ErrNoResponse)
	}
}
