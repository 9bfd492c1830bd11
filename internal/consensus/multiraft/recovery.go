package multiraft

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/consensus/transfer"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	recoveryRetryInterval = 200 * time.Millisecond
	// maxRepairRetryInterval bounds the backoff of a DegradableMachine whose peers have no intact checkpoint.
	maxRepairRetryInterval = time.Minute
	// diskRetryInterval follows a copy that did not fit on the disk, and precedes one with files that could not be linked.
	diskRetryInterval = 2 * time.Second
	// slowCopyTime exceeds the time after which a copy without progress fails.
	slowCopyTime = time.Minute
	// storeNumbersPerReplica separates the directories of successive replicas of a group on one node.
	storeNumbersPerReplica = 1_000_000
)

var errRemoved = errors.New("the replica was removed")

// recovery gives a replica its Machine. It does so in one way, whether the replica restarts, is new, has a corrupt
// file or is behind the leader's log: it loads a checkpoint, the replica's own or a copy, and restarts the Raft
// library from it. A copy goes into a new directory, and takes effect with the base record that names it.
type recovery struct {
	group *Group

	// store is the checkpoint store of Group.machine, or nil.
	store *checkpoint.Store
	// isUnreadable is the last argument of SetUnreadable for the present Machine.
	isUnreadable    bool
	lastStoreNumber uint64
	// offered is the checkpoint that the leader needs this replica to reach.
	offered entryID

	// runningCopy is the copy of the running attempt, or nil.
	runningCopy   *transfer.Copy
	copyStartedAt time.Duration
	copySource    directory.NodeID
	// partial is zero while an attempt uses its directory.
	partial     partialCopy
	sourceRates sourceRates

	isRunning     bool
	nextAttemptAt time.Duration
	failureCount  int
	// needsWholeCopy is set once a copy that built on local files could not use them, as after their corruption.
	needsWholeCopy bool
	// hasLinkFailed is set if the last copy that was not interrupted had an I/O error while it linked the files of store.
	// Those may be the last with the older history. The next copy does without them, but only from a source without a
	// gap. If that copy fails too, the files are tried again.
	hasLinkFailed bool
	// lacksHistorySpace is set once a copy has failed with errHistorySpace.
	lacksHistorySpace bool
}

func newRecovery(g *Group) recovery {
	lastStoreNumber := max(g.storeNumber, getFirstStoreNumber(g.replicaID))
	return recovery{group: g, lastStoreNumber: lastStoreNumber}
}

// getFirstStoreNumber returns a number below those of all checkpoints of replica.
func getFirstStoreNumber(replica directory.ReplicaID) uint64 {
	return uint64(max(1, replica.GetGeneration())-1) * storeNumbersPerReplica
}

// DegradableMachine is a Machine that can apply entries and write checkpoints although one of its files is corrupt.
type DegradableMachine interface {
	Machine
	// TolerateCorruptFiles only marks the type.
	TolerateCorruptFiles()
	// RebuildFile is a checkpoint.RebuildFunc for the file of a peer, which reads the own checkpoint in store.
	// It runs on a worker, possibly after Close.
	RebuildFile(store *checkpoint.Store, corrupt checkpoint.CorruptFile, writer *checkpoint.FileWriter) (checkpoint.File, error)
}

// isDegraded reports whether a DegradableMachine runs on a corrupt checkpoint, or any Machine on an unreadable one.
func (r *recovery) isDegraded() bool {
	state := r.group.getStorageState()
	return state.hasMachine() && (!state.hasIntactStore() || r.isUnreadable)
}

// SetUnreadable states whether the I/O of the Machine on its checkpoint keeps failing. Meanwhile the replica fetches a
// checkpoint from a peer. The error may be transient and affect all replicas, so unlike ReportCorruption this
// discards nothing before a complete copy has been verified.
func (g *Group) SetUnreadable(isUnreadable bool) {
	if isUnreadable == g.recovery.isUnreadable {
		return
	}
	if isUnreadable {
		g.logger.Error("checkpoint is unreadable; fetching a copy")
	}
	g.recovery.isUnreadable, g.recovery.nextAttemptAt, g.wakeAt = isUnreadable, 0, 0
}

// ReportCorruption makes the replica fetch a checkpoint from a peer. It discards a DegradableMachine
// once that has arrived, and any other Machine at once. It is safe for concurrent use.
func (g *Group) ReportCorruption(err error) {
	g.loop.executor.Post(func() {
		if g.machine == nil || !g.getStorageState().hasIntactStore() {
			return
		}
		g.logger.Error("checkpoint is corrupt; fetching a copy", "error", err)
		g.markStoreCorrupt()
		g.recovery.nextAttemptAt = 0
		g.wakeAt = 0
		if _, isDegradable := g.machine.(DegradableMachine); !isDegradable {
			g.recovery.closeMachine()
		}
	})
}

func (r *recovery) closeMachine() {
	g := r.group
	machine := g.machine
	if machine == nil {
		return
	}
	g.wakeAt = 0
	if g.getStorageState() == storageLoaded {
		g.setStorageState(storageUnloaded, nil)
	} else {
		g.setStorageState(storageAbsent, nil)
	}
	r.store.Close()
	g.splits.handleMachineClose(r.store)
	g.truncation.handleMachineClose()
	g.backfill.discardCopy()
	r.store = nil
	// The next checkpoint must reach the entries that are still in memory.
	if compacted := g.getCompactedEntry(); compacted.index > g.base.Index {
		g.base = checkpoint.Metadata{Index: compacted.index, Term: compacted.term, Membership: g.GetMembership()}
	}
	g.loop.confirmer.failReads(g)
	machine.Close()
}

func (r *recovery) handleOffer(leader directory.ReplicaID, offer checkpointOffer, now time.Duration) {
	g := r.group
	r.offered = offer.entry
	if g.machine == nil || offer.entry.index > g.hardState.Commit {
		return
	}
	// This replica needs no copy, so it answers as to an empty append after the offered entry. The leader's own probe
	// may never come: if it drops further entries before each heartbeat, it only repeats its offer.
	g.lastAcknowledged = entryID{}
	g.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(leader), To: uint64(g.replicaID),
		Term: offer.term, Index: offer.entry.index, LogTerm: offer.entry.term,
	}, now)
}

// isPending reports whether a checkpoint is being loaded, or the leader has offered one that may be needed.
func (r *recovery) isPending() bool { return r.isRunning || r.offered.index > r.group.hardState.Commit }

// isBehindOffer reports whether the log cannot reach the offered entry without a copy.
func (r *recovery) isBehindOffer() bool {
	return r.offered.index > r.group.hardState.Commit && !r.group.hasEntry(r.offered)
}

func (r *recovery) handleTick(now time.Duration) {
	g := r.group
	g.needsRepair.Store(r.isDegraded())
	r.expirePartialCopy(now)
	switch {
	case r.runningCopy != nil:
		class := r.getCopyClass()
		r.runningCopy.SetClass(class)
		r.cancelSlowCopy(class, now)
	case g.machine != nil && !r.isBehindOffer() && !r.isDegraded():
	case g.machine != nil && !r.isDegraded() && g.host.config.ShouldDeferCopy != nil && g.host.config.ShouldDeferCopy(g):
	case r.isRunning || g.splits.isAwaitingParent || now < r.nextAttemptAt:
	case g.admission.needsFloors() || g.mustKeepKeys(nil):
	case g.getStorageState() == storageUnloaded && r.failureCount%2 == 0:
		// After an I/O error the own checkpoint and the peers are tried in turn.
		r.openLocalStore(r.failureCount == 0)
	case r.mayHaveAncestor() && g.host.firstLoadCount.Load() > 0:
		// An ancestor that is still loading has most of the files of this replica.
	default:
		r.fetchCopy()
	}
}

func (r *recovery) openLocalStore(isFirstLoad bool) {
	g := r.group
	host := g.host
	r.isRunning = true
	storeNumber := g.storeNumber
	if isFirstLoad {
		host.firstLoadCount.Add(1)
	}
	host.config.Workers.Post(func() {
		store, err := checkpoint.OpenWithOptionalFiles(host.config.FS, host.getStorePath(g.id, storeNumber), g.options.IsOptionalFile)
		r.loadMachine(g, loadedMachine{store: store, storeNumber: storeNumber, isFirstLoad: isFirstLoad}, err)
	})
}

func (r *recovery) fetchCopy() {
	g := r.group
	g.needsCopy.Store(g.machine == nil && g.getStorageState() != storageUnloaded)
	source := r.selectSource()
	if source == 0 || !g.IsAdmitted() {
		r.failureCount++
		return
	}
	storeNumber := cmp.Or(r.partial.storeNumber, r.lastStoreNumber+1)
	isCancelled := new(atomic.Bool)
	request := transfer.Request{
		Source:      source,
		Group:       g.id,
		Minimum:     transfer.Minimum{Index: max(1, g.base.Index), Generation: g.replicaID.GetGeneration()},
		Path:        g.host.getStorePath(g.id, storeNumber),
		IsResumed:   r.partial.storeNumber != 0,
		Interrupted: r.partial.interrupted,
		Class:       r.getCopyClass(),
		IsCancelled: func() bool { return g.isDeleted() || isCancelled.Load() },
		CopiedBytes: &g.copiedBytes,
	}
	if r.isDegraded() {
		request.Minimum.Index = max(request.Minimum.Index, g.getCompactedEntry().index)
		if machine, isDegradable := g.machine.(DegradableMachine); isDegradable {
			store := r.store
			request.Rebuild = func(corrupt checkpoint.CorruptFile, writer *checkpoint.FileWriter) (checkpoint.File, error) {
				return machine.RebuildFile(store, corrupt, writer)
			}
		}
	}
	if r.isBehindOffer() {
		request.Minimum.Index = r.offered.index
	}
	if g.storeNumber == 0 && g.replicaID == g.host.getChildReplicaID() {
		request.Minimum.Index = max(request.Minimum.Index, g.admission.voteFloor.index)
	}
	r.selectLocalFiles(&request)
	r.selectScope(&request)
	_, isLoadDeferred := g.machine.(Splitter)
	hasLocalFiles := request.Local != nil
	r.runningCopy = g.host.transfers.FetchCheckpoint(request, func(store *checkpoint.Store, err error) {
		r.loadMachine(g, loadedMachine{
			store: store, storeNumber: storeNumber, isLoadDeferred: isLoadDeferred, hasLocalFiles: hasLocalFiles,
		}, err)
	})
	if r.runningCopy != nil {
		r.isRunning = true
		r.lastStoreNumber = max(r.lastStoreNumber, storeNumber)
		r.copySource, r.partial = request.Source, partialCopy{}
		r.copyStartedAt = g.loop.getNow()
		r.sourceRates.handleCopyStart(&request, isCancelled, r.copyStartedAt)
	}
}

// isCopyingSlowly reports whether the replica has no Machine, and one copy has run for slowCopyTime without a failure.
func (r *recovery) isCopyingSlowly() bool {
	return r.runningCopy != nil && r.group.machine == nil && r.group.loop.getNow()-r.copyStartedAt >= slowCopyTime
}

// GetCopiedBytes returns the bytes of checkpoints that the replica has fetched since it was created or its node started.
// It is safe for concurrent use.
func (g *Group) GetCopiedBytes() int64 { return g.copiedBytes.Load() }

// LacksSpace reports whether the last attempt to get a Machine has failed with checkpoint.ErrInsufficientSpace. It is
// safe for concurrent use.
func (g *Group) LacksSpace() bool { return g.lacksSpace.Load() }

// isBlockingSoleVoter reports whether a cell with one voter waits for the first copy of this replica, which does not fit.
func (r *recovery) isBlockingSoleVoter() bool {
	// An attempt that does not fit fails as soon as it has the manifest.
	hasPassedCheck := r.isRunning && r.group.loop.getNow()-r.copyStartedAt > diskRetryInterval
	if !r.group.LacksSpace() || hasPassedCheck || r.group.storeNumber != 0 {
		return false
	}
	known := r.group.changes.getNewestMembership()
	return len(known.Voters) == 1 && known.IsRecoveryGrowth()
}

// getCopyClass returns the class of a copy for this replica. It changes if a voter fails during the copy.
func (r *recovery) getCopyClass() transfer.Class {
	g := r.group
	known := g.changes.getNewestMembership()
	isJoining := known.IsChanging() && !known.IsJoint() && slices.Contains(known.ListJoining(), g.replicaID)
	isFirstCopy := isJoining && known.Generation > g.membership.Load().Generation
	hasRegionalMirror := slices.ContainsFunc(directory.ListNodes(known.ListMirrors()), func(node directory.NodeID) bool {
		return g.host.config.Endpoint.IsRegional(node) && !g.host.IsMissing(node)
	})
	switch {
	case isJoining && known.RestoresVoter(g.host.IsMissing):
		return transfer.ClassRepair
	case known.IsMirrorNode(g.replicaID.GetNode()) && (!isFirstCopy || !hasRegionalMirror):
		return transfer.ClassMirror
	case isFirstCopy:
		return transfer.ClassMove
	default:
		return transfer.ClassRepair
	}
}

// selectSource returns the node of the leader at first, and that of each live voter after failures.
func (r *recovery) selectSource() directory.NodeID {
	g, now := r.group, r.group.loop.getNow()
	if r.isAwaitingSource(now) {
		if !g.host.config.Endpoint.IsLive(r.partial.source) {
			return 0
		}
		return r.partial.source
	}
	if source := r.sourceRates.getPreferredSource(now); source != 0 && g.host.config.Endpoint.IsLive(source) {
		return source
	}
	sources := r.listSources(g.membership.Load().ListVoters())
	if len(sources) == 0 {
		return 0
	}
	return sources[r.failureCount/2%len(sources)]
}

// listSources returns the nodes of the leader and then of voters, as far as they are live peers.
func (r *recovery) listSources(voters []directory.ReplicaID) (sources []directory.NodeID) {
	g := r.group
	for _, replica := range append([]directory.ReplicaID{g.leader}, voters...) {
		if replica != 0 && replica != g.replicaID && g.isLive(replica) {
			sources = append(sources, replica.GetNode())
		}
	}
	return sources
}

func (h *Host) getStorePath(group directory.GroupID, storeNumber uint64) string {
	return filepath.Join(h.config.Directory, getStoreName(group, storeNumber))
}

// loadedMachine is a Machine that has not started, with the checkpoint that it was built from.
type loadedMachine struct {
	machine Machine
	store   *checkpoint.Store
	// storeNumber is 0 for the branch store of a split.
	storeNumber uint64
	metadata    checkpoint.Metadata
	// If isLoadDeferred is set, machine is nil. A copy that replaces a Machine first becomes the replica's own
	// checkpoint, and is then loaded as after a restart, so that the two Machines are never in memory together.
	isLoadDeferred bool
	// hasLocalFiles is set for a copy that may include files of this node.
	hasLocalFiles bool
	// isFirstLoad is set if Host.firstLoadCount counts this load.
	isFirstLoad bool
}

// readCheckpoint sets l.metadata and l.machine from l.store, and returns the splits in that checkpoint.
func (l *loadedMachine) readCheckpoint(g *Group) (children []directory.Split, err error) {
	version := l.store.Acquire()
	l.metadata = version.Manifest.Metadata
	version.Release()
	if l.isLoadDeferred {
		return g.host.config.ReadSplits(l.store)
	}
	if l.machine, err = g.host.config.Load(g, l.store); err != nil {
		return nil, err
	}
	if splitter, canSplit := l.machine.(Splitter); canSplit {
		children = splitter.ListSplits()
	}
	return children, nil
}

// loadMachine runs on a worker with the result of opening or fetching a checkpoint. It must read no field
// of r, because the loop may meanwhile install the branch of a split, which resets r.
func (r *recovery) loadMachine(g *Group, loaded loadedMachine, err error) {
	var children []directory.Split
	if err == nil {
		if children, err = loaded.readCheckpoint(g); err != nil {
			loaded.store.Close()
			if loaded.hasLocalFiles {
				err = fmt.Errorf("%w: %w", transfer.ErrLocalFiles, err)
			}
		}
	}
	g.loop.executor.Post(func() {
		if err != nil {
			r.handleFailure(loaded.storeNumber, err)
		} else {
			g.splits.awaitChildren(children, func() { r.finishAttempt(loaded) })
		}
		if loaded.isFirstLoad {
			g.host.firstLoadCount.Add(-1)
		}
	})
}

func (r *recovery) finishAttempt(loaded loadedMachine) {
	r.group.drainUntilApplyPauses()
	if err := r.checkReplacement(&loaded); err != nil {
		if !loaded.isLoadDeferred {
			loaded.machine.Close()
		}
		loaded.store.Close()
		r.handleFailure(loaded.storeNumber, err)
		return
	}
	r.isRunning = false
	r.installMachine(loaded)
}

// checkReplacement returns an error unless loaded may replace the state of the replica.
func (r *recovery) checkReplacement(loaded *loadedMachine) error {
	g, index := r.group, loaded.metadata.Index
	switch {
	case g.isDeleted():
		return errRemoved
	case loaded.storeNumber != g.storeNumber && loaded.metadata.Membership.GetEpoch() < g.fence.newestEpoch:
		return fmt.Errorf("the copied checkpoint at index %d precedes epoch %d", index, g.fence.newestEpoch)
	case g.mustKeepKeys(nil):
		return fmt.Errorf("the checkpoint at index %d may lack keys that a recovery needs", index)
	case index < g.base.Index:
		return fmt.Errorf("%w: checkpoint at index %d precedes the log, which follows index %d",
			codec.ErrCorrupt, index, g.base.Index)
	case r.isDegraded() && index <= g.applied.index && (g.getStorageState().isBranch() || g.splits.hasUnsavedChildren()):
		return fmt.Errorf("the copied checkpoint at index %d may precede a split that is not saved", index)
	case r.isDegraded() && index >= g.getCompactedEntry().index:
		// The copy may precede the applied index, because the entries after it are applied again.
		return nil
	case g.machine != nil && index <= g.applied.index:
		return fmt.Errorf("checkpoint at index %d is obsolete at applied index %d", index, g.applied.index)
	default:
		return nil
	}
}

func (r *recovery) handleFailure(storeNumber uint64, err error) {
	g := r.group
	if errors.Is(err, codec.ErrNewerFormat) {
		g.host.config.OnFailure(fmt.Errorf("load the checkpoint of group %d: %w", g.id, err))
	}
	isInterrupted := errors.Is(err, transfer.ErrInterrupted) && !g.isDeleted()
	hadLinkFailed := r.hasLinkFailed
	if isInterrupted {
		r.partial = partialCopy{storeNumber: storeNumber, interrupted: r.runningCopy, source: r.copySource}
	} else {
		r.hasLinkFailed = errors.Is(err, transfer.ErrLinkFailed) && !errors.Is(err, codec.ErrCorrupt) && r.store != nil
	}
	r.isRunning = false
	r.runningCopy = nil
	r.failureCount++
	r.nextAttemptAt = g.loop.getNow() + recoveryRetryInterval
	r.needsWholeCopy = r.needsWholeCopy || errors.Is(err, transfer.ErrLocalFiles) && !r.hasLinkFailed
	r.lacksHistorySpace = r.lacksHistorySpace || errors.Is(err, errHistorySpace)
	g.lacksSpace.Store(errors.Is(err, checkpoint.ErrInsufficientSpace))
	if g.LacksSpace() || hadLinkFailed && !r.hasLinkFailed {
		r.nextAttemptAt = g.loop.getNow() + diskRetryInterval
	}
	if r.isDegraded() && !r.isBehindOffer() {
		r.nextAttemptAt += min(time.Duration(r.failureCount-1)*recoveryRetryInterval, maxRepairRetryInterval)
	}
	isPowerOfTwo := r.failureCount&(r.failureCount-1) == 0
	if isPowerOfTwo && !g.isDeleted() {
		g.logger.Warn("could not load a checkpoint", "failure_count", r.failureCount, "error", err)
	}
	switch {
	case isInterrupted:
	case storeNumber != g.storeNumber:
		r.removeStore(storeNumber)
	case errors.Is(err, codec.ErrCorrupt):
		g.markStoreCorrupt()
	}
}

func (r *recovery) installMachine(loaded loadedMachine) {
	g := r.group
	r.closeMachine()
	leader := g.leader
	leaderTerm := g.hardState.Term
	isLogKept := g.hasEntry(entryID{term: loaded.metadata.Term, index: loaded.metadata.Index})
	image := g.getImage()
	image.advanceBase(loaded.metadata, isLogKept)
	g.restartRaft(image)

	if previousNumber := g.storeNumber; loaded.storeNumber != previousNumber {
		g.logger.Info("installed a copied checkpoint", "index", loaded.metadata.Index)
		g.storeNumber = loaded.storeNumber
		g.writeBase(func() { r.removeStore(previousNumber) })
		// This makes the leader probe now. By its next heartbeat it may have dropped the entries after the copy.
		if leader != 0 && leader != g.replicaID && g.IsAdmitted() {
			g.sendHeartbeatReply(leader, leaderTerm, false)
		}
	} else if !isLogKept {
		g.writeBase(nil)
	}
	*r = recovery{
		group: g, store: loaded.store, lastStoreNumber: r.lastStoreNumber, isRunning: r.isRunning,
		partial: r.partial,
	}
	g.lacksSpace.Store(false)
	g.truncation.handleMachineLoad()
	state := storageBranch
	if loaded.storeNumber != 0 {
		g.setStorageState(storageUnloaded, nil)
		state = storageLoaded
	}
	if loaded.isLoadDeferred {
		r.store.Close()
		r.store = nil
		r.openLocalStore(false)
		return
	}
	g.setStorageState(state, loaded.machine)
	g.needsCopy.Store(false)
	g.machine.Start()
}

// advanceBase makes image continue the checkpoint that base describes. isLogKept states that image has the last
// entry of that checkpoint. The entries after it must then stay, because the replica may have acknowledged them.
// Otherwise each entry of image precedes that committed entry or conflicts with it, and none is needed.
func (image *replicaImage) advanceBase(base checkpoint.Metadata, isLogKept bool) {
	if isLogKept {
		image.entries = image.entries[base.Index-image.base.Index:]
		image.hardState.Commit = max(image.hardState.Commit, base.Index)
	} else {
		image.entries = nil
		image.hardState.Commit = base.Index
	}
	if base.Term > image.hardState.Term {
		image.hardState.Term = base.Term
		image.hardState.Vote = 0
	}
	image.base = base
}

func (r *recovery) removeStore(storeNumber uint64) {
	r.group.removeDirectory(r.group.host.getStorePath(r.group.id, storeNumber), nil)
}

// removeDirectory deletes the closed checkpoint at path on a worker. done, unless it is nil, then runs on the loop.
func (g *Group) removeDirectory(path string, done func()) {
	g.host.config.Workers.Post(func() {
		if err := checkpoint.Remove(g.host.config.FS, path); err != nil {
			g.logger.Warn("could not remove an obsolete checkpoint until the next start", "error", err)
		}
		if done != nil {
			g.loop.executor.Post(done)
		}
	})
}
