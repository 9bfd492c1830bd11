package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/wal"
)

// A replica is deleted once it has seen a committed membership that has removed it. That
// membership replaces its state in the WAL, as a tombstone, so no delayed message can create
// the replica again with an empty log.
//
// Memberships spread as notices: from a leader that has removed a replica, between replicas
// without a leader, and from tombstones. A notice also tells its recipient that the entry of
// the membership is committed. A voter could otherwise wait forever for the vote of a replica
// that has already deleted itself.

// noticeInterval is the time between the notices of a replica without a leader.
const noticeInterval = time.Second

type removalState struct {
	// removedBy is a membership that has removed the replica, or nil. isDeleted follows.
	removedBy    *directory.Membership
	nextNoticeAt time.Duration
}

// ObserveMembership tells the local replica of a committed membership of its group, such as
// the one in the directory. It is safe for concurrent use.
func (g *Group) ObserveMembership(membership directory.Membership) {
	if membership.Generation > g.membership.Load().Generation {
		g.loop.executor.Post(func() { g.observeMembership(membership) })
	}
}

func (g *Group) observeMembership(membership directory.Membership) {
	if g.isDeleted.Load() || membership.Generation <= g.membership.Load().Generation {
		return
	}
	g.recordWitnessMembership(membership)
	isRemoved := membership.HasRemoved(g.replicaID)
	if g.drainRaft(); g.IsAdmitted() && !g.IsLeader() && (g.leader == 0 || isRemoved) {
		g.commitMembership(membership)
	}
	if isRemoved {
		g.removedBy, g.wakeAt = &membership, 0
		g.deleteIfRemoved()
	}
}

// commitMembership commits and applies the log through the entry of membership, if the log
// has it. A leader proposes a generation at most once in its term.
func (g *Group) commitMembership(membership directory.Membership) {
	for _, entry := range g.listEntries(g.hardState.Commit+1, g.getLastEntry().index+1) {
		if entry.Type != raftpb.EntryConfChangeV2 || entry.Term != membership.Term {
			continue
		}
		if proposed, err := decodeMembershipChange(entry.Data); err == nil && proposed.Generation == membership.Generation {
			// A heartbeat without a sender names no leader. Step fails only for responses.
			_ = g.node.Step(raftpb.Message{Type: raftpb.MsgHeartbeat, Term: g.hardState.Term, Commit: entry.Index})
			g.drainRaft()
			return
		}
	}
}

func (g *Group) sendNotice(to directory.ReplicaID) {
	g.sendMessage(to, kindMembershipNotice, raftpb.Message{Context: g.GetMembership().AppendTo(nil)})
}

func (g *Group) tickRemoval(now time.Duration) {
	if g.removedBy != nil {
		g.deleteIfRemoved()
	} else if g.leader != 0 || g.nextNoticeAt == 0 {
		g.nextNoticeAt = now + noticeInterval
	} else if now >= g.nextNoticeAt {
		g.nextNoticeAt = now + noticeInterval
		for _, member := range g.membership.Load().ListReplicas() {
			if member != g.replicaID {
				g.sendNotice(member)
			}
		}
	}
}

func (g *Group) handleNotice(m *message) {
	if membership, isValid := m.decodeMembership(); isValid && membership.Generation < g.membership.Load().Generation {
		g.sendNotice(m.getSender())
	} else if isValid {
		g.observeMembership(membership)
	}
}

// decodeMembership returns the membership in the Context of m.
func (m *message) decodeMembership() (_ directory.Membership, isValid bool) {
	reader := codec.NewReader(m.Context)
	membership := directory.ReadMembership(reader)
	return membership, reader.Finish() == nil
}

// deleteIfRemoved requires removedBy. It first lets the replica apply its log, and the children of
// its splits save their keys. The files go only after the tombstone is durable.
func (g *Group) deleteIfRemoved() {
	if g.isDeleted.Load() {
		return
	}
	if g.drainRaft(); g.machine == nil && g.hasLocalStore || g.hasUnsavedChildren() {
		return
	}
	membership := *g.removedBy
	g.isDeleted.Store(true)
	g.logger.Info("deleting the removed replica", "generation", membership.Generation)
	g.closeMachine()
	g.isAdmitted.Store(false)
	g.setLeader(0)
	g.host.wakeConfirmers(^uint64(0))
	// Nothing steps the library from here on, so it writes no record after the tombstone.
	g.epoch++
	l := g.loop
	// The loop may be iterating over the slice.
	l.groups = slices.DeleteFunc(slices.Clone(l.groups), func(other *Group) bool { return other == g })
	delete(l.groupsByID, g.id)
	g.host.replaceWithTombstone(g.id, membership)
	l.batch.records = append(l.batch.records, encodeTombstone(g.id, membership))
	g.addPendingWrite(nil, func() { g.removeStore(g.storeNumber) })
}

// encodeTombstone returns a base record whose replica ID is 0.
func encodeTombstone(group directory.GroupID, membership directory.Membership) wal.Record {
	var image replicaImage
	image.base.Membership = membership
	return image.encodeRecord(group)
}

// renewTombstone releases the WAL segment that holds the tombstone of group, if it has one.
func (l *loop) renewTombstone(group directory.GroupID) {
	if membership := l.host.GetTombstone(group); membership.Generation != 0 {
		l.host.config.Log.Append([]wal.Record{encodeTombstone(group, membership)}, nil)
	}
}

// handleAbsentReplica handles a message to a replica that this node does not run. other is
// the node's replica of that group, or nil.
func (l *loop) handleAbsentReplica(received *message, other *Group) {
	recipient := received.getRecipient()
	carried, hasMembership := received.decodeMembership()
	if other != nil && received.kind == kindExpectLearner && hasMembership {
		// The node gets a replica again, and has missed the removal of the last one.
		other.observeMembership(carried)
	}
	known := l.host.GetTombstone(received.group)
	if other != nil && !other.isDeleted.Load() {
		known = other.GetMembership()
	}
	switch {
	case known.HasRemoved(recipient):
		// Two tombstones must not answer each other forever.
		if received.kind != kindMembershipNotice || carried.Generation < known.Generation {
			l.sendMessage(received.group, kindMembershipNotice, &raftpb.Message{From: received.To, To: received.From, Context: known.AppendTo(nil)})
		}
	case other == nil || other.isDeleted.Load():
		l.handleUnknownReplica(received)
	}
}

// GetTombstone returns the membership that removed the node's last replica of group. It is
// zero if the node has a replica, or never had one.
func (h *Host) GetTombstone(group directory.GroupID) directory.Membership {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	return h.tombstones[group]
}

// HasRemoved reports whether this node knows that replica of group was removed. That replica
// must never be created.
func (h *Host) HasRemoved(group directory.GroupID, replica directory.ReplicaID) bool {
	if running := h.GetGroup(group); running != nil {
		return running.replicaID > replica
	}
	return h.GetTombstone(group).HasRemoved(replica)
}
