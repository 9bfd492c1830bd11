package multiraft

import (
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// A split entry of one group creates another, its child, on the nodes of its voters. The
// child works at once, with a Machine and a branch store that the parent's Machine derives in
// memory. It is saved once a durable base record names a checkpoint of its own.
//
//   - The Raft state of a child is created only if the node has never had that replica. A
//     replayed split only supplies the Machine, if the child has no checkpoint.
//   - Until its children are saved, a replica neither writes a checkpoint nor installs a copy
//     from after the split. A restart can therefore derive them again, and no node gives up
//     the keys of a child before it holds the child.
//   - Only the replica that applies the split as the leader of the entry's term leads the first
//     term of the child. That happens once, so it needs no election.

const (
	// firstBranchNumber separates the store numbers of branches from those of copies.
	firstBranchNumber = 1 << 60
	// A new child waits childFetchDelay before it copies a checkpoint. By then it has usually
	// been derived, or its leader has named the oldest checkpoint that the log continues.
	childFetchDelay   = 2 * heartbeatTicks * tickInterval
	childPollInterval = 20 * time.Millisecond
)

// Splitter is a Machine that may have children.
type Splitter interface {
	// ListSplits returns every split of the group up to the state of the Machine.
	ListSplits() []directory.Split
}

type splitState struct {
	// unsavedChildren are the applied splits whose children on this node are not saved.
	unsavedChildren []directory.Split
	// branchNumber is the number of the store of a derived Machine, until its first checkpoint.
	branchNumber uint64
	// isAwaitingParent is set while the parent derives the Machine, so that none is fetched.
	isAwaitingParent bool
}

// CanSplit reports whether this replica leads, and a split that it proposes now is applied
// under the present membership, which is not in the middle of a change.
func (g *Group) CanSplit() bool {
	membership := g.membership.Load()
	if !g.IsLeader() || g.applied.term != g.hardState.Term || len(membership.Learners) > 0 || membership.IsChanging() {
		return false
	}
	g.collectReady()
	return !slices.ContainsFunc(g.listEntries(g.applied.index+1, g.getLastEntry().index+1), func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryConfChangeV2
	})
}

// NewChildID returns a random ID for a child, which this node runs on the loop with the fewest groups.
func (g *Group) NewChildID() directory.GroupID {
	groupCounts := make([]int, len(g.host.loops))
	for id := range *g.host.groups.Load() {
		groupCounts[g.host.getLoopIndex(id)]++
	}
	for {
		id := directory.FirstChildID + directory.GroupID(g.loop.random.Uint64N(uint64(directory.ChildIDLimit-directory.FirstChildID)))
		if groupCounts[g.host.getLoopIndex(id)] == slices.Min(groupCounts) && g.host.GetGroup(id) == nil {
			return id
		}
	}
}

// Child is the local replica of a new group, as the Machine of its parent sees it. That
// must call either Install or Abandon.
type Child struct {
	host          *Host
	split         directory.Split
	storeNumber   uint64
	isFirstLeader bool
}

// CreateChild creates the replica of the child of split, unless it exists. It must be called
// from the Apply of split. It returns nil if the child needs no Machine on this node.
func (g *Group) CreateChild(split directory.Split) *Child {
	host := g.host
	if host.IsChildSaved(split) {
		return nil
	}
	g.unsavedChildren = append(g.unsavedChildren, split)
	index := g.applied.index + 1
	term, err := g.storage.Term(index)
	mustSucceed(err)
	// No voter had this entry when a restored disk was admitted, so the disk cannot have lost the child.
	isVouchedFor := g.IsAdmitted() && !g.voteFloor.isAtLeast(entryID{term: term, index: index})
	leader := g.GetLeader()
	host.postToChild(split, func(child *Group) {
		child.isAwaitingParent = true
		if isVouchedFor && !child.IsAdmitted() {
			child.markAdmitted()
		}
		// The first leader may have sent entries before this replica existed.
		if leader != 0 && leader != child.replicaID.GetNode() && child.IsAdmitted() {
			child.sendMessage(directory.NewReplicaID(leader, 1), kindRaft, raftpb.Message{Type: raftpb.MsgHeartbeatResp, Term: 1, Reject: true})
		}
	})
	// The followers create their replicas only when they learn that the split is committed.
	for _, pending := range g.loop.outboxes {
		if len(pending.buffer) > 0 {
			g.loop.sendOutbox(pending)
		}
	}
	return &Child{
		host: host, split: split, storeNumber: firstBranchNumber + host.branchCount.Add(1),
		isFirstLeader: g.IsLeader() && term == g.hardState.Term,
	}
}

// GetStorePath returns the path for the branch store of the child.
func (c *Child) GetStorePath() string {
	return filepath.Join(c.host.config.Directory, getStoreName(c.split.Child, c.storeNumber))
}

// Install gives the child machine, which has the state after the split, or closes that if it
// is not needed. bind runs on the loop of the child before machine starts.
func (c *Child) Install(machine Machine, store *checkpoint.Store, bind func(*Group)) {
	var install func()
	childLoop := c.host.getLoop(c.split.Child)
	install = func() {
		switch child := childLoop.groupsByID[c.split.Child]; {
		case child == nil || child.replicaID != c.host.getChildReplicaID() || child.machine != nil || child.storeNumber != 0 || child.base.Index != 1:
			machine.Close()
			c.host.closeBranch(store)
			c.Abandon()
		case c.host.config.IsRestored && !child.IsAdmitted():
			childLoop.executor.PostAfter(tickInterval, install)
		default:
			bind(child)
			child.installBranch(machine, store, c)
		}
	}
	childLoop.executor.Post(install)
}

// Abandon makes the child fetch a checkpoint from a peer.
func (c *Child) Abandon() {
	c.host.postToChild(c.split, func(child *Group) { child.isAwaitingParent = false })
}

func (h *Host) closeBranch(store *checkpoint.Store) {
	store.Close()
	h.config.Workers.Post(store.ReleaseOrigin)
}

func (h *Host) getChildReplicaID() directory.ReplicaID {
	return directory.NewReplicaID(h.config.Endpoint.GetNodeID(), 1)
}

// IsChildSaved reports whether this node has no further use for the parent's copy of the keys
// of the child of split. It is safe for concurrent use.
func (h *Host) IsChildSaved(split directory.Split) bool {
	id, child := h.getChildReplicaID(), h.GetGroup(split.Child)
	return !split.Membership.Contains(id) || h.HasRemoved(split.Child, id) || child != nil && (child.replicaID != id || child.isSaved.Load())
}

// postToChild runs task on the loop of the child of split, with the first replica of that on
// this node. It creates the replica if there never was one, and does nothing if it was removed.
func (h *Host) postToChild(split directory.Split, task func(*Group)) {
	childLoop, id := h.getLoop(split.Child), h.getChildReplicaID()
	childLoop.executor.Post(func() {
		child := childLoop.groupsByID[split.Child]
		switch {
		case h.HasRemoved(split.Child, id) || child != nil && child.replicaID != id:
			return
		case child == nil:
			child = childLoop.addChild(split.Child, newInitialImage(id, split.Membership))
			child.logger.Info("created the child of a split", "parent", split.Parent)
		case child.base.Index == 0:
			// A message has created it, and it may have voted since.
			child.drainRaft()
			image := newInitialImage(id, split.Membership)
			if child.hardState.Term >= image.hardState.Term {
				image.hardState.Term, image.hardState.Vote = child.hardState.Term, child.hardState.Vote
			}
			child.restartRaft(image)
			child.writeBase(nil)
		}
		task(child)
	})
}

func (l *loop) addChild(id directory.GroupID, image *replicaImage) *Group {
	child := l.addGroup(id, image)
	child.nextRecoveryAt = l.getNow() + childFetchDelay
	child.writeBase(nil)
	return child
}

// createExpectedChild creates an empty replica if received shows that it is among the first
// voters of a child. This node may never apply the split, if its replica of the parent was
// removed. It reports whether received is for such a replica.
func (l *loop) createExpectedChild(received *message) bool {
	id := l.host.getChildReplicaID()
	if received.group < directory.FirstChildID || received.getRecipient() != id {
		return false
	}
	// Other messages normally precede the split by a moment only.
	isPeriodic := received.kind == kindExpectVoter || received.kind == kindAdmissionQuery || received.Type == raftpb.MsgPreVote
	if isPeriodic && !l.host.HasRemoved(received.group, id) {
		child := l.addChild(received.group, &replicaImage{id: id})
		child.addWitness(received.getSender())
		child.logger.Info("created the child of a split that this node has not applied")
	}
	return true
}

// installBranch starts a derived Machine.
func (g *Group) installBranch(machine Machine, store *checkpoint.Store, child *Child) {
	g.drainRaft()
	leader, isRecovering := g.leader, g.isRecovering
	g.installMachine(machine, store, 0, g.base)
	g.isAwaitingParent, g.isRecovering, g.branchNumber = false, isRecovering, child.storeNumber
	g.postponeCampaign(g.loop.getNow())
	switch {
	case child.isFirstLeader && g.hardState.Term == 1 && g.IsAdmitted():
		g.leadFirstTerm()
	case leader != 0:
		// The restart has forgotten the leader, and dropped the responses that waited for the WAL.
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(leader), To: uint64(g.replicaID), Term: g.hardState.Term}, g.loop.getNow())
	}
}

// leadFirstTerm makes this replica the leader of term 1. The library has no call for that, so
// it campaigns from term 0 and is given the votes. Every other replica starts in term 1.
func (g *Group) leadFirstTerm() {
	image := g.getImage()
	image.hardState.Term = 0
	g.restartRaft(image)
	mustSucceed(g.node.Campaign())
	for _, response := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, voter := range g.membership.Load().Voters {
			mustSucceed(g.node.Step(raftpb.Message{Type: response, From: uint64(voter), To: uint64(g.replicaID), Term: 1}))
		}
	}
	g.drainRaft()
}

// GetCheckpointIndex returns the index of the checkpoint that the log continues.
func (g *Group) GetCheckpointIndex() uint64 { return g.base.Index }

// hasUnsavedChildren reports whether the replica must keep its last checkpoint and its log.
func (g *Group) hasUnsavedChildren() bool {
	g.unsavedChildren = slices.DeleteFunc(g.unsavedChildren, g.host.IsChildSaved)
	return len(g.unsavedChildren) > 0
}

// awaitChildren calls done on the loop once the children of machine, which is not yet
// installed, are saved. If machine has skipped their splits, they fetch checkpoints.
func (g *Group) awaitChildren(machine Machine, done func()) {
	var unsaved []directory.Split
	if splitter, ok := machine.(Splitter); ok {
		unsaved = slices.DeleteFunc(slices.Clone(splitter.ListSplits()), g.host.IsChildSaved)
	}
	if len(unsaved) == 0 {
		done()
		return
	}
	for _, split := range unsaved {
		g.host.postToChild(split, func(*Group) {})
	}
	g.loop.executor.PostAfter(childPollInterval, func() { g.awaitChildren(machine, done) })
}
