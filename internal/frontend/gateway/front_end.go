package gateway

import (
	"encoding/binary"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/frontend/tracing"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

// Receiver receives the results of a FrontEnd.
type Receiver interface {
	// FinishOperation runs once for each operation, on the loop of the FrontEnd and possibly within
	// StartOperation. It borrows result, whose Id is that of the operation, and must not call StartOperation.
	FinishOperation(tag uint64, result *cutlinev1.Result)
}

// Caller describes the source of an operation.
type Caller struct {
	Receiver Receiver
	// Tag is passed to Receiver.
	Tag uint64
	// Connection need not be unique. Admission is fair among principals, and without them among connections.
	Connection uint16
	// principalID is that of a submission, or 0.
	principalID uint32
}

// FrontEnd executes operations on one client loop, for its own clients and for those of peers. A call stays on
// that loop from its start to its result, so it needs no lock and its memory is reused. All methods must run there.
type FrontEnd struct {
	gateway   *Gateway
	config    *Config
	port      *peer.Port
	confirmer *multiraft.Confirmer
	reader    *replica.Reader
	writer    *replica.Writer
	// submissions holds the operations of other goroutines.
	submissions    *executor.Queue[submission]
	deferredWrites deferredWrites
	sharing        sharingPolicy

	// While isTurnOpen is set, finishTask is deferred, and the next three fields hold the values of this turn.
	isTurnOpen  bool
	finishTask  func()
	routes      *routingTable
	now         time.Duration
	clusterTime int64

	// callCount and requestIDPrefix make the IDs of writes that have none.
	callCount       uint64
	requestIDPrefix uint64

	lookahead routeLookahead
	memory    callMemory
	forwarder forwarder
	origins   originTable
	retries   retryQueue
	txns      coordination
	// queuedWrites have large values, and have had no attempt.
	queuedWrites []*call
	snapshotGets snapshotGets
	boundedReads boundedReads
	tracer       tracer
}

func (g *Gateway) newFrontEnd(port *peer.Port) *FrontEnd {
	loop := port.GetLoop()
	f := &FrontEnd{
		gateway:         g,
		config:          &g.config,
		port:            port,
		confirmer:       g.config.Host.NewConfirmer(port),
		requestIDPrefix: g.config.Random.Uint64(),
		origins:         originTable{byAddress: make(map[peer.Address][]*origin)},
	}
	f.writer = g.config.Replicas.NewWriter(loop, f.handleOutcomes)
	f.reader = g.config.Replicas.NewReader(loop, f.confirmer)
	f.submissions = executor.NewQueue(loop, f.startSubmissions)
	f.finishTask = f.finishTurn
	f.initializeTracer()
	f.forwarder.timer = loop.NewTimer(f.expireForwards)
	f.retries.timer = loop.NewTimer(f.runRetries)
	port.Subscribe(peer.KindForward, f.handleRequests)
	port.Subscribe(peer.KindForwardReply, f.handleReplies)
	return f
}

// BeginBatch precedes the operations of one request of a client. They share an arrival time, so admission
// takes them whole even if they pass its limit. Otherwise that would hold for all requests of a turn, and
// each long turn would admit the work for a longer one. operations may be nil. Otherwise the caller passes each of
// them to StartOperation, in order and before it returns.
func (f *FrontEnd) BeginBatch(operations []*cutlinev1.Operation) {
	f.lookahead.upcoming = operations
	f.lookahead.routes = nil
	f.boundedReads.hasArrivalTime = false
	if f.isTurnOpen {
		f.now = f.config.Clock.GetElapsed()
	}
	f.openTurn()
}

// StartOperation validates and executes an operation of a stream, whose client repeats it after a refusal.
// It does not retain operation.
func (f *FrontEnd) StartOperation(operation *cutlinev1.Operation, caller Caller) {
	c := f.newCall(operation.GetId(), cutlinev1.GetTimeout(operation.GetTimeoutMs()))
	// A copy of the whole struct would load it across several pending stores, which stalls the processor.
	c.caller.Receiver = caller.Receiver
	c.caller.Tag = caller.Tag
	c.caller.Connection = caller.Connection
	c.isStreamed = true
	c.route = f.takeRoute(operation)
	if !f.startLocalGet(c, operation) {
		f.startCall(c, operation)
	}
}

// startLocalGet is startCall for the usual operation of a stream: a valid get, which needs no admission, of a cell
// whose local replica is current. For any other operation it returns false, and changes nothing.
func (f *FrontEnd) startLocalGet(c *call, operation *cutlinev1.Operation) bool {
	if !isPlainGet(operation) || !f.hasCurrentReplica(c.route) || cutlinev1.ValidateKey(operation.Key) != nil {
		return false
	}
	c.operation = sharedGet
	c.key = append(c.shortKey[:0], operation.Key...)
	f.reader.AddRead(c.route.cellID, &replica.Read{Operation: sharedGet, Key: c.key, Done: c, IsReroutable: true})
	return true
}

// openTurn precedes any use of the values of the turn, and any work that finishTurn must send.
func (f *FrontEnd) openTurn() {
	if f.isTurnOpen {
		return
	}
	f.isTurnOpen = true
	f.sharing.updateLoop(f.port.GetLoop())
	f.routes = f.gateway.routes.Load()
	f.now = f.config.Clock.GetElapsed()
	f.clusterTime = f.gateway.GetClusterTime()
	f.port.GetLoop().Defer(f.finishTask)
}

// finishTurn sends the work of the turn. Writes go first, so that their loops run beside the rest of it.
func (f *FrontEnd) finishTurn() {
	f.isTurnOpen = false
	f.writer.SubmitWrites()
	f.sendRequests()
	f.sendReplies()
}

// startCall validates and copies the operation of a new call, and makes its first attempt.
func (f *FrontEnd) startCall(c *call, operation *cutlinev1.Operation) {
	if operation.GetType().IsTxn() {
		f.startTxn(c, operation)
		return
	}
	if operation.GetType().IsCommitStep() && c.scope == scopeOrigin {
		c.failCall(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "operation type %d is reserved", operation.Type))
		return
	}
	if err := operation.Validate(); err != nil {
		c.failCall(err)
		return
	}
	// Only the restore reaches a cluster that is restoring.
	if err := operation.CheckNamespaceKeys(); err != nil && !f.routes.directory.IsRestoring() {
		c.failCall(err)
		return
	}
	f.admitCall(c, operation)
}

// admitCall is startCall for a valid operation. The key of a transaction may have changed since StartOperation.
func (f *FrontEnd) admitCall(c *call, operation *cutlinev1.Operation) {
	if c.route == nil || operation.Type.IsTxn() {
		c.route = f.routes.findRoute(operation.Key)
	}
	// A refused operation is not copied.
	c.operation = operation
	if c.isSnapshotGet() {
		f.startSnapshotGet(c)
		return
	}
	if refusal := f.acquireCredits(c); refusal != nil {
		c.failCall(refusal)
		return
	}
	f.memory.copyOperation(c)
	switch {
	case operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST && operation.Limit == 0:
		c.operation.Limit = cutlinev1.DefaultListRows
	case operation.IsBackgroundWrite() && c.scope != scopeReplica:
		c.enterStage(tracing.StageQueue, f.now)
		f.startRowBatch(c)
		return
	case len(operation.Value) >= minSerialValueBytes && c.scope == scopeOrigin:
		c.enterStage(tracing.StageQueue, f.now)
		f.queueLargeWrite(c)
		return
	}
	f.startAttempt(c)
}

// restartCall makes a further attempt of c, by the current routes.
func (f *FrontEnd) restartCall(c *call) {
	f.openTurn()
	c.route = f.routes.findRoute(c.key)
	f.startAttempt(c)
}

// startAttempt passes c to a local replica or to a peer.
func (f *FrontEnd) startAttempt(c *call) {
	if c.stage != tracing.StageNone {
		c.enterStage(tracing.StageAttempt, f.now)
	}
	if c.operation.HasReadBounds() && f.startBoundedAttempt(c) {
		return
	}
	isWrite := c.operation.Type.IsWrite()
	if isWrite && c.scope == scopeOrigin {
		if err := f.prepareWrite(c); err != nil {
			c.FinishAttempt(&cutlinev1.Result{Error: err})
			return
		}
	}
	if f.isUselessRelay(c) {
		c.failCall(cutlinev1.Errorf(codeUnavailable, "cell %d: no leader with a reachable majority", c.route.cellID))
		return
	}
	switch target, scope := f.selectTarget(c); {
	case target == 0:
		f.failUnreachable(c)
	case target != f.gateway.self:
		f.forwardAttempt(c, target, scope)
	case isWrite:
		f.writer.AddWrite(replica.Attempt{Cell: c.route.cellID, Operation: c.operation, Done: c})
	case c.scope == scopeReplica && f.gateway.isFarBehind(c.route.cellID):
		c.failAttempt(codeUnavailable, "cell %d: this replica is far behind its leader", c.route.cellID)
	default:
		f.reader.AddRead(c.route.cellID, &replica.Read{
			Operation:    c.operation,
			Key:          c.key,
			Done:         c,
			IsReroutable: c.isReroutable(),
			// After a split, this node may route the key to another cell than the one whose terms the origin has.
			AcceptsClaim: c.queriedCell == c.route.cellID,
		})
	}
}

// prepareWrite checks the times in a write, and adds a request ID if it has none.
func (f *FrontEnd) prepareWrite(c *call) *cutlinev1.Error {
	const maxDeadlineLead = int64(cutlinev1.MaxTimeout/time.Microsecond) + clock.MaxSkew
	operation, now := c.operation, f.clusterTime
	afterRevision := operation.AfterRevision
	if err := f.gateway.checkDowntime(operation); err != nil {
		return err
	}
	switch {
	case now == 0:
		return errClockNotValid
	case afterRevision > now+clock.MaxSkew:
		code := f.gateway.selectFutureTimeCode(afterRevision, clock.MaxSkew)
		return cutlinev1.Errorf(code, "after_revision %d is far ahead of cluster time %d", afterRevision, now)
	case operation.Deadline > now+maxDeadlineLead:
		const format = "deadline %d is more than %v ahead of cluster time %d"
		return cutlinev1.Errorf(f.gateway.selectFutureTimeCode(operation.Deadline, maxDeadlineLead), format, operation.Deadline, cutlinev1.MaxTimeout, now)
	case afterRevision > now && afterRevision > now+getMaxRevisionLead(operation.Type):
		return cutlinev1.Errorf(codeUnavailable, "after_revision %d is ahead of cluster time %d", afterRevision, now)
	}
	if len(operation.RequestId) == 0 {
		f.callCount++
		id := binary.LittleEndian.AppendUint64(c.copied.requestID[:0], f.requestIDPrefix)
		operation.RequestId = binary.LittleEndian.AppendUint64(id, f.callCount)
		timeout := max((c.deadline - f.now).Microseconds(), getMinDeadlineLead(operation.Type))
		operation.Deadline = now + timeout + 2*clock.MaxRevisionLead
	}
	return nil
}

var errClockNotValid = cutlinev1.Errorf(codeUnavailable, "no regional peer has confirmed this node's clock yet")
