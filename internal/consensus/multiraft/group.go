package multiraft

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/consensus/raftnode"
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

// Group is the local replica of one Raft group. It holds the Raft state and the Machine, and passes each event to
// the part that is responsible for it (dispatch.go).
type Group struct {
	// A tick reads only these fields of a sleeping group, so they share the first cache line.
	host   *Host
	loop   *loop
	leader directory.ReplicaID
	sleepState
	// The states of states.go are written on the loop, and read anywhere.
	storageState, admissionState, role atomic.Uint32

	id        directory.GroupID
	replicaID directory.ReplicaID
	logger    *slog.Logger
	options   GroupOptions
	// storedEpoch is the newest epoch of the memberships that the replica had on disk at its creation.
	storedEpoch directory.Epoch

	// These fields are written on the loop, and read anywhere.
	leaderNode atomic.Uint32
	membership atomic.Pointer[directory.Membership]
	// copiedBytes counts the bytes of checkpoints that this replica has fetched.
	copiedBytes           atomic.Int64
	hasFailingCheckpoints atomic.Bool
	needsCopy             atomic.Bool
	lacksSpace            atomic.Bool
	needsRepair           atomic.Bool
	isVoter               atomic.Bool
	isMirror              atomic.Bool
	laggingVoters         atomic.Pointer[[]directory.ReplicaID]
	spansRegions          atomic.Bool
	// laggingIndex is set by confirmers, and is 0 unless the replica lags (late_reads.go).
	laggingIndex atomic.Uint64
	// isSaved is set once a durable base record names a checkpoint.
	isSaved    atomic.Bool
	readStatus atomic.Pointer[readStatus]
	admission  admission
	applyProgress

	node *raftnode.Node
	// epoch counts the replacements of node.
	epoch     uint64
	hardState raftpb.HardState
	// lastLeaderTerm is the last term in which this process has led the group, or 0.
	lastLeaderTerm uint64
	// leaderlessAt is the elapsed time since which the replica has had no leader, or 0.
	leaderlessAt atomic.Int64
	// pendingWriteCount is the number of pendingWrite values of this group.
	pendingWriteCount int
	isDirty           bool
	// lastAcknowledged is the last MsgAppResp, which a commit notice does not repeat.
	lastAcknowledged entryID

	// machine is nil while the replica has no usable checkpoint.
	machine Machine
	// base describes the checkpoint that the log continues, and storeNumber names its directory.
	base             checkpoint.Metadata
	storeNumber      uint64
	applied          entryID
	isFlushRequested bool
	// isFlushDueAtCommit is set from RequestFlushAfterCommit until the commit index rises.
	isFlushDueAtCommit bool
	// isApplyForced is set during drainRaft, and isDrainingBacklog during drainBacklog.
	isApplyForced, isDrainingBacklog bool

	heldOutput
	lagState
	logMarks

	appendPause    appendPause
	backfill       backfill
	changes        membershipChanges
	election       election
	fence          fence
	followerCommit followerCommit
	formerVoters   formerVoters
	jointExit      jointExit
	leadership     leadership
	recovery       recovery
	removal        removal
	replication    replication
	splits         splits
	truncation     truncation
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
	if tombstone := g.host.GetTombstone(id); tombstone.HasRemoved(image.id) {
		panic(fmt.Sprintf("group %d: I10: replica %v is created after its removal by %+v", id, image.id, tombstone))
	}
	if getOptions := g.host.config.GetOptions; getOptions != nil {
		g.options = getOptions(id)
	}
	g.storedEpoch = image.findNewestEpoch()
	g.admission.group = g
	g.admission.isSuspect = g.host.mayHaveLostState(id, image.id, image.storeNumber)
	g.backfill.group = g
	g.changes.group = g
	g.election.group = g
	g.fence.group = g
	g.jointExit.group = g
	g.leadership.group = g
	g.recovery = newRecovery(g)
	g.removal.group = g
	g.replication.group = g
	g.splits.group = g
	g.truncation.group = g
	g.storageState.Store(uint32(g.host.getInitialStorageState(image)))
	g.isSaved.Store(image.storeNumber != 0)
	g.restartRaft(image)
	g.truncation.scheduleLogRelease()
	return g
}

// restartRaft replaces the Raft state with image, as a follower that has applied
// through image.base. The caller has drained the previous node.
func (g *Group) restartRaft(image *replicaImage) {
	membership := image.base.Membership
	g.changes.publishMembership(membership)
	entries := image.entries
	if g.node != nil {
		entries = g.node.ReleaseMemory(entries)
	}
	g.node = raftnode.New(raftnode.Config{
		ID:               uint64(g.replicaID),
		Applied:          raftnode.EntryID{Term: image.base.Term, Index: image.base.Index},
		Members:          convertMembership(membership),
		Entries:          entries,
		HardState:        image.hardState,
		CheckQuorumTicks: g.getTiming().checkQuorumHeartbeats,
		ReleaseChunk:     g.loop.releaseChunk,
		MaxHeapEntries:   g.host.getMaxHeapEntries(),
		Memory:           g.host.config.Memory,
	})
	g.hardState = image.hardState
	g.base = image.base
	g.epoch++
	g.applied = entryID{term: image.base.Term, index: image.base.Index}
	g.logMarks = logMarks{loadedEntry: g.getLastEntry()}
	g.followerCommit.limitEntry = entryID{}
	g.recordChanges(entries)
	g.publishApplied()
	g.setLeader(0)
	g.markDirty()
}

// setLeader follows a change of the leader or of the term.
func (g *Group) setLeader(leader directory.ReplicaID) {
	g.setRole(leader)
	if g.IsLeader() {
		g.lastLeaderTerm = g.hardState.Term
		g.logger.Info("became the leader", "term", g.hardState.Term)
		if observe := g.host.config.ObserveLeadership; observe != nil {
			observe(g.id, g.membership.Load().GetEpoch(), g.hardState.Term)
		}
	}
	g.leadership = leadership{group: g, shedUntil: g.leadership.shedUntil}
	g.laggingVoters.Store(nil)
	g.replication.discardBacklogs()
	g.changes.resetStep()
	g.publishReadStatus()
	g.election.handleLeaderChange(leader, g.loop.getNow())
	if g.machine != nil {
		g.machine.HandleLeadershipChange()
	}
}

// getImage returns the Raft state that the WAL holds once pending writes are durable.
func (g *Group) getImage() *replicaImage {
	return &replicaImage{
		id: g.replicaID, storeNumber: g.storeNumber, base: g.base, hardState: g.hardState,
		entries: g.listEntries(g.base.Index+1, g.getLastEntry().index+1),
	}
}

// listEntries returns the entries in [low, high), which are valid until the next collectReady.
func (g *Group) listEntries(low, high uint64) []raftpb.Entry { return g.node.ListEntries(low, high) }

func (g *Group) getLastEntry() entryID { return convertEntryID(g.node.GetLastEntry()) }

// getCompactedEntry returns the entry that precedes those in memory.
func (g *Group) getCompactedEntry() entryID { return convertEntryID(g.node.GetCompactedEntry()) }

func (id entryID) convert() raftnode.EntryID { return raftnode.EntryID{Term: id.term, Index: id.index} }

func convertEntryID(id raftnode.EntryID) entryID { return entryID{term: id.Term, index: id.Index} }

func (g *Group) hasEntry(id entryID) bool {
	term, isKnown := g.node.GetTerm(id.index)
	return isKnown && term == id.term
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
func (g *Group) GetLoop() executor.Loop { return g.loop.executor }

// GetLeader returns the node of the leader, or 0. It is safe for concurrent use.
func (g *Group) GetLeader() directory.NodeID { return directory.NodeID(g.leaderNode.Load()) }

// HasLostLeader reports whether this replica has had no leader for longer than an election takes, so that others may
// have one which it cannot reach. It is safe for concurrent use.
func (g *Group) HasLostLeader() bool {
	const maxElectionDuration = 2 * time.Second
	lostAt := time.Duration(g.leaderlessAt.Load())
	return lostAt != 0 && g.host.config.Clock.GetElapsed()-lostAt > maxElectionDuration
}

// IsLeader reports whether this replica considers itself the leader. It is safe
// for concurrent use.
func (g *Group) IsLeader() bool { return g.getRole() == roleLeader }

// GetMembership returns the applied membership. It is safe for concurrent use.
func (g *Group) GetMembership() directory.Membership { return *g.membership.Load() }

// GetReplicaID returns the ID of this replica.
func (g *Group) GetReplicaID() directory.ReplicaID { return g.replicaID }

// IsLoaded reports whether the replica has a Machine. It is safe for concurrent use.
func (g *Group) IsLoaded() bool { return g.getStorageState().hasMachine() }

// IsServing reports whether the replica is admitted and has a Machine. It is safe
// for concurrent use.
func (g *Group) IsServing() bool { return g.IsAdmitted() && g.IsLoaded() }

// IsAwaitingCopy reports whether the replica has neither a Machine nor an intact checkpoint, and has tried to
// fetch one. It is safe for concurrent use.
func (g *Group) IsAwaitingCopy() bool { return g.needsCopy.Load() }

// IsAwaitingRepair reports whether, at its last tick, the replica ran on a corrupt or unreadable checkpoint.
// It is safe for concurrent use.
func (g *Group) IsAwaitingRepair() bool { return g.needsRepair.Load() }

// IsServingVoter is IsServing for a replica that votes. A learner may be far behind. It is
// safe for concurrent use.
func (g *Group) IsServingVoter() bool { return g.isVoter.Load() && g.IsServing() }

// IsMirror reports whether the replica is a permanent learner. It is safe for concurrent use.
func (g *Group) IsMirror() bool { return g.isMirror.Load() }

// IsLogAtLeast reports whether the log of g is as up to date as that of other, which
// Raft requires for a vote. The loops of both must be idle, as in a simulation.
func (g *Group) IsLogAtLeast(other *Group) bool {
	return g.getLastEntry().isAtLeast(other.getLastEntry())
}

// GetCheckpointIndex returns the index of the checkpoint that the log continues.
func (g *Group) GetCheckpointIndex() uint64 { return g.base.Index }

// RequestFlush schedules a call of Machine.Flush.
func (g *Group) RequestFlush() {
	g.isFlushRequested = true
	g.markDirty()
}

// RequestFlushAfterCommit makes the next rise of the commit index call RequestFlush.
func (g *Group) RequestFlushAfterCommit() { g.isFlushDueAtCommit = true }

// CountUncommittedEntries returns the number of entries after the commit index.
func (g *Group) CountUncommittedEntries() int {
	return int(g.getLastEntry().index - g.hardState.Commit)
}

// Propose appends a copy of data to the log. An error guarantees that data is
// never applied.
func (g *Group) Propose(data []byte) error { return g.proposeEntry(data, g.options.AllowsSoleVoter) }

func (g *Group) proposeEntry(data []byte, allowsSoleVoter bool) error {
	switch {
	case !g.IsLeader():
		return ErrNotLeader
	case !g.hasLiveQuorum() || g.leadership.isTransferring():
		return ErrUnavailable
	case len(g.membership.Load().Voters) == 1 && !allowsSoleVoter:
		return ErrSoleVoter
	case g.host.config.Log.GetPendingBytes() > maxProposingLogBytes:
		return ErrLogBacklog
	}
	if g.node.Propose(data) != nil {
		if g.node.BasicStatus().RaftState != raft.StateLeader {
			return ErrNotLeader
		}
		return ErrOverloaded
	}
	g.wakeAt = 0
	g.markDirty()
	return nil
}

func (g *Group) isLive(replica directory.ReplicaID) bool {
	return g.host.config.Endpoint.IsLive(replica.GetNode())
}

func (g *Group) hasLiveQuorum() bool {
	if g.jointExit.isEarly {
		return g.membership.Load().AdvanceChange().HasQuorum(g.isLive)
	}
	return g.membership.Load().HasQuorum(g.isLive)
}

// isAvoided reports whether the node of voter is too slow to lead this group.
func (g *Group) isAvoided(voter directory.ReplicaID) bool {
	if voter == g.replicaID && g.SpansRegions() {
		return g.host.config.Endpoint.GetSpeedStatus().EvictsWideGroups
	}
	return g.host.config.Endpoint.IsAvoided(voter.GetNode(), uint64(g.id))
}

func (g *Group) markDirty() {
	if g.wakeAt != 0 && !g.canSleepWhileDirty() {
		g.wakeAt = 0
	}
	if !g.isDirty {
		g.isDirty = true
		g.loop.dirty = append(g.loop.dirty, g)
		g.loop.scheduleFlush()
	}
}
