package multiraft

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// Above these sizes of unsynced WAL records, proposals are refused, and entries
	// from a leader are dropped. The second also bounds a log that no checkpoint truncates.
	maxProposingLogBytes = 64 << 20
	maxAcceptingLogBytes = 256 << 20
)

// raftLogger drops the library's log lines, and keeps its panics.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// Group is the local replica of one Raft group.
type Group struct {
	id        directory.GroupID
	replicaID directory.ReplicaID
	host      *Host
	loop      *loop
	logger    *slog.Logger

	// These fields are written on the loop, and read anywhere.
	leaderNode   atomic.Uint32
	membership   atomic.Pointer[directory.Membership]
	isAdmitted   atomic.Bool
	isLoaded     atomic.Bool
	isRecovered  atomic.Bool
	isVoter      atomic.Bool
	spansRegions atomic.Bool
	isDeleted    atomic.Bool
	// laggingIndex is set by confirmers, and is 0 unless the replica lags (late_reads.go).
	laggingIndex atomic.Uint64
	// isSaved is set once a durable base record names a checkpoint.
	isSaved    atomic.Bool
	readStatus atomic.Pointer[readStatus]
	applyProgress

	node *raft.RawNode
	// storage holds the entries that were passed to the WAL, synced or not.
	storage *raft.MemoryStorage
	// epoch counts the replacements of node.
	epoch     uint64
	hardState raftpb.HardState
	leader    directory.ReplicaID
	// wakeAt is the elapsed time before which the group needs no tick (sleep.go).
	wakeAt time.Duration
	// pendingWriteCount is the number of pendingWrite values of this group.
	pendingWriteCount int
	isDirty           bool
	// lastAcknowledged is the last MsgAppResp, which a commit notice does not repeat.
	lastAcknowledged entryID

	// machine and store are nil while the replica has no usable checkpoint.
	machine          Machine
	store            *checkpoint.Store
	storeNumber      uint64
	applied          entryID
	isFlushRequested bool
	// committed holds the MsgStorageApply messages of the current flush.
	committed []raftpb.Message

	admissionState
	checkpointState
	electionState
	formerVoterState
	heldOutput
	lagState
	leaderState
	recoveryState
	removalState
	splitState
}

// entryID names a log entry.
type entryID struct{ term, index uint64 }

// isAtLeast reports whether a log that ends at id is as up to date as one that ends at other.
func (id entryID) isAtLeast(other entryID) bool {
	return id.term > other.term || id.term == other.term && id.index >= other.index
}

func newGroup(owner *loop, id directory.GroupID, image *replicaImage) *Group {
	g := &Group{
		id: id, replicaID: image.id, host: owner.host, loop: owner, storeNumber: image.storeNumber,
		logger: owner.host.config.Logger.With("group", id, "replica", image.id.String()),
	}
	g.lastStoreNumber = max(image.storeNumber, uint64(max(1, image.id.GetGeneration())-1)*storeNumbersPerReplica)
	g.hasLocalStore = image.storeNumber != 0
	g.isSaved.Store(g.hasLocalStore)
	g.restartRaft(image)
	g.scheduleLogRelease()
	return g
}

// restartRaft replaces the Raft state with image, as a follower that has applied
// through image.base. The caller has drained the previous node.
func (g *Group) restartRaft(image *replicaImage) {
	membership := image.base.Membership
	g.storeMembership(membership)
	g.storage = raft.NewMemoryStorage()
	if image.base.Index != 0 {
		mustSucceed(g.storage.ApplySnapshot(raftpb.Snapshot{Metadata: raftpb.SnapshotMetadata{
			Index: image.base.Index, Term: image.base.Term, ConfState: convertMembership(membership),
		}}))
	}
	mustSucceed(g.storage.Append(image.entries))
	mustSucceed(g.storage.SetHardState(image.hardState))
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(g.replicaID), Storage: g.storage, Applied: image.base.Index, Logger: raftLogger,
		// Only leaders are ticked, so ElectionTick times CheckQuorum and transfers.
		HeartbeatTick: 1, ElectionTick: g.getTiming().checkQuorumHeartbeats,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true,
		DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 512, MaxInflightBytes: 16 << 20,
		MaxUncommittedEntriesSize: 64 << 20, MaxCommittedSizePerReady: 4 << 20,
	})
	mustSucceed(err)
	g.node, g.hardState, g.base = node, image.hardState, image.base
	g.epoch++
	g.applied = entryID{term: image.base.Term, index: image.base.Index}
	g.publishApplied()
	g.setLeader(0)
	g.markDirty()
}

// getImage returns the Raft state that the WAL holds once pending writes are durable.
func (g *Group) getImage() *replicaImage {
	return &replicaImage{
		id: g.replicaID, storeNumber: g.storeNumber, base: g.base, hardState: g.hardState,
		entries: g.listEntries(g.base.Index+1, g.getLastEntry().index+1),
	}
}

// listEntries returns the stored entries in [low, high).
func (g *Group) listEntries(low, high uint64) []raftpb.Entry {
	if low >= high {
		return nil
	}
	entries, err := g.storage.Entries(low, high, math.MaxUint64)
	mustSucceed(err)
	return entries
}

func (g *Group) getLastEntry() entryID {
	index, err := g.storage.LastIndex()
	mustSucceed(err)
	term, err := g.storage.Term(index)
	mustSucceed(err)
	return entryID{term: term, index: index}
}

func (g *Group) hasEntry(id entryID) bool {
	term, err := g.storage.Term(id.index)
	return err == nil && term == id.term
}

// mustSucceed panics on an error of the in-memory Raft state, which is a violated invariant.
func mustSucceed(err error) {
	if err != nil {
		panic(fmt.Sprintf("in-memory Raft state: %v", err))
	}
}

// GetID returns the ID of the group. It is safe for concurrent use.
func (g *Group) GetID() directory.GroupID { return g.id }

// GetLoop returns the event loop of the group. It is safe for concurrent use.
func (g *Group) GetLoop() executor.Executor { return g.loop.executor }

// GetLeader returns the node of the leader, or 0. It is safe for concurrent use.
func (g *Group) GetLeader() directory.NodeID { return directory.NodeID(g.leaderNode.Load()) }

// IsLeader reports whether this replica considers itself the leader. It is safe
// for concurrent use.
func (g *Group) IsLeader() bool { return g.GetLeader() == g.replicaID.GetNode() }

// GetMembership returns the applied membership. It is safe for concurrent use.
func (g *Group) GetMembership() directory.Membership { return *g.membership.Load() }

// IsAdmitted reports whether peers have vouched for the disk of this replica. Until
// then it must answer nothing. It is safe for concurrent use.
func (g *Group) IsAdmitted() bool { return g.isAdmitted.Load() }

// IsServing reports whether the replica is admitted and has a Machine. It is safe
// for concurrent use.
func (g *Group) IsServing() bool { return g.IsAdmitted() && g.isLoaded.Load() }

// RequestFlush schedules a call of Machine.Flush.
func (g *Group) RequestFlush() {
	g.isFlushRequested = true
	g.markDirty()
}

// Propose appends a copy of data to the log. An error guarantees that data is
// never applied.
func (g *Group) Propose(data []byte) error {
	switch {
	case !g.IsLeader():
		return ErrNotLeader
	case !g.hasLiveQuorum() || g.isTransferring():
		return ErrUnavailable
	case g.host.config.Log.GetPendingBytes() > maxProposingLogBytes:
		return ErrLogBacklog
	}
	if g.node.Propose(bytes.Clone(data)) != nil {
		if g.node.BasicStatus().RaftState != raft.StateLeader {
			return ErrNotLeader
		}
		return ErrOverloaded
	}
	g.markDirty()
	return nil
}

func (g *Group) isLive(replica directory.ReplicaID) bool {
	return g.host.config.Endpoint.IsLive(replica.GetNode())
}

func (g *Group) hasLiveQuorum() bool { return g.membership.Load().HasQuorum(g.isLive) }

func (g *Group) markDirty() {
	if !g.isDirty {
		g.isDirty, g.wakeAt = true, 0
		g.loop.dirty = append(g.loop.dirty, g)
		g.loop.scheduleFlush()
	}
}

// sendMessage sends one of the host's own messages.
func (g *Group) sendMessage(to directory.ReplicaID, kind messageKind, m raftpb.Message) {
	m.From, m.To = uint64(g.replicaID), uint64(to)
	g.loop.sendMessage(g.id, kind, &m)
}

func (g *Group) handleTick(now time.Duration) {
	if g.canSkipTick(now) {
		return
	}
	g.releaseAcknowledgement()
	g.tickRecovery(now)
	g.tickAdmission(now)
	if g.IsLeader() {
		g.tickLeader(now)
	} else {
		g.tickFollower(now)
	}
	g.tickLag(now)
	g.tickCheckpoint(now)
	g.tickRemoval(now)
	if g.machine != nil {
		g.machine.Tick()
	}
	g.scheduleSleep(now)
}

func (g *Group) handleMessage(m *message, now time.Duration) {
	g.wakeAt = 0
	switch {
	case m.kind == kindAdmissionQuery:
		g.answerAdmissionQuery(m)
	case m.kind == kindAdmissionReply:
		g.handleAdmissionReply(m)
	case m.kind == kindMembershipNotice:
		g.handleNotice(m)
	case !g.IsAdmitted():
		g.addWitness(m.getSender())
	case g.loop.isStalled:
	case m.kind == kindRaft:
		if m.Type == raftpb.MsgApp {
			g.lastAcknowledged = entryID{}
		}
		g.stepRaft(&m.Message, now)
	case m.kind == kindCommitNotice:
		if m.Commit > g.hardState.Commit {
			g.stepRaft(&m.Message, now)
		}
	case m.kind == kindCommitHint:
		g.handleCommitHint(m)
	case m.kind == kindCheckpointOffer:
		g.handleCheckpointOffer(m)
	}
}

func (g *Group) stepRaft(m *raftpb.Message, now time.Duration) {
	// A leader that can send but not receive would otherwise keep postponing the election.
	if (m.Type == raftpb.MsgApp || m.Type == raftpb.MsgHeartbeat) && g.leader == 0 && !g.isLive(directory.ReplicaID(m.From)) {
		return
	}
	switch m.Type {
	case raftpb.MsgApp:
		if len(m.Entries) > 0 && (g.host.config.Log.GetPendingBytes() > maxAcceptingLogBytes || g.appendedBytes > maxAcceptingLogBytes) {
			return
		}
		g.replicatedIndex = m.RejectHint
		g.recordLeaderContact(m, now)
	case raftpb.MsgHeartbeat:
		// A heartbeat commits only entries that this replica has acknowledged.
		if lastIndex := g.getLastEntry().index; m.Commit > lastIndex && m.Term >= g.hardState.Term {
			g.host.config.OnRollback(fmt.Errorf("group %d has acknowledged index %d, but its log ends at %d", g.id, m.Commit, lastIndex))
			return
		}
		g.recordLeaderContact(m, now)
	case raftpb.MsgHeartbeatResp:
		g.recordHeartbeatResponse(m, now)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if !(entryID{term: m.LogTerm, index: m.Index}).isAtLeast(g.voteFloor) {
			return
		}
		g.forgetLostLeader(now)
		// A candidate with an older log cannot win this vote, so this replica need not wait for it.
		if m.Type == raftpb.MsgPreVote && g.leaderlessTermCount == 0 && !(entryID{term: m.LogTerm, index: m.Index}).isAtLeast(g.getLastEntry()) {
			g.campaignAt = min(g.campaignAt, now)
			defer g.campaignIfDue(now)
		}
	case raftpb.MsgTimeoutNow:
		if !g.canLead() {
			return
		}
	}
	// Step fails only for a response from a replica that is no longer a member.
	_ = g.node.Step(*m)
	g.markDirty()
}
