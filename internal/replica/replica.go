package replica

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/checkpoint"
	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/executor"
	"github.com/muralto/cutline/internal/history"
	"github.com/muralto/cutline/internal/keyspace"
	"github.com/muralto/cutline/internal/multiraft"
	"github.com/muralto/cutline/internal/record"
)

// raftGroup is the part of multiraft.Group that a replica uses.
type raftGroup interface {
	GetID() directory.GroupID
	GetLoop() executor.Executor
	IsLeader() bool
	IsAdmitted() bool
	ReportCorruption(err error)
	RequestFlush()
	Propose(data []byte) error
	GetConfirmer(owner executor.Executor) *multiraft.Confirmer
	ConfirmReadWith(confirmer *multiraft.Confirmer, done func(error))
}

// replica is the multiraft.Machine of one cell.
type replica struct {
	// These fields do not change after Start, and any goroutine may read them.
	id      directory.GroupID
	keys    keyspace.Range
	manager *Manager
	config  *Config
	group   raftGroup
	loop    *eventLoop
	history *history.History
	// The loop holds cellMutex to change the content of cell, and other goroutines to read it.
	cell *cell.Cell

	_         cpu.CacheLinePad
	cellMutex sync.RWMutex
	// position is the revision of the last applied entry.
	position    atomic.Int64
	memoryBytes atomic.Int64
	isClosed    atomic.Bool

	writes      writeQueue
	flush       flushSchedule
	maintenance maintenanceSchedule
	random      *rand.Rand

	keyGroupsProposal keyGroupsProposal
}

// NewInitialState returns the checkpoint state of an empty cell.
func NewInitialState(description directory.Cell) []byte {
	return history.NewInitialState((&cell.State{Range: description.Range}).Encode())
}

// Load is the multiraft.Loader of cells. It reads the whole live table, so it must
// run on a worker.
func (m *Manager) Load(group *multiraft.Group, store *checkpoint.Store) (multiraft.Machine, error) {
	loaded, err := m.loadReplica(group, store)
	if err != nil {
		return nil, fmt.Errorf("load cell %d: %w", group.GetID(), err)
	}
	return loaded, nil
}

func (m *Manager) loadReplica(group raftGroup, store *checkpoint.Store) (*replica, error) {
	// The seed is reproducible in a simulation, and otherwise unknown to clients.
	random := rand.New(rand.NewPCG(uint64(group.GetID()), uint64(m.config.Clock.GetElapsed())))
	// The files of a cell hold only its own keys, so its history needs no bounds.
	versions, err := history.Open(history.Config{
		Store: store, Memory: m.memory, MinBaseIntervalBytes: int64(m.config.FlushBytes / 4), MaxInlineStateBytes: m.config.FlushBytes / 64,
		IsSpaceLow: func() bool { return m.config.CheckGrowth != nil && m.config.CheckGrowth() != nil },
	})
	if err != nil {
		return nil, err
	}
	state, err := versions.ReadState()
	if err != nil {
		return nil, err
	}
	restored, err := cell.Restore(state, random.Uint64(), m.memory)
	if err != nil {
		return nil, err
	}
	if flushed := versions.GetFlushedRevision(); flushed != restored.GetRevision() {
		restored.Release()
		return nil, fmt.Errorf("%w: history ends at revision %d, and the state at %d", codec.ErrCorrupt, flushed, restored.GetRevision())
	}
	if err := versions.LoadLatest(restored.LoadRecord); err != nil {
		restored.Release()
		return nil, err
	}
	loaded := &replica{
		id: group.GetID(), keys: restored.GetRange(), manager: m, config: &m.config, group: group,
		history: versions, cell: restored, random: random,
		writes: writeQueue{newestWaiters: map[cell.RequestKey]*waiter{}},
	}
	loaded.position.Store(restored.GetRevision())
	return loaded, nil
}

// Start implements multiraft.Machine.
func (r *replica) Start() {
	r.scheduleFlush(firstFlushSpread)
	r.publishMemoryBytes()
	r.manager.addReplica(r)
}

// Prefetch implements multiraft.Machine.
func (r *replica) Prefetch(data []byte) { r.cell.PrefetchEntry(&r.loop.prefetcher, data) }

// Apply implements multiraft.Machine.
func (r *replica) Apply(data []byte) error {
	r.loop.prefetcher.LoadBatch()
	r.cellMutex.Lock()
	err := r.cell.Apply(data, r)
	r.cellMutex.Unlock()
	if err != nil {
		return fmt.Errorf("apply an entry of cell %d after revision %d: %w", r.id, r.cell.GetRevision(), err)
	}
	r.flush.appliedBytes += len(data)
	r.position.Store(r.cell.GetRevision())
	return nil
}

// HandleVersion implements cell.Observer.
func (r *replica) HandleVersion(version *record.Record) { r.history.Append(version) }

// Flush implements multiraft.Machine.
func (r *replica) Flush() { r.proposeWrites() }

// Tick implements multiraft.Machine.
func (r *replica) Tick() {
	now := r.config.Clock.GetElapsed()
	r.writes.expireProposals(now, "it was not applied in time")
	if r.isAdvanceDue() {
		r.group.RequestFlush()
	}
	r.proposeKeyGroups()
	r.startMaintenance(now)
	r.publishMemoryBytes()
}

// HandleLeadershipChange implements multiraft.Machine.
func (r *replica) HandleLeadershipChange() {
	r.writes.expireProposals(math.MaxInt64, "leadership changed before it was applied")
	r.writes.advanceAt = 0
	r.group.RequestFlush()
}

// Close implements multiraft.Machine.
func (r *replica) Close() {
	r.isClosed.Store(true)
	r.manager.removeReplica(r)
	r.history.Close()
	r.cellMutex.Lock()
	r.cell.Release()
	r.cellMutex.Unlock()
	r.writes.expireProposals(math.MaxInt64, "the replica closed before it was applied")
	r.writes.usage.failAttempts(r.writes.unproposed, r.newClosedError())
	r.writes.unproposed = nil
}

func (r *replica) publishMemoryBytes() {
	r.memoryBytes.Store(r.cell.GetMemoryBytes() + int64(r.history.GetUnflushedBytes()))
}

// reportIfCorrupt makes the host replace this replica if err shows a damaged file.
// It is safe for concurrent use. The files of a closed replica may be gone, and the
// group may already have another machine.
func (r *replica) reportIfCorrupt(err error) {
	if errors.Is(err, codec.ErrCorrupt) && !r.isClosed.Load() {
		r.group.ReportCorruption(fmt.Errorf("cell %d: %w", r.id, err))
	}
}
