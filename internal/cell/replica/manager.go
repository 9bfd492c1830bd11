// Package replica hosts the cell replicas of a node. A replica connects a cell
// state machine to its Raft group and its history: it proposes writes, confirms
// reads, flushes and maintains the history, and serves pages of snapshots.
//
// A replica publishes its position only after an entry is applied and its versions
// are in the history. A report therefore never exceeds a committed revision, and a
// page is read only at a position through which the history is complete.
//
// The methods of Manager are safe for concurrent use and never block. All other
// state belongs to the event loop of its Raft group, unless a comment says
// otherwise. File I/O runs on workers.
package replica

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/platform/latency"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	defaultFlushBytes    = 16 << 20
	defaultFlushInterval = 60 * time.Second
)

// Config holds the dependencies and the settings of a Manager.
type Config struct {
	Clock                                   clock.Clock
	FlushWorkers, MergeWorkers, ReadWorkers executor.Executor
	Logger                                  *slog.Logger
	// FeedWorkers read the changes that are no background work; nil selects ReadWorkers.
	FeedWorkers executor.Executor
	// CheckGrowth runs on an event loop before puts and increments are proposed, and
	// refuses them by returning an error. Merge workers call it too. It may be nil.
	CheckGrowth func() *cutlinev1.Error
	// GetDiskPressure is history.Config.GetDiskPressure.
	GetDiskPressure func() float64
	// AdmitRenewals, if set, accounts for count lease renewals, or returns why the node refuses them. It runs on any goroutine.
	AdmitRenewals func(count int) *cutlinev1.Error
	// CheckQuorumGrowth is CheckGrowth for the followers of one cell. It runs only while HasFullPeer,
	// which may be nil, returns true.
	CheckQuorumGrowth func(directory.Membership) *cutlinev1.Error
	// HasDiskSpace reports whether this node and a majority of the voters have space on their disks.
	HasDiskSpace func(directory.Membership) bool
	HasFullPeer  func() bool
	// HasSpace reports whether the node of a voter is live, and is not a full peer. RefuseHistory needs it.
	HasSpace func(directory.ReplicaID) bool
	// Accounts are those of the node, and bound unflushed history and the results of transactions; nil is no bound.
	Accounts *flow.NodeMemory
	// UsesTLS disables the compression of entries and history files, whose size would confirm a guess of a value in them.
	UsesTLS bool
	// A cell flushes its history after about FlushBytes or FlushInterval. A page
	// ends at PageBytes. Zero values select the defaults.
	FlushBytes    int
	FlushInterval time.Duration
	PageBytes     int
	Splits        SplitPolicy
	// LoopCount is the number of event loops of the node.
	LoopCount int
	// OnSplits receives, on the loop of a replica, the splits of its cell that it has applied or loaded.
	OnSplits   func([]directory.Split)
	Expiry     ExpiryConfig
	TxnCleanup TxnCleanup
}

// Manager holds all cell replicas of a node.
type Manager struct {
	config       Config
	memory       *arena.Arena
	replayBuffer history.ReplayBuffer
	indexCache   history.IndexCache
	retention    atomic.Pointer[cut.Retention]
	keyGroups    atomic.Pointer[keyspace.KeyGroups]
	// positionListener is nil unless the node is idle.
	positionListener atomic.Pointer[func()]
	// pageCost is the total cost of the page reads that are queued or running.
	pageCost        atomic.Int64
	changeReadCount atomic.Int64

	// appliedBytes counts the entries with commands of all replicas, as of their last ticks.
	appliedBytes atomic.Int64

	mirrorLags latency.Histogram
	// expiriesReservedUntil and overloadedUntil are elapsed times.
	expiriesReservedUntil, overloadedUntil atomic.Int64
	// smallBatchesReservedUntil omits the batches that complete a key group.
	smallBatchesReservedUntil atomic.Int64
	// recoveredAt is the highest directory.Recovery.LostThrough of any cell, or 0.
	recoveredAt atomic.Int64
	// cluster is the argument of the last ObserveRecoveries, or nil.
	cluster atomic.Pointer[directory.Directory]

	namespaceListeners namespaceListeners
	committedParts     committedParts

	// unstartedChildren maps a cell ID to the *replica that a split has derived, until that starts or closes.
	unstartedChildren sync.Map

	// mutex serializes the writers of registry and retention.
	mutex    sync.Mutex
	registry atomic.Pointer[registry]

	_          cpu.CacheLinePad
	txnAccount txnAccount
	// proposedCost is the sum of the cost limits that txnAccount has reserved.
	proposedCost atomic.Int64

	_             cpu.CacheLinePad
	memoryAccount memoryAccount
	// pendingFlushCount is the number of queued and running flushes.
	pendingFlushCount atomic.Int32
}

// registry is an immutable list of the started replicas and their event loops.
type registry struct {
	byID map[directory.GroupID]*replica
	// sorted is ordered by cell ID.
	sorted []*replica
	loops  []*eventLoop
}

// NewManager returns a Manager without replicas.
func NewManager(config Config) *Manager {
	config.FlushBytes = cmp.Or(config.FlushBytes, defaultFlushBytes)
	config.FlushInterval = cmp.Or(config.FlushInterval, defaultFlushInterval)
	config.PageBytes = cmp.Or(config.PageBytes, cutlinev1.PageBytes)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.FeedWorkers = cmp.Or(config.FeedWorkers, config.ReadWorkers)
	config.Splits = config.Splits.addDefaults()
	config.Accounts = cmp.Or(config.Accounts, flow.NewNodeMemory())
	manager := &Manager{config: config, memory: arena.New(config.ReadWorkers)}
	manager.ResizeCaches()
	manager.registry.Store(&registry{byID: map[directory.GroupID]*replica{}})
	// The zero Retention retains everything.
	manager.retention.Store(&cut.Retention{})
	return manager
}

// AppendReports appends the positions of the admitted cells that this node leads,
// ordered by cell ID.
func (m *Manager) AppendReports(reports []cut.Report) []cut.Report {
	for _, hosted := range m.registry.Load().sorted {
		if hosted.group.IsLeader() && hosted.group.IsAdmitted() && !hosted.hasLostMerge() {
			// A position from after a split is not one of the range before it, so it is read first.
			position := hosted.position.Load()
			generation := hosted.group.GetMembership().GetEpoch().GetReportGeneration(uint32(len(hosted.ListSplits())))
			reports = append(reports, cut.Report{Cell: hosted.id, Generation: generation, Position: position})
		}
	}
	return reports
}

// NotifyOfPosition arranges one call of notify, on an event loop, after a cell that this node
// leads has applied an entry. It replaces an earlier request.
func (m *Manager) NotifyOfPosition(notify func()) { m.positionListener.Store(&notify) }

// SetRetention tells the replicas which history to keep, unless retention is older
// than the previous one. No history is collected before the first call.
func (m *Manager) SetRetention(retention *cut.Retention) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if retention.RootIndex >= m.retention.Load().RootIndex {
		m.retention.Store(retention)
	}
}

// GetMemoryBytes returns the size of the live tables, the unflushed history and
// the retry results, as of the last tick of each replica.
func (m *Manager) GetMemoryBytes() int64 { return m.memoryAccount.totalBytes.Load() }

// addReplica assigns added its eventLoop, and makes it visible to requests.
func (m *Manager) addReplica(added *replica) {
	m.changeRegistry(func(next *registry) {
		loopExecutor := added.group.GetLoop()
		index := slices.IndexFunc(next.loops, func(loop *eventLoop) bool { return loop.executor == loopExecutor })
		if index < 0 {
			index, next.loops = len(next.loops), append(next.loops, newEventLoop(loopExecutor, m))
		}
		added.loop = next.loops[index]
		next.setReplica(added.id, added)
	})
}

func (m *Manager) removeReplica(removed *replica) {
	m.changeRegistry(func(next *registry) {
		if next.byID[removed.id] == removed {
			next.setReplica(removed.id, nil)
		}
	})
}

func (m *Manager) changeRegistry(change func(*registry)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.registry.Load()
	next := &registry{byID: maps.Clone(previous.byID), sorted: slices.Clone(previous.sorted), loops: slices.Clone(previous.loops)}
	change(next)
	m.registry.Store(next)
}

// setReplica makes hosted, which may be nil, the replica of the cell id. r must not be published yet.
func (r *registry) setReplica(id directory.GroupID, hosted *replica) {
	index, isFound := slices.BinarySearchFunc(r.sorted, id, func(other *replica, id directory.GroupID) int {
		return cmp.Compare(other.id, id)
	})
	if isFound {
		delete(r.byID, id)
		r.sorted = slices.Delete(r.sorted, index, index+1)
	}
	if hosted != nil {
		r.byID[id] = hosted
		r.sorted = slices.Insert(r.sorted, index, hosted)
	}
}

// findReplica returns the replica of a cell if it may answer requests.
func (r *registry) findReplica(id directory.GroupID) (*replica, *cutlinev1.Error) {
	found := r.byID[id]
	switch {
	case found == nil:
		return nil, newUnavailableError("cell %d has no replica on this node", id)
	case !found.group.IsAdmitted():
		return nil, newUnavailableError("the replica of cell %d is waiting for its peers to verify its disk", id)
	}
	return found, nil
}

// GetArena returns the allocator of the bulk memory of the node.
func (m *Manager) GetArena() *arena.Arena { return m.memory }
