package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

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

// splits holds the part of a replica in splits, as a parent and as a child.
//
// A split entry of one group creates another, its child, on the nodes of its replicas. The
// child works at once, with a Machine and a branch store that the parent's Machine derives in
// memory. It is saved once a durable base record names a checkpoint of its own.
//
//   - The Raft state of a child is created only if the node has never had that replica. A
//     replayed split only supplies the Machine, if the child has no checkpoint. Otherwise a restart of the
//     parent would erase the votes of the child, and the entries that it has acknowledged.
//   - Until its children are saved, a replica neither writes a checkpoint nor installs a copy
//     from after the split. Such a checkpoint lacks the keys of the child, so a power loss on all voters would
//     leave those keys on no disk. With the older checkpoint, a restart derives the children again.
//   - Only the replica that applies the split as the leader of the entry's term leads the first
//     term of the child. A term has one leader, and a restarted replica never leads in an earlier term
//     again, so that happens at most once and needs no election.
//   - The log of a child continues only the split that created it. The WAL has the commit index of that split
//     before any record of the child. If a recovery repeats the split nevertheless, the child starts with an
//     empty log: its entries would have other results on the new state.
//
// testdata/scripts/split has scripts for the second and third rules, and the simulation scenarios for the others.
type splits struct {
	group *Group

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
	if !g.IsLeader() || g.applied.term != g.hardState.Term || membership.IsChanging() {
		return false
	}
	g.collectReady()
	unapplied := g.listEntries(g.applied.index+1, g.getLastEntry().index+1)
	return !slices.ContainsFunc(unapplied, func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryConfChangeV2
	})
}

// ProposeSplit is Propose for an entry without a write, such as a split or an advance. A sole voter accepts it too, so that a
// part of its keys can move to a region with more zones.
func (g *Group) ProposeSplit(data []byte) error { return g.proposeEntry(data, true) }

// NewChildID returns a random ID for a child, which this node runs on the loop with the fewest groups.
func (g *Group) NewChildID() directory.GroupID {
	groupCounts := make([]int, len(g.host.loops))
	for id := range *g.host.groups.Load() {
		groupCounts[g.host.getLoopIndex(id)]++
	}
	for {
		offset := g.loop.random.Uint64N(uint64(directory.ChildIDLimit - directory.FirstChildID))
		id := directory.FirstChildID + directory.GroupID(offset)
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
	g.splits.unsavedChildren = append(g.splits.unsavedChildren, split)
	index := g.applied.index + 1
	term := g.listEntries(index, index+1)[0].Term
	// A disk that cannot have lost the split cannot have lost the child either.
	isVouchedFor := g.admission.coversEntry(entryID{term: term, index: index})
	isIntact := isVouchedFor || !g.admission.isSuspect
	leader := g.GetLeader()
	g.writeCommitIndex()
	host.postToChild(split, func(child *Group) {
		child.splits.isAwaitingParent = true
		child.admission.isSuspect = child.admission.isSuspect && !isIntact
		if isVouchedFor && !child.IsAdmitted() && !child.fence.isFenced() {
			child.admission.markAdmitted()
		}
		// The first leader may have sent entries before this replica existed.
		if leader != 0 && leader != child.replicaID.GetNode() && child.IsAdmitted() {
			child.sendHeartbeatReply(directory.NewChildReplicaID(leader), 1, false)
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
		isFirstLeader: g.IsApplyingOwnEntry(),
	}
}

// GetStorePath returns the path for the branch store of the child.
func (c *Child) GetStorePath() string {
	return c.host.getStorePath(c.split.Child, c.storeNumber)
}

// Install gives the child machine, which has the state after the split, or closes that if it
// is not needed. bind runs on the loop of the child before machine starts.
func (c *Child) Install(machine Machine, store *checkpoint.Store, bind func(*Group)) {
	var install func()
	childLoop := c.host.getLoop(c.split.Child)
	install = func() {
		switch child := childLoop.groupsByID[c.split.Child]; {
		case child == nil || child.getStorageState() != storageAwaitingBranch:
			machine.Close()
			c.host.closeBranch(store)
			c.Abandon()
		case child.admission.needsFloors():
			childLoop.executor.PostAfter(tickInterval, install)
		default:
			bind(child)
			child.splits.installBranch(machine, store, c)
		}
	}
	childLoop.executor.Post(install)
}

// Abandon makes the child fetch a checkpoint from a peer.
func (c *Child) Abandon() {
	c.host.postToChild(c.split, func(child *Group) { child.splits.isAwaitingParent = false })
}

func (h *Host) closeBranch(store *checkpoint.Store) {
	store.Close()
	h.config.Workers.Post(store.ReleaseOrigin)
}

func (h *Host) getChildReplicaID() directory.ReplicaID {
	return directory.NewChildReplicaID(h.config.Endpoint.GetNodeID())
}

// IsChildSaved reports whether this node has no further use for the parent's copy of the keys
// of the child of split. It is safe for concurrent use.
func (h *Host) IsChildSaved(split directory.Split) bool {
	id := h.getChildReplicaID()
	if !split.Membership.Contains(id) || h.HasRemoved(split.Child, id) {
		return true
	}
	child := h.GetGroup(split.Child)
	return child != nil && (child.replicaID != id || child.isSaved.Load())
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
		case child.base.Index == 0 || child.splits.precedesEpoch(split.Membership.GetEpoch()):
			// A message or a lost split has created it, and it may have voted since.
			child.drainRaft()
			image := newInitialImage(id, split.Membership)
			if child.hardState.Term >= image.hardState.Term {
				image.hardState.Term, image.hardState.Vote = child.hardState.Term, child.hardState.Vote
			}
			if split.Membership.IsEpochStart() && child.admission.floorEpoch < split.Membership.GetEpoch() {
				// A recovery has repeated the split, so this log starts again and never reaches the lost entries.
				child.admission.voteFloor = entryID{}
			}
			child.restartRaft(image)
			child.setStorageState(storageAwaitingBranch, nil)
			child.writeBase(nil)
		}
		task(child)
	})
}

func (l *loop) addChild(id directory.GroupID, image *replicaImage) *Group {
	child := l.addGroup(id, image)
	child.recovery.nextAttemptAt = l.getNow() + childFetchDelay
	child.writeBase(nil)
	return child
}

// precedesEpoch reports whether this replica still waits for the Machine from a split of an earlier epoch.
func (s *splits) precedesEpoch(epoch directory.Epoch) bool {
	return s.group.getStorageState() == storageAwaitingBranch && s.group.base.Membership.GetEpoch() < epoch
}

// isPending reports whether this replica or one of its children may be unsaved.
func (s *splits) isPending() bool {
	return s.group.getStorageState().isBranch() || len(s.unsavedChildren) > 0
}

// installBranch starts a derived Machine.
func (s *splits) installBranch(machine Machine, store *checkpoint.Store, child *Child) {
	g := s.group
	g.drainRaft()
	leader := g.leader
	g.recovery.installMachine(loadedMachine{machine: machine, store: store, metadata: g.base})
	s.isAwaitingParent = false
	s.branchNumber = child.storeNumber
	now := g.loop.getNow()
	g.election.postponeCampaign(now)
	switch {
	case child.isFirstLeader && g.hardState.Term == 1 && g.IsAdmitted():
		s.leadFirstTerm()
	case leader != 0:
		// The restart has forgotten the leader, and dropped the responses that waited for the WAL.
		g.handleHeartbeat(leader, heartbeat{term: g.hardState.Term}, now)
	}
}

// leadFirstTerm makes this replica the leader of term 1. The library has no call for that, so
// it campaigns from term 0 and is given the votes. Every other replica starts in term 1.
func (s *splits) leadFirstTerm() {
	g := s.group
	image := g.getImage()
	if len(image.entries) > 0 {
		panic(fmt.Sprintf("group %d: term 1 already had a leader, which appended %d entries", g.id, len(image.entries)))
	}
	image.hardState.Term = 0
	g.restartRaft(image)
	mustSucceed(g.node.Campaign())
	for _, response := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, voter := range g.membership.Load().Voters {
			g.stepLibrary(&raftpb.Message{Type: response, From: uint64(voter), To: uint64(g.replicaID), Term: 1})
		}
	}
	g.drainRaft()
}

// adoptBranchStore follows each checkpoint. The first one of a branch makes its store that of the replica.
func (s *splits) adoptBranchStore() {
	g := s.group
	switch g.getStorageState() {
	case storageBranch:
		g.setStorageState(storageLoaded, g.machine)
	case storageCorruptBranch:
		g.setStorageState(storageCorrupt, g.machine)
	default:
		return
	}
	g.storeNumber = s.branchNumber
	g.recovery.lastStoreNumber = max(g.recovery.lastStoreNumber, s.branchNumber)
	s.branchNumber = 0
}

// handleMachineClose forgets the splits of the closed Machine, and removes store if that is a branch.
func (s *splits) handleMachineClose(store *checkpoint.Store) {
	if s.branchNumber != 0 {
		s.group.host.closeBranch(store)
		s.group.recovery.removeStore(s.branchNumber)
	}
	s.branchNumber = 0
	s.unsavedChildren = nil
}

// hasUnsavedChildren reports whether the replica must keep its last checkpoint and its log.
func (s *splits) hasUnsavedChildren() bool {
	s.unsavedChildren = slices.DeleteFunc(s.unsavedChildren, s.group.host.IsChildSaved)
	return len(s.unsavedChildren) > 0
}

// awaitChildren calls done on the loop once the children of a checkpoint, which is not yet
// installed, are saved. If the replica has skipped their splits, they fetch checkpoints.
func (s *splits) awaitChildren(children []directory.Split, done func()) {
	g := s.group
	unsaved := slices.DeleteFunc(slices.Clone(children), g.host.IsChildSaved)
	if len(unsaved) == 0 {
		done()
		return
	}
	// A replica that has recovered its own losses has created every child that this disk ever had from it.
	isIntact := g.storeNumber != 0 && (!g.admission.isSuspect || g.IsRecovered())
	// A disk that never had this child never had its children either.
	isIntact = isIntact || !g.admission.isSuspect && g.replicaID == g.host.getChildReplicaID()
	for _, split := range unsaved {
		g.host.postToChild(split, func(child *Group) {
			child.admission.isSuspect = child.admission.isSuspect && !isIntact
		})
	}
	g.loop.executor.PostAfter(childPollInterval, func() { s.awaitChildren(children, done) })
}
