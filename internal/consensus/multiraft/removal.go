package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/wal"
)

// noticeInterval is the time between the notices of a replica without a leader.
const noticeInterval = time.Second

// discardDelay is how long an empty child that no directory lists waits for its peers.
const discardDelay = 10 * time.Second

// removal deletes a replica once it has seen a committed membership that has removed it.
//
// That membership replaces the state of the replica in the WAL, as a tombstone. Without it, a delayed announcement
// could create the replica again with an empty log and no vote. A voter that has not applied the removal would
// count the vote of that replica, and could be elected without the entries that it had acknowledged (I10).
//
// Memberships spread as notices: from a leader that has removed a replica, between replicas
// without a leader, and from tombstones. A notice also tells its recipient that the entry of
// the membership is committed. A voter could otherwise wait forever for the vote of a replica
// that has already deleted itself.
//
// testdata/scripts/removal has a script for each rule.
type removal struct {
	group *Group

	// removedBy is a membership that has removed the replica, or nil. admissionDeleted follows.
	removedBy    *directory.Membership
	nextNoticeAt time.Duration
	// discardAt is 0 before the first queryChild.
	discardAt time.Duration
}

func (r *removal) sendNotice(recipient directory.ReplicaID) {
	r.group.sendControl(recipient, membershipNotice{membership: r.group.GetMembership()})
}

func (r *removal) queryChild(node directory.NodeID) {
	r.discardAt = cmp.Or(r.discardAt, r.group.loop.getNow()+discardDelay)
	r.sendNotice(directory.NewChildReplicaID(node))
}

// isEmpty reports whether the replica has no data, has made no promise, and knows no membership.
func (r *removal) isEmpty() bool {
	g := r.group
	return !g.IsAdmitted() && g.hardState.Term == 0 && g.getLastEntry().index == 0 && g.machine == nil &&
		g.changes.getNewestMembership().Generation == 0 && !g.fence.isFenced()
}

func (r *removal) handleTick(now time.Duration) {
	g := r.group
	switch {
	case r.removedBy != nil:
		r.deleteReplica()
	case r.discardAt != 0 && now >= r.discardAt && r.isEmpty():
		// A recovery may have lost every other trace of this child. The zero membership removes no replica,
		// so the split or a message can still create this one again, in the same state.
		r.removedBy = new(directory.Membership)
		r.deleteReplica()
	case g.getRole() != roleLeaderless || r.nextNoticeAt == 0:
		r.nextNoticeAt = now + noticeInterval
	case now >= r.nextNoticeAt:
		r.nextNoticeAt = now + noticeInterval
		for _, member := range g.membership.Load().ListReplicas() {
			if member != g.replicaID {
				r.sendNotice(member)
			}
		}
	}
}

func (r *removal) handleNotice(sender directory.ReplicaID, notice membershipNotice) {
	if notice.membership.Generation < r.group.membership.Load().Generation {
		r.sendNotice(sender)
	} else {
		r.group.changes.observeMembership(notice.membership)
	}
}

// recordRemoval makes the following ticks delete the replica, which the committed membership has removed.
func (r *removal) recordRemoval(membership *directory.Membership) {
	g := r.group
	if !membership.HasRemoved(g.replicaID) {
		panic(fmt.Sprintf("group %d: membership %+v has not removed replica %v", g.id, *membership, g.replicaID))
	}
	if r.removedBy == nil || membership.Generation > r.removedBy.Generation {
		r.removedBy = membership
	}
	r.cancelIfSuperseded()
	g.wakeAt = 0
}

// cancelIfSuperseded forgets a removal if a later epoch has the replica as its source.
func (r *removal) cancelIfSuperseded() {
	g := r.group
	newest := g.changes.getNewestMembership()
	if r.removedBy != nil && newest.GetEpoch() > r.removedBy.GetEpoch() && newest.Contains(g.replicaID) && !g.fence.isFenced() {
		r.removedBy = nil
	}
}

// deleteReplica does nothing unless removedBy is set, the replica has applied its log, and the children of
// its splits have saved their keys. The files do not wait for the tombstone, whose write may need their space. After
// a crash in between, the replica has its log and its vote but no checkpoint, and learns of its removal again.
func (r *removal) deleteReplica() {
	g := r.group
	if g.isDeleted() || !g.drainBacklog() && !r.mayDropBacklog() || r.removedBy == nil {
		return
	}
	isLoading := g.getStorageState() == storageUnloaded
	if isLoading || g.splits.hasUnsavedChildren() || g.mustKeepKeys(r.removedBy) || !g.fence.preserveReplica(r.removedBy) {
		return
	}
	membership := *r.removedBy
	g.setAdmissionState(admissionDeleted)
	g.logger.Info("deleting the removed replica", "generation", membership.Generation)
	g.recovery.closeMachine()
	g.setLeader(0)
	g.host.wakeConfirmers(^uint64(0))
	// Nothing steps the library from here on, so it writes no record after the tombstone.
	g.epoch++
	g.node.ReleaseMemory(nil)
	l := g.loop
	// The loop may be iterating over the slice.
	l.groups = slices.DeleteFunc(slices.Clone(l.groups), func(other *Group) bool { return other == g })
	delete(l.groupsByID, g.id)
	g.host.replaceWithTombstone(g.id, membership)
	l.batch.records = append(l.batch.records, encodeTombstone(g.id, membership))
	g.addPendingWrite(nil, nil)
	g.recovery.removeStore(g.storeNumber)
	g.recovery.removePartialCopy()
	g.backfill.discardCopy()
}

// mayDropBacklog reports whether the removed replica may be deleted with unapplied entries, because its checkpoints fail.
// The child of a split needs its keys, and a fenced replica is kept for inspection.
func (r *removal) mayDropBacklog() bool {
	g := r.group
	return g.truncation.flushWait.hasFailed && !g.fence.isFenced() && !g.hasUnappliedSplit()
}

func (g *Group) hasUnappliedSplit() bool {
	return g.id != directory.RootGroupID && slices.ContainsFunc(g.listUnappliedEntries(), func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryNormal && g.host.config.IsSplitEntry(entry.Data)
	})
}

// encodeTombstone returns a base record whose replica ID is 0.
func encodeTombstone(group directory.GroupID, membership directory.Membership) wal.Record {
	var image replicaImage
	image.base.Membership = membership
	return image.encodeRecord(group)
}

// renewTombstone releases the WAL segment that holds the tombstone of group, if it has one.
func (l *loop) renewTombstone(group directory.GroupID) {
	if membership, isFound := l.host.findTombstone(group); isFound {
		l.host.config.Log.Append([]wal.Record{encodeTombstone(group, membership)}, nil)
	}
}

// GetTombstone returns the membership that removed the node's last replica of group. It is
// zero if the node has a replica, never had one, or has discarded an empty one.
func (h *Host) GetTombstone(group directory.GroupID) directory.Membership {
	membership, _ := h.findTombstone(group)
	return membership
}

func (h *Host) findTombstone(group directory.GroupID) (_ directory.Membership, isFound bool) {
	h.groupsMutex.Lock()
	defer h.groupsMutex.Unlock()
	membership, isFound := h.tombstones[group]
	return membership, isFound
}

// HasRemoved reports whether this node knows that replica of group was removed. That replica
// must never be created.
func (h *Host) HasRemoved(group directory.GroupID, replica directory.ReplicaID) bool {
	if running := h.GetGroup(group); running != nil {
		return running.replicaID > replica
	}
	return h.GetTombstone(group).HasRemoved(replica)
}
