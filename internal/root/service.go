// Package root runs the root group, which orders reports into cuts and holds pins,
// the retention floor and the directory. Service is the replica side, and Client the
// caller side; every node has both. The logic is in the packages state and cutlog.
//
// Invariants:
//   - A cut is visible only after its entry is applied, on an admitted replica.
//   - The leader proposes whatever has been reported, and waits for no region.
//   - Cut look-ups and Sync need no leader.
//   - Cut look-ups get a bounded share of a replica's CPU.
//   - A look-up whose answer may have been collected fails as EXPIRED.
//   - A change is reported as refused only if it was never sent to a leader.
//
// Service and Client are safe for concurrent use. The machine of a replica runs on
// the event loop of its group.
package root

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/root/route"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	defaultCheckpointInterval = 20 * time.Second
	// maxRequestCount bounds the unanswered requests of a Service or a Client, which
	// include those that wait for a future cut.
	maxRequestCount = 16384
	// syncRequestLimit replaces maxRequestCount for a Sync, which the requests of clients must not exclude.
	syncRequestLimit = maxRequestCount + 4096
)

// Endpoint is the part of peer.Endpoint that this package uses.
type Endpoint interface {
	route.Peers
	Subscribe(kind peer.Kind, handler func(from directory.NodeID, payload []byte))
	Send(to directory.NodeID, kind peer.Kind, payload []byte) bool
	Serve(method peer.Method, handler func(from directory.NodeID, request []byte, respond func(response []byte, err error)))
	Call(to directory.NodeID, method peer.Method, request []byte, timeout time.Duration, done func(response []byte, err error))
}

// Config holds the dependencies of a Service.
type Config struct {
	Endpoint                  Endpoint
	Clock                     clock.Clock
	FlushWorkers, ReadWorkers executor.Executor
	// ResponseWorkers encode and send small responses, which must not wait for ReadWorkers and
	// their lower priority; nil selects ReadWorkers.
	ResponseWorkers executor.Executor
	// DirectoryWorkers encode the directory for Sync and for the results of changes. Revocations reach the nodes
	// that way, so no read of a client may delay them. nil selects ResponseWorkers.
	DirectoryWorkers executor.Executor
	// FloorWorkers read the cuts of the next floors, without which no node collects history. nil selects ReadWorkers.
	FloorWorkers executor.Executor
	// CoreCount scales the budgets of requests for cuts.
	CoreCount int
	Logger    *slog.Logger
	// OnLeaderChange, if set, runs on any goroutine after the result of GetLeader may have changed.
	OnLeaderChange func()
	// CheckRecoveries, if set, returns an error while a recovery may have superseded epoch, that of the local replica.
	CheckRecoveries func(epoch directory.Epoch) *cutlinev1.Error
	// GetMajorityTime is clock.Cluster.GetMajorityTime; nil selects the time of Clock.
	GetMajorityTime func() (now int64, isConfirmed bool)
	// SegmentCutCount bounds the cuts in a segment of the cut log; 0 selects the default.
	SegmentCutCount int
	// CheckpointInterval is the time between checkpoints; 0 selects the default.
	CheckpointInterval time.Duration
}

// Service receives region summaries and serves root calls on one node.
type Service struct {
	config Config
	// machine is the running local replica, or nil.
	machine atomic.Pointer[machine]
	// cluster is the last directory of a local replica, or nil. It outlives the
	// machine, so a node still relays summaries while it fetches a checkpoint.
	cluster          atomic.Pointer[directory.Directory]
	survivingPins    atomic.Pointer[state.SurvivingPins]
	epochAuthorID    atomic.Uint32
	epochCutOffset   atomic.Uint64
	requestCount     atomic.Int64
	directoryUpdates directory.UpdateIndex
	summaryState
	counters
}

// NewInitialState returns the checkpoint state of a new root replica.
func NewInitialState(initial *directory.Directory) []byte { return state.New(initial).Encode() }

// NewService registers with config.Endpoint. The Service refuses calls until a
// machine from Load has started.
func NewService(config Config) *Service {
	config.CheckpointInterval = cmp.Or(config.CheckpointInterval, defaultCheckpointInterval)
	config.ResponseWorkers = cmp.Or(config.ResponseWorkers, config.ReadWorkers)
	config.DirectoryWorkers = cmp.Or(config.DirectoryWorkers, config.ResponseWorkers)
	if config.OnLeaderChange == nil {
		config.OnLeaderChange = func() {}
	}
	if config.GetMajorityTime == nil {
		config.GetMajorityTime = config.Clock.GetClusterTime
	}
	service := &Service{config: config}
	config.Endpoint.Subscribe(peer.KindRegionSummary, service.receiveSummary)
	config.Endpoint.Subscribe(peer.KindRootLeader, service.receiveLeaderHint)
	config.Endpoint.Subscribe(peer.KindRootRoundTrips, service.receiveRoundTrips)
	config.Endpoint.Serve(peer.MethodRoot, service.receiveCall)
	return service
}

// Load is the multiraft.Loader of the root group.
func (s *Service) Load(group *multiraft.Group, store *checkpoint.Store) (multiraft.Machine, error) {
	return loadMachine(s, group, store)
}

func (s *Service) receiveCall(from directory.NodeID, payload []byte, respond func([]byte, error)) {
	incoming := &request{from: from, payload: payload, send: func(response []byte) {
		s.requestCount.Add(-1)
		respond(response, nil)
	}}
	s.callCount.Add(1)
	running := s.machine.Load()
	requestLimit := int64(maxRequestCount)
	if len(payload) > 0 && payload[0]&^flagNoWait == callSync {
		requestLimit = syncRequestLimit
	}
	switch {
	case s.requestCount.Add(1) > requestLimit:
		incoming.sendError(newOverloaded())
	case running == nil:
		incoming.sendError(s.newNoReplicaError())
	default:
		running.submitRequest(incoming)
	}
}

func (s *Service) newNoReplicaError() *cutlinev1.Error {
	return newUnavailable("node %d has no serving root replica", s.config.Endpoint.GetNodeID())
}
