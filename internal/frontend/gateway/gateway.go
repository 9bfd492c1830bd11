// Package gateway handles client requests on any node: it validates them, routes
// them to a replica, and retries them until their timeout. Replicas, links to peers and
// the retry queue each bound what they hold, and refuse more.
//
// A write keeps its request ID and deadline on every attempt, so it takes effect at
// most once. It ends as refused only if no attempt can have been proposed.
//
// All methods are safe for concurrent use and never block. Each done callback runs
// exactly once, on any goroutine and possibly inline, and must not block.
package gateway

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/health"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

// callsPerAllocation bounds the memory that one slow call retains.
const callsPerAllocation = 32

// Root resolves snapshots.
type Root interface {
	GetCut(request *cutlinev1.GetCutRequest, timeout time.Duration, done func(*cutlinev1.Cut, error))
	GetPin(name string, timeout time.Duration, done func(*cutlinev1.Pin, error))
}

// Config holds the dependencies of a Gateway.
type Config struct {
	Endpoint *peer.Endpoint
	Host     *multiraft.Host
	Replicas *replica.Manager
	Root     Root
	Clock    clock.Clock
	Loop     executor.Executor
	// Background paces scans and bulk writes, and receives the latencies of other requests.
	Background *flow.Throttle
	// GetLoops answer the gets that peers forward. There is at least one.
	GetLoops []executor.Executor
	// GetDiskFreeBytes is safe for concurrent use.
	GetDiskFreeBytes func() int64
	// BuildHealthReport is safe for concurrent use.
	BuildHealthReport func() health.Report
	// Random is used only during New.
	Random *rand.Rand
}

// Gateway is the request handler of one node.
type Gateway struct {
	config Config
	self   directory.NodeID
	routes atomic.Pointer[routingTable]
	// nextExtraSampleAt is an elapsed time.
	nextExtraSampleAt atomic.Int64

	_ cpu.CacheLinePad

	requestIDPrefix uint64
	requestCount    atomic.Uint64

	sources     routeSources
	retries     retryQueue
	largeWrites largeWriteBudget
	linksMutex  sync.RWMutex
	// links is indexed by node ID.
	links []*link
	// getForwarders is replaced, never modified, under linksMutex.
	getForwarders atomic.Pointer[[]*getForwarder]
	getServers    []*getServer
	frontEnds     sync.Map

	admission nodeAdmission

	_          cpu.CacheLinePad
	statistics Statistics
}

// New returns a Gateway that is registered with config.Endpoint.
func New(config Config, initial *directory.Directory) *Gateway {
	g := &Gateway{config: config, self: config.Endpoint.GetNodeID(), requestIDPrefix: config.Random.Uint64()}
	if len(config.GetLoops) > 1 {
		// A node with 8 cores or more serves such a queue quickly, and its network alone may hold it.
		g.admission.reads.MinQueueBytes = flow.LargeQueueBytes
		g.admission.writes.MinQueueBytes = flow.LargeQueueBytes
	}
	g.SetDirectory(initial)
	config.Endpoint.Subscribe(peer.KindForward, g.handleForwarded)
	config.Endpoint.Subscribe(peer.KindForwardReply, g.handleReplies)
	for _, loop := range config.GetLoops {
		g.getServers = append(g.getServers, g.newGetServer(loop))
	}
	config.Endpoint.Subscribe(peer.KindGets, g.handleGets)
	config.Endpoint.Subscribe(peer.KindGetResults, g.handleGetResults)
	config.Endpoint.SubscribeLoss(g.handlePeerLoss)
	config.Endpoint.Serve(peer.MethodReadPage, g.servePage)
	config.Endpoint.Serve(peer.MethodReadChanges, g.serveChanges)
	config.Endpoint.Serve(peer.MethodStatus, g.serveStatus)
	config.Endpoint.Serve(peer.MethodRoute, g.serveRoute)
	config.Endpoint.Serve(peer.MethodSplit, g.serveSplit)
	executor.RepeatAligned(config.Loop, config.Clock, forwardCheckInterval, 0, g.expireForwards)
	g.watchPairedNodes()
	executor.RepeatAligned(config.Loop, config.Clock, pairedWatchInterval, 0, g.watchPairedNodes)
	return g
}

// GetClusterTime returns the node's cluster time, or 0 while it is not valid.
func (g *Gateway) GetClusterTime() int64 {
	if now, isValid := g.config.Clock.GetClusterTime(); isValid {
		return now
	}
	return 0
}

// Execute runs independent operations, and calls done with the result of each. It
// may modify an operation until done is called for it. A result is valid only
// during that call.
func (g *Gateway) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	g.newBatch().executeOperations(operations, done)
}

// executeOperations starts operations, and ends b.
func (b *batch) executeOperations(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	// A pool of calls costs more: their cache lines would move between cores twice.
	for chunk := range slices.Chunk(operations, callsPerAllocation) {
		calls := make([]call, len(chunk))
		for index, operation := range chunk {
			c := &calls[index]
			c.operation, c.id, c.done = operation, operation.GetId(), done
			b.startCall(c, cutlinev1.GetTimeout(operation.GetTimeoutMs()))
		}
	}
	b.submitAttempts()
}

// executeOperation runs one operation, on the replica of target unless that is 0.
func (g *Gateway) executeOperation(operation *cutlinev1.Operation, target directory.NodeID, timeout time.Duration, done func(*cutlinev1.Result)) {
	batch := g.newBatch()
	batch.startCall(&call{operation: operation, requiredNode: target, done: done}, timeout)
	batch.submitAttempts()
}

// batch dispatches calls that arrived together.
type batch struct {
	gateway     *Gateway
	routes      *routingTable
	now         time.Duration
	clusterTime int64
	attempts    []replica.Attempt
	// reader, if set, takes the reads of local replicas.
	reader *replica.Reader
	// links have requests of this batch.
	links []*link
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

// newBatch returns a batch, which ends with submit.
func (g *Gateway) newBatch() *batch {
	b := batchPool.Get().(*batch)
	b.gateway, b.routes, b.now, b.clusterTime = g, g.routes.Load(), g.config.Clock.GetElapsed(), g.GetClusterTime()
	return b
}

// startCall validates a new call, and makes its first attempt.
func (b *batch) startCall(c *call, timeout time.Duration) {
	c.gateway, c.deadline = b.gateway, b.now+timeout
	if isSampled(b.now, c.id) || b.gateway.isExtraSample(b.now) {
		c.sampledAt = b.now
	}
	if err := c.operation.Validate(); err != nil {
		c.finishCall(&cutlinev1.Result{Error: err})
		return
	}
	c.route = b.routes.findRoute(c.operation.Key)
	if refusal := b.acquireCredits(c); refusal != nil {
		c.finishCall(&cutlinev1.Result{Error: refusal})
		return
	}
	if c.operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST && c.operation.Limit == 0 {
		c.operation.Limit = cutlinev1.DefaultListRows
	}
	if c.operation.Type.IsRowWrite() && c.scope != scopeReplica {
		b.gateway.startRowBatch(c)
		return
	}
	b.startAttempt(c)
}

// startAttempt passes c to a local replica or to a peer.
func (b *batch) startAttempt(c *call) {
	if c.operation.Type.IsWrite() && c.scope == scopeOrigin {
		if err := b.prepareWrite(c); err != nil {
			c.FinishAttempt(&cutlinev1.Result{Error: err})
			return
		}
	}
	switch target, scope := b.gateway.selectTarget(c); target {
	case 0:
		c.FinishAttempt(newFailure(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no node of cell %d in region %s is reachable", c.route.cell.ID, c.route.cell.Region))
	case b.gateway.self:
		attempt := replica.Attempt{Cell: c.route.cell.ID, Operation: c.operation, Done: c}
		if b.reader == nil || c.operation.Type.IsWrite() {
			b.attempts = append(b.attempts, attempt)
		} else {
			b.reader.AcceptRead(&attempt)
		}
	default:
		b.forwardAttempt(c, target, scope)
	}
}

func (b *batch) submitAttempts() {
	if len(b.attempts) > 0 {
		b.gateway.config.Replicas.Submit(b.attempts)
	}
	for _, used := range b.links {
		used.sendRequests()
	}
	clear(b.attempts)
	clear(b.links)
	*b = batch{attempts: b.attempts[:0], links: b.links[:0]}
	batchPool.Put(b)
}

// prepareWrite checks the times in a write, and adds a request ID if it has none.
func (b *batch) prepareWrite(c *call) *cutlinev1.Error {
	operation, now := c.operation, b.clusterTime
	switch {
	case now == 0:
		return errClockNotValid
	case operation.AfterRevision > now+clock.MaxSkew:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "after_revision %d is far ahead of cluster time %d", operation.AfterRevision, now)
	case operation.Deadline > now+cutlinev1.MaxTimeout.Microseconds()+clock.MaxSkew:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "deadline %d is more than %v ahead of cluster time %d", operation.Deadline, cutlinev1.MaxTimeout, now)
	case operation.AfterRevision > now && operation.AfterRevision > now+b.gateway.getMaxRevisionLead(operation.Type):
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "after_revision %d is ahead of cluster time %d", operation.AfterRevision, now)
	}
	if len(operation.RequestId) == 0 {
		id := binary.LittleEndian.AppendUint64(make([]byte, 0, cutlinev1.RequestIDBytes), b.gateway.requestIDPrefix)
		operation.RequestId = binary.LittleEndian.AppendUint64(id, b.gateway.requestCount.Add(1))
		operation.Deadline = now + (c.deadline - b.now).Microseconds() + 2*clock.MaxRevisionLead
	}
	return nil
}

var errClockNotValid = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no regional peer has confirmed this node's clock yet")

func newFailure(code cutlinev1.ErrorCode, format string, arguments ...any) *cutlinev1.Result {
	return &cutlinev1.Result{Error: cutlinev1.Errorf(code, format, arguments...)}
}
