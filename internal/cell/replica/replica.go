package replica

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/keylog"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// raftGroup is the part of multiraft.Group that a replica uses.
type raftGroup interface {
	GetID() directory.GroupID
	GetLoop() executor.Loop
	IsLeader() bool
	GetLeader() directory.NodeID
	IsAdmitted() bool
	IsMirror() bool
	HasProposedAllUncommitted() bool
	ReportCorruption(err error)
	SetUnreadable(isUnreadable bool)
	TransferToFullerHistory()
	GetMembership() directory.Membership
	GetReplicaID() directory.ReplicaID
	GetLaggingVoters() []directory.ReplicaID
	CanSplit() bool
	IsApplyingOwnEntry() bool
	NewChildID() directory.GroupID
	CreateChild(split directory.Split) *multiraft.Child
	RequestFlush()
	RequestFlushAfterCommit()
	Propose(data []byte) error
	ProposeSplit(data []byte) error
	CountUncommittedEntries() int
	SpansRegions() bool
	GetAppliedTerm() uint64
	HasUnappliedProposals() bool
	HasQuorumRestartedWithin(interval time.Duration) bool
	GetLeaderLossTime() time.Duration
	IsBehind() bool
	ConfirmReadWith(confirmer *multiraft.Confirmer, id directory.GroupID, request multiraft.ReadRequest)
	ClaimLeadership(key keylog.Hash) multiraft.LeaderClaim
}

// replica is the multiraft.Machine of one cell.
type replica struct {
	// These fields do not change after Start, and any goroutine may read them.
	id      directory.GroupID
	manager *Manager
	config  *Config
	group   raftGroup
	loop    *eventLoop
	history *history.History
	// loadedRevision is that of the cell before the first entry whose parts the node has, in memory or in a checkpoint.
	loadedRevision int64
	// The loop holds cellMutex to change the content of cell, and other goroutines to read it.
	cell *cell.Cell

	descriptor atomic.Pointer[descriptor]
	isClosed   atomic.Bool

	_         cpu.CacheLinePad
	cellMutex sync.RWMutex
	// position is the revision of the last applied entry.
	position    atomic.Int64
	memoryBytes atomic.Int64
	// mirrorLag is the age of the last entry when a mirror applied it.
	mirrorLag atomic.Int64
	logClock  logClock
	_         cpu.CacheLinePad

	writes    writeQueue
	forwarded forwardedWrites
	txns      txnState
	// stateBatch is set from AnnounceState until the release of that batch.
	stateBatch *stateBatch
	// startRootIndex is the RootIndex of the node's retention at Start.
	startRootIndex uint64
	// changeReads wait for a higher position.
	changeReads []*changeRead
	flush       flushSchedule
	maintenance maintenanceSchedule
	random      *rand.Rand
	split       splitState
	merge       mergeState
	load        loadState
	quota       quotaState
	idle        idleState
	expiry      expiryState

	keyGroupsProposal keyGroupsProposal
	// accountedUnflushedBytes is the share of this replica in memoryAccount.unflushedBytes.
	accountedUnflushedBytes int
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

// openHistory returns the history in config.Store, and its cell without records.
func openHistory(config history.Config, hashSeed uint64) (*history.History, *cell.Cell, error) {
	versions, restored, _, err := openHistoryWithParts(config, hashSeed)
	return versions, restored, err
}

// openHistoryWithParts is openHistory, and also returns the result of cutSavedParts.
func openHistoryWithParts(config history.Config, hashSeed uint64) (*history.History, *cell.Cell, *stateWithParts, error) {
	versions, err := history.Open(config)
	if err != nil {
		return nil, nil, nil, err
	}
	state, err := versions.ReadState()
	if err != nil {
		return nil, nil, nil, err
	}
	saved, state, err := cutSavedParts(state)
	if err != nil {
		return nil, nil, nil, err
	}
	restored, err := cell.Restore(state, hashSeed, config.Memory)
	if err != nil {
		return nil, nil, nil, err
	}
	if flushed := versions.GetFlushedRevision(); flushed != restored.GetRevision() {
		restored.Release()
		return nil, nil, nil, fmt.Errorf("%w: history ends at revision %d, and the state at %d",
			codec.ErrCorrupt, flushed, restored.GetRevision())
	}
	versions.SetRange(restored.GetRange())
	return versions, restored, saved, nil
}

func (m *Manager) loadReplica(group raftGroup, store *checkpoint.Store) (*replica, error) {
	versions, restored, saved, err := openHistoryWithParts(history.Config{
		Store: store, Memory: m.memory, MinBaseIntervalBytes: int64(m.config.FlushBytes / 4),
		MaxInlineStateBytes: m.config.FlushBytes / 64,
		ReplayBuffer:        &m.replayBuffer,
		IndexCache:          &m.indexCache,
		SkipsCompression:    m.config.UsesTLS,
		GetDiskPressure:     m.config.GetDiskPressure,
		IsSpaceLow:          func() bool { return m.config.CheckGrowth != nil && m.config.CheckGrowth() != nil },
	}, m.newRandom(group.GetID()).Uint64())
	if err != nil {
		return nil, err
	}
	if err := versions.LoadLatest(restored.LoadRecord); err != nil {
		restored.Release()
		return nil, err
	}
	loaded := m.newReplica(group.GetID(), versions, restored)
	loaded.group = group
	loaded.restoreCommittedParts(saved)
	return loaded, nil
}

// newRandom returns a source that is reproducible in a simulation, and otherwise unknown to clients.
func (m *Manager) newRandom(id directory.GroupID) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(id), uint64(m.config.Clock.GetElapsed())))
}

// newReplica returns a replica whose group the caller sets before Start.
func (m *Manager) newReplica(id directory.GroupID, versions *history.History, state *cell.Cell) *replica {
	created := &replica{
		id: id, manager: m, config: &m.config, history: versions, cell: state, random: m.newRandom(id),
		loadedRevision: state.GetRevision(),
	}
	created.publishDescriptor()
	created.position.Store(state.GetRevision())
	return created
}

// Start implements multiraft.Machine.
func (r *replica) Start() {
	r.scheduleFlush(firstFlushSpread)
	r.forwarded.setLeader(r.group.GetLeader())
	r.idle.flushSkipCount = r.random.IntN(idleFlushFactor)
	r.publishMemoryBytes()
	r.publishTxnResultBytes()
	r.load.startWindow(r.config.Clock.GetElapsed())
	r.merge.coolSince.Store(int64(r.config.Clock.GetElapsed()))
	r.startRootIndex = r.manager.GetRetention().RootIndex
	r.manager.addReplica(r)
	r.manager.unstartedChildren.CompareAndDelete(r.id, r)
	if splits := r.ListSplits(); len(splits) > 0 {
		r.config.OnSplits(splits)
	}
}

// Prefetch implements multiraft.Machine.
func (r *replica) Prefetch(data []byte) {
	if !cell.IsLayoutEntry(data) {
		r.loop.announceEntry(r, data)
	}
}

// Apply implements multiraft.Machine.
func (r *replica) Apply(data []byte) error {
	var decoded *cell.DecodedEntry
	if !cell.IsLayoutEntry(data) {
		decoded = r.loop.takeEntry(r, data)
	}
	err := r.applyState(data, decoded)
	if err == nil {
		r.FinishApply(data)
	}
	return err
}

// GetApplyScope implements multiraft.ParallelMachine. HandleOutcome uses the buffers of the loop for each
// attempt that it finishes, and a split creates a group.
func (r *replica) GetApplyScope(data []byte) multiraft.ApplyScope {
	switch {
	case cell.IsLayoutEntry(data) || cell.IsLossEntry(data):
		return multiraft.ScopeAllGroups
	case r.writes.getOldestWaiter() != nil || len(r.writes.overdue.byRequest) > 0 || len(r.txns.proposed) > 0:
		return multiraft.ScopeLoop
	default:
		return multiraft.ScopeMachine
	}
}

// ApplyState implements multiraft.ParallelMachine.
func (r *replica) ApplyState(data []byte) error {
	if r.stateBatch == nil {
		return r.applyState(data, nil)
	}
	return r.applyState(data, r.stateBatch.takeEntry(r, data))
}

// applyState is ApplyState. decoded is the entry in data, or nil.
func (r *replica) applyState(data []byte, decoded *cell.DecodedEntry) error {
	var err error
	if cell.IsSplitEntry(data) {
		// The split retains its key.
		err = r.applySplitEntry(bytes.Clone(data))
	} else if cell.IsMergeEntry(data) {
		err = r.applyMergeEntry(data)
	} else {
		r.cell.SetApplyTime(r.getApplyTime())
		r.lockCell()
		if decoded != nil {
			err = decoded.Apply(r)
		} else {
			err = r.cell.Apply(data, r)
		}
		r.cellMutex.Unlock()
	}
	if err != nil {
		return fmt.Errorf("apply an entry of cell %d after revision %d: %w", r.id, r.cell.GetRevision(), err)
	}
	r.observeAppliedEntry()
	r.publishLostIntervals()
	r.publishPosition(data)
	r.publishUnflushedGrowth()
	return nil
}

// FinishApply implements multiraft.ParallelMachine.
func (r *replica) FinishApply(data []byte) {
	r.publishTxnResultBytes()
	r.forwarded.returnOutcomes()
	r.flush.appliedBytes += len(data)
	if !cell.IsAdvanceEntry(data) {
		r.recordAppliedCommands(len(data))
		if !r.idle.hasNewCommands {
			r.idle.hasNewCommands = true
			r.wakeGroup()
		}
	}
	r.recordMirrorLag()
	if !r.cell.IsFrozen() {
		r.logClock.observeRevision(r.cell.GetRevision(), r.config.Clock.GetElapsed())
	}
	if r.expiry.timing.firstEntryTime == 0 && r.group.IsLeader() || r.writes.restores.current != nil {
		r.group.RequestFlush() // The last Flush may have waited for this entry.
	}
	if listener := &r.manager.positionListener; listener.Load() != nil && r.group.IsLeader() {
		if notify := listener.Swap(nil); notify != nil {
			(*notify)()
		}
	}
	if len(r.txns.locks.waiters) > 0 {
		r.observeResolvedIntents()
	}
	if len(r.changeReads) > 0 {
		r.resumeChangeReads(0)
	}
}

// lockCell acquires cellMutex for writing. A Reader holds it for some microseconds, and waking a
// blocked loop would take longer than that, while all its cells wait.
func (r *replica) lockCell() {
	const maxSpinCount = 2000
	for range maxSpinCount {
		if r.cellMutex.TryLock() {
			return
		}
	}
	r.cellMutex.Lock()
}

// publishPosition follows the apply of the committed entry in data, and is the only writer of
// position, so no report exceeds a committed revision (I4). Every entry raises the revision (I3),
// except for a split, merge or loss entry, or one of a frozen cell. A violation of either invariant would put
// a write at or below a position that a cut may already contain.
func (r *replica) publishPosition(data []byte) {
	revision := r.cell.GetRevision()
	position := r.position.Load()
	if revision < position ||
		revision == position && !cell.IsLayoutEntry(data) && !cell.IsLossEntry(data) && !r.cell.IsFrozen() {
		panic(fmt.Sprintf("cell %d: revision %d of an applied entry does not exceed position %d",
			r.id, revision, position))
	}
	r.position.Store(revision)
}

// HandleVersion implements cell.Observer.
func (r *replica) HandleVersion(version *record.Record) {
	r.history.AppendApplied(version, r.cell.GetRevision())
	if batch := r.writes.restores.current; batch != nil {
		batch.observeWrite(version.Key)
	}
	if r.split.prepared != nil {
		r.split.prepared.HandleVersion(version)
	}
	if version.Version == 1 && !version.Deleted {
		r.load.sequence.addCreatedRow(version, r.config.Splits.MaxCellBytes/sequenceStrideDivisor)
	}
	if r.load.unsampledWriteCount++; r.load.unsampledWriteCount == writeSampleStride {
		r.load.unsampledWriteCount = 0
		r.load.addSample(version.Key, true)
		if version.Version == 1 && !version.Deleted {
			r.load.splitter.addCreatedKey(version.Key)
		}
	}
}

// Flush implements multiraft.Machine.
func (r *replica) Flush() {
	if r.awaitsEarlierEntries() {
		return
	}
	if r.group.CountUncommittedEntries() < r.writes.getEntryWindow() || r.admitPacedEntry() {
		r.proposeWrites()
	} else {
		r.group.RequestFlushAfterCommit()
	}
}

// Tick implements multiraft.Machine.
func (r *replica) Tick() {
	now := r.config.Clock.GetElapsed()
	r.tickIdle(now)
	r.identifyProposer()
	r.writes.expireProposals(now)
	r.forwarded.expireWrites(now)
	// Only the window of a hot cell applies here, so the writes of a cell that commits nothing are refused or time out.
	if isLimited := r.updateHotness(now); isLimited {
		r.group.RequestFlush()
	} else {
		r.proposeWrites()
	}
	r.proposeKeyGroups()
	r.tickExpiry()
	r.tickTxns()
	r.expireChangeReads(now)
	r.startMaintenance(now)
	r.tickSplit(now)
	r.publishMemoryBytes()
}

// HandleLeadershipChange implements multiraft.Machine.
func (r *replica) HandleLeadershipChange() {
	r.writes.abandonProposals("leadership changed before it was applied")
	r.forwarded.setLeader(r.group.GetLeader())
	r.abandonTxns()
	r.writes.advanceAt, r.split.nextProposalAt = 0, 0
	r.expiry.timing.firstEntryTime, r.expiry.timing.hasOwnEntry = 0, false
	// Another leader may have committed during a stall that this replica has measured.
	r.expiry.stalls.minSkippedTime = 0
	r.group.RequestFlush()
}

// Close implements multiraft.Machine.
func (r *replica) Close() {
	r.isClosed.Store(true)
	r.CancelPrefetch()
	r.manager.removeReplica(r)
	r.manager.unstartedChildren.CompareAndDelete(r.id, r)
	r.publishMemoryBytes()
	r.resumeChangeReads(math.MaxInt64)
	r.closeSplits()
	r.history.Close()
	if gapTask := r.maintenance.gapTask; gapTask != nil {
		r.config.MergeWorkers.Post(gapTask) // It fails, and releases its files.
	}
	r.cellMutex.Lock()
	r.cell.Release()
	r.cellMutex.Unlock()
	r.writes.abandonProposals("the replica closed before it was applied")
	r.abandonTxns()
	r.writes.usage.failAttempts(r.writes.unproposed, r.newClosedError())
	r.writes.unproposed = nil
	r.failRestoreBatch(r.writes.restores.current, r.newClosedError())
	r.failRestoreBatch(r.writes.restores.next, r.newClosedError())
}

// reportIfCorrupt makes the host replace this replica if err shows a damaged file.
// It is safe for concurrent use. The files of a closed replica may be gone, and the
// group may already have another machine.
func (r *replica) reportIfCorrupt(err error) {
	if errors.Is(err, codec.ErrCorrupt) && !r.isClosed.Load() {
		r.group.ReportCorruption(fmt.Errorf("cell %d: %w", r.id, err))
	}
}
