package multiraft

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A replica gets its Machine in one way, whether it restarts, is new, has a corrupt
// file or is behind the leader's log: it loads a checkpoint, its own or a copy, and
// restarts the Raft library from it. A copy goes into a new directory, and takes
// effect with the base record that names it.

const (
	recoveryRetryInterval = 200 * time.Millisecond
	// maxFetchCount bounds the concurrent copies into one node.
	maxFetchCount = 2
	// storeNumbersPerReplica separates the directories of successive replicas of a group on one node.
	storeNumbersPerReplica = 1_000_000
)

var errRemoved = errors.New("the replica was removed")

type recoveryState struct {
	isRecovering   bool
	nextRecoveryAt time.Duration
	// hasLocalStore is false if the own checkpoint is missing or corrupt.
	hasLocalStore bool
	// offered is the checkpoint that the leader needs this replica to reach.
	offered         entryID
	failureCount    int
	lastStoreNumber uint64
}

// ReportCorruption makes the replica discard its Machine and fetch a checkpoint
// from a peer. It is safe for concurrent use.
func (g *Group) ReportCorruption(err error) {
	g.loop.executor.Post(func() {
		if g.machine != nil {
			g.logger.Error("checkpoint is corrupt; fetching a copy", "error", err)
			g.hasLocalStore = false
			g.closeMachine()
		}
	})
}

func (g *Group) closeMachine() {
	if g.machine == nil {
		return
	}
	machine := g.machine
	g.wakeAt = 0
	g.isLoaded.Store(false)
	g.store.Close()
	if g.branchNumber != 0 {
		g.host.closeBranch(g.store)
		g.removeStore(g.branchNumber)
	}
	g.branchNumber, g.unsavedChildren = 0, nil
	g.machine, g.store, g.isCheckpointRunning = nil, nil, false
	// The next checkpoint must reach the entries that are still in memory.
	if compacted := g.getCompactedEntry(); compacted.index > g.base.Index {
		g.base = checkpoint.Metadata{Index: compacted.index, Term: compacted.term, Membership: g.GetMembership()}
	}
	g.compactableIndex = 0
	g.loop.confirmer.failReads(g)
	machine.Close()
}

func (g *Group) handleCheckpointOffer(m *message) {
	g.offered = entryID{term: m.LogTerm, index: m.Index}
	if g.machine == nil || m.Index > g.hardState.Commit {
		return
	}
	// This replica needs no copy, so it answers as to an empty append after the offered entry. The leader's own probe
	// may never come: if it drops further entries before each heartbeat, it only repeats its offer.
	g.lastAcknowledged = entryID{}
	g.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp, From: m.From, To: m.To, Term: m.Term,
		Index: m.Index, LogTerm: m.LogTerm, RejectHint: g.replicatedIndex,
	}, g.loop.getNow())
}

func (g *Group) tickRecovery(now time.Duration) {
	isBehind := g.offered.index > g.hardState.Commit && !g.hasEntry(g.offered)
	if g.machine != nil && !isBehind || g.isRecovering || g.isAwaitingParent || now < g.nextRecoveryAt || g.host.config.IsRestored && !g.IsAdmitted() {
		return
	}
	// After an I/O error the own checkpoint and the peers are tried in turn.
	if g.machine == nil && g.hasLocalStore && g.failureCount%2 == 0 {
		g.isRecovering = true
		storeNumber := g.storeNumber
		g.host.config.Workers.Post(func() {
			store, err := checkpoint.Open(g.host.config.FS, g.getStorePath(storeNumber))
			g.loadMachine(storeNumber, store, err)
		})
		return
	}
	source := g.selectSource()
	if source == 0 || !g.IsAdmitted() {
		g.failureCount++
		return
	}
	if g.host.fetchCount.Add(1) > maxFetchCount {
		g.host.fetchCount.Add(-1)
		return
	}
	g.isRecovering = true
	g.lastStoreNumber++
	storeNumber, minIndex := g.lastStoreNumber, max(1, g.base.Index)
	if isBehind {
		minIndex = g.offered.index
	}
	request := fetchRequest{
		source: source.GetNode(), group: g.id, minIndex: minIndex, minGeneration: g.replicaID.GetGeneration(),
		path: g.getStorePath(storeNumber), isMove: g.isMoveTarget(), isCancelled: &g.isDeleted,
	}
	g.host.fetchCheckpoint(request, func(store *checkpoint.Store, err error) {
		g.loadMachine(storeNumber, store, err)
		g.host.fetchCount.Add(-1)
	})
}

// isMoveTarget reports whether this replica joins a group that has all its voters, so that
// its copy is not urgent.
func (g *Group) isMoveTarget() bool {
	known := g.witnessMembership
	return known.IsChanging() && known.Generation > g.membership.Load().Generation && !known.IsVoter(g.replicaID) &&
		!slices.ContainsFunc(known.Voters, func(voter directory.ReplicaID) bool {
			return !g.isLive(voter) || g.host.config.Endpoint.IsRetired(voter.GetNode())
		})
}

// selectSource returns the leader at first, and each live voter after failures.
func (g *Group) selectSource() directory.ReplicaID {
	candidates := slices.DeleteFunc(append([]directory.ReplicaID{g.leader}, g.membership.Load().ListVoters()...), func(replica directory.ReplicaID) bool {
		return replica == 0 || replica == g.replicaID || !g.isLive(replica)
	})
	if len(candidates) == 0 {
		return 0
	}
	return candidates[g.failureCount/2%len(candidates)]
}

func (g *Group) getStorePath(storeNumber uint64) string {
	return filepath.Join(g.host.config.Directory, getStoreName(g.id, storeNumber))
}

// loadMachine runs on a worker with the result of opening or fetching a checkpoint.
func (g *Group) loadMachine(storeNumber uint64, store *checkpoint.Store, err error) {
	var machine Machine
	var metadata checkpoint.Metadata
	if err == nil {
		version := store.Acquire()
		metadata = version.Manifest.Metadata
		version.Release()
		if machine, err = g.host.config.Load(g, store); err != nil {
			store.Close()
		}
	}
	install := func() {
		g.isRecovering = false
		if err == nil {
			g.drainRaft()
			if err = g.checkReplacement(metadata); err == nil {
				g.installMachine(machine, store, storeNumber, metadata)
				return
			}
			machine.Close()
			store.Close()
		}
		g.handleRecoveryFailure(storeNumber, err)
	}
	g.loop.executor.Post(func() { g.awaitChildren(machine, install) })
}

func (g *Group) checkReplacement(metadata checkpoint.Metadata) error {
	if g.isDeleted.Load() {
		return errRemoved
	}
	if metadata.Index < g.base.Index {
		return fmt.Errorf("%w: checkpoint at index %d precedes the log, which follows index %d", codec.ErrCorrupt, metadata.Index, g.base.Index)
	}
	if g.machine != nil && metadata.Index <= g.applied.index {
		return fmt.Errorf("checkpoint at index %d is obsolete at applied index %d", metadata.Index, g.applied.index)
	}
	return nil
}

func (g *Group) handleRecoveryFailure(storeNumber uint64, err error) {
	if errors.Is(err, codec.ErrNewerFormat) {
		g.host.config.OnFailure(fmt.Errorf("load the checkpoint of group %d: %w", g.id, err))
	}
	g.failureCount++
	g.nextRecoveryAt = g.loop.getNow() + recoveryRetryInterval
	if g.failureCount&(g.failureCount-1) == 0 && !g.isDeleted.Load() {
		g.logger.Warn("could not load a checkpoint", "failure_count", g.failureCount, "error", err)
	}
	if storeNumber != g.storeNumber {
		g.removeStore(storeNumber)
	} else if errors.Is(err, codec.ErrCorrupt) {
		g.hasLocalStore = false
	}
}

func (g *Group) installMachine(machine Machine, store *checkpoint.Store, storeNumber uint64, metadata checkpoint.Metadata) {
	g.closeMachine()
	image, leader, leaderTerm := g.getImage(), g.leader, g.hardState.Term
	isLogKept := g.hasEntry(entryID{term: metadata.Term, index: metadata.Index})
	if isLogKept {
		image.entries = image.entries[metadata.Index-image.base.Index:]
		image.hardState.Commit = max(image.hardState.Commit, metadata.Index)
	} else {
		image.entries, image.hardState.Commit = nil, metadata.Index
	}
	if metadata.Term > image.hardState.Term {
		image.hardState.Term, image.hardState.Vote = metadata.Term, 0
	}
	image.base = metadata
	g.restartRaft(image)

	if previousNumber := g.storeNumber; storeNumber != previousNumber {
		g.logger.Info("installed a copied checkpoint", "index", metadata.Index)
		g.storeNumber = storeNumber
		g.writeBase(func() { g.removeStore(previousNumber) })
		// This makes the leader probe now. By its next heartbeat it may have dropped the entries after the copy.
		if leader != 0 && leader != g.replicaID && g.IsAdmitted() {
			g.sendMessage(leader, kindRaft, raftpb.Message{Type: raftpb.MsgHeartbeatResp, Term: leaderTerm, Reject: true, Index: uint64(g.GetMembership().Generation)})
		}
	} else if !isLogKept {
		g.writeBase(nil)
	}
	g.recoveryState = recoveryState{hasLocalStore: true, lastStoreNumber: g.lastStoreNumber}
	g.machine, g.store, g.appendedBytes = machine, store, 0
	g.isLoaded.Store(true)
	machine.Start()
}

func (g *Group) removeStore(storeNumber uint64) {
	g.host.config.Workers.Post(func() {
		if err := checkpoint.Remove(g.host.config.FS, g.getStorePath(storeNumber)); err != nil {
			g.logger.Warn("could not remove an obsolete checkpoint until the next start", "error", err)
		}
	})
}
