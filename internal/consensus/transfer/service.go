// Package transfer copies the checkpoint of a replica from one node to another.
//
// The receiver drives a copy. It leases a checkpoint of the source, which then keeps those files, and reads them in
// chunks. Every call may be repeated, and a lease ends by itself once its holder makes no progress. The package
// knows nothing of Raft: its caller decides when a copy is needed, and whether the result may be installed.
package transfer

import (
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// defaultMoveBytesPerSecond applies to mirrors, and to copies from other regions.
const defaultMoveBytesPerSecond = 32 << 20

// Config holds the dependencies of a Service.
type Config struct {
	FS       filesystem.FS
	Endpoint *peer.Endpoint
	Clock    clock.Clock
	// Workers read and write the files.
	Workers   executor.Executor
	CoreCount int
	// Background paces the copies for moves, at both ends.
	Background *flow.Scheduler
	// MoveBytesPerSecond limits all copies but repairs into this node together; 0 selects the defaults.
	MoveBytesPerSecond int64
	// Planner is required for requests with Local or a Scope.
	Planner checkpoint.CopyPlanner
	// GetReplica returns the local replica of a group, or nil. Its results for one replica must be equal.
	GetReplica func(directory.GroupID) Replica
}

// Class selects the limits of a copy. Each class has its own slots on the receiver and its own leases on the source,
// so no copy waits for one of a slower class.
type Class int32

const (
	// ClassRepair restores a voter. Each such copy has its own bandwidth limit.
	ClassRepair Class = iota
	// ClassMirror creates or restores a mirror, within Config.MoveBytesPerSecond. It is not background work: at the
	// floor of the throttle, its cell would be exposed to the loss of one region throughout an overload.
	ClassMirror
	// ClassMove adds no redundancy. It shares Config.MoveBytesPerSecond, and is background work at both ends.
	ClassMove
	// ClassHistory fills the gap of a replica that is already running. It has the limits of ClassMove.
	ClassHistory
	classCount
)

func (c Class) isBackground() bool { return c == ClassMove || c == ClassHistory }

// Minimum is the oldest checkpoint that a receiver can use.
type Minimum struct {
	Index uint64
	// Generation is that of the membership. A replica thereby never applies an entry from before it was added.
	Generation uint32
}

// Replica is the owner of a checkpoint that peers may copy. Its methods are safe for concurrent use.
type Replica interface {
	// AcquireCheckpoint calls done with the current checkpoint, which the caller must release, or with nil if
	// that does not satisfy minimum. done must not block.
	AcquireCheckpoint(minimum Minimum, done func(*checkpoint.Version))
	// RetainLog asks for the entries that follow the checkpoint to be kept until the given elapsed time.
	RetainLog(receiver directory.NodeID, until time.Duration)
	// ReportCorruption reports that a file of the checkpoint is damaged.
	ReportCorruption(err error)
	// IsMirrorCopy reports whether a copy to receiver that is not for a move has ClassMirror.
	IsMirrorCopy(receiver directory.NodeID) bool
}

// Service serves the checkpoints of one node, and fetches those of its peers. It is safe for concurrent use.
type Service struct {
	config     Config
	source     source
	movePacer  pacer
	movedBytes atomic.Uint64
	// fetchCounts counts the copies into this node by the class with which they started.
	fetchCounts [classCount]atomic.Int32
}

// NewService registers with config.Endpoint.
func NewService(config Config) *Service {
	service := &Service{config: config}
	service.source.config = &service.config
	config.Endpoint.Serve(peer.MethodCheckpoint, service.source.handleCall)
	return service
}

// Start begins to expire leases.
func (s *Service) Start() { executor.Repeat(s.config.Workers, leaseTimeout/2, s.source.expireLeases) }

// GetMovedBytes returns the bytes that this node has received for moves and mirrors.
func (s *Service) GetMovedBytes() uint64 { return s.movedBytes.Load() }
