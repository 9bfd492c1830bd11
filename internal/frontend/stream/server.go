// Package stream serves the operation stream, over plain frames or a gRPC call.
//
// A session is the state of one stream. It belongs to one client loop of the node, which decodes its
// requests, starts their operations, encodes their results and, at the end of the turn, writes its
// responses. None of that takes a lock or allocates. A session performs no I/O and reads no clock: its
// carrier moves the bytes and its loop runs the timers, so the simulation runs the same code.
//
// No client can make the memory of a session grow without bound. The methods of Server are safe for
// concurrent use. All other types belong to their loop, unless they say otherwise.
package stream

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/platform/executor"
)

// An overflow loop gets streams once each other loop has overflowStreamCount. One request and one response on each
// of that many connections take a loop about 2 ms.
const overflowStreamCount = 96

// errStopping is no refusal, because the requests in transit are dropped without a result.
var errStopping = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the node is stopping")

// FrontEnd executes the operations of one loop, with the contract of gateway.FrontEnd.
type FrontEnd interface {
	BeginBatch(operations []*cutlinev1.Operation)
	StartOperation(operation *cutlinev1.Operation, caller gateway.Caller)
}

// NodeStatus supplies the fields that every response carries, and the transit delay. It is safe for concurrent use.
type NodeStatus interface {
	GetClusterTime() int64
	IsSlowForClient(key uint64) bool
	GetTransitDelay() time.Duration
	// GetLineage returns the same pointer until the lineage changes.
	GetLineage() *cutlinev1.Lineage
}

// Config holds the dependencies of a Server.
type Config struct {
	// Loops holds the client loops of the node. There is at least one.
	Loops       []executor.Loop
	GetFrontEnd func(executor.Loop) FrontEnd
	Status      NodeStatus
	ClusterID   string
	Region      string
	// CheckRestoreAccess, if set, is gateway.Gateway.CheckRestoreAccess.
	CheckRestoreAccess func(attempt string) *cutlinev1.Error
	// GetElapsed reads a monotonic clock.
	GetElapsed func() time.Duration
	// Memory bounds unparsed input and unsent results; nil selects new accounts.
	Memory *flow.NodeMemory
}

// Server holds the sessions of one node.
type Server struct {
	config Config
	loops  []*clientLoop
	// primaryLoops is the start of loops that excludes the overflow loops.
	primaryLoops []*clientLoop
	sessions     sessionSet

	isDraining, isStopping, isClosed atomic.Bool
	// openedCount numbers the streams.
	openedCount atomic.Uint32
	shedCount   atomic.Uint64

	// assignmentMutex guards clientLoop.assignedCount.
	assignmentMutex sync.Mutex
}

// NewServer returns a Server without sessions.
func NewServer(config Config) *Server {
	config.Memory = cmp.Or(config.Memory, flow.NewNodeMemory())
	s := &Server{config: config}
	s.sessions.measuredAt = config.GetElapsed()
	for _, loop := range config.Loops {
		s.loops = append(s.loops, newClientLoop(s, loop))
	}
	s.primaryLoops = s.loops
	return s
}

// SetOverflowCount applies executor.LoopSet.OverflowCount. It precedes the first stream.
func (s *Server) SetOverflowCount(loopCount int) { s.primaryLoops = s.loops[:len(s.loops)-loopCount] }

// NewGatewayServer returns a Server whose operations backend executes on loops.
func NewGatewayServer(backend *gateway.Gateway, loops []executor.Loop, memory *flow.NodeMemory, getElapsed func() time.Duration) *Server {
	return NewServer(Config{
		Loops:       loops,
		GetFrontEnd: func(loop executor.Loop) FrontEnd { return backend.GetFrontEnd(loop) },
		Status:      backend,
		ClusterID:   backend.GetClusterID(),
		Region:      backend.GetRegion(),
		GetElapsed:  getElapsed,
		Memory:      memory,

		CheckRestoreAccess: backend.CheckRestoreAccess,
	})
}

// Drain tells all clients to move to another node. Their requests are still served.
func (s *Server) Drain() {
	s.isDraining.Store(true)
	s.announceState()
}

// Stop drains the server, and ends each session once its accepted operations are answered.
func (s *Server) Stop() {
	s.isDraining.Store(true)
	s.isStopping.Store(true)
	s.announceState()
}

// Close ends all sessions, and discards their results.
func (s *Server) Close() {
	s.isClosed.Store(true)
	s.announceState()
}

// announceState misses no session, because a new one reads the state after it has joined s.sessions.
func (s *Server) announceState() {
	for _, open := range s.sessions.listSessions() {
		open.loop.Post(open.followServerState)
	}
}

// GetShedCount returns the number of operations that were refused as overloaded before routing.
func (s *Server) GetShedCount() uint64 { return s.shedCount.Load() }

// registerStream returns the number of a new stream, and the loop on which it starts.
func (s *Server) registerStream() (number uint16, initial *clientLoop) {
	number = uint16(s.openedCount.Add(1))
	return number, s.primaryLoops[int(number)%len(s.primaryLoops)]
}

// assignLoop adds a stream to the loop that has the fewest, which is preferred in case of a tie.
func (s *Server) assignLoop(preferred *clientLoop) *clientLoop {
	s.assignmentMutex.Lock()
	defer s.assignmentMutex.Unlock()
	selected := findLeastAssigned(s.primaryLoops, preferred)
	if selected.assignedCount >= overflowStreamCount {
		selected = findLeastAssigned(s.loops, selected)
	}
	selected.assignedCount++
	return selected
}

func findLeastAssigned(candidates []*clientLoop, preferred *clientLoop) *clientLoop {
	selected := preferred
	for _, candidate := range candidates {
		if candidate.assignedCount < selected.assignedCount {
			selected = candidate
		}
	}
	return selected
}

// releaseLoop reverses assignLoop.
func (s *Server) releaseLoop(assigned *clientLoop) {
	s.assignmentMutex.Lock()
	defer s.assignmentMutex.Unlock()
	assigned.assignedCount--
}

// reassignLoop moves the assignment of one stream from source to target.
func (s *Server) reassignLoop(source, target *clientLoop) {
	s.assignmentMutex.Lock()
	defer s.assignmentMutex.Unlock()
	source.assignedCount--
	target.assignedCount++
}
