package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// handleAbsentReplica handles a message to a replica that this node does not run. other is
// the node's replica of that group, or nil.
func (l *loop) handleAbsentReplica(received *message, other *Group) {
	announcement, _ := received.control.(replicaAnnouncement)
	if other != nil && announcement.isLearner {
		// The node gets a replica again, and has missed the removal of the last one.
		other.changes.observeMembership(announcement.membership)
	}
	hasReplica := other != nil && !other.isDeleted()
	known := l.host.GetTombstone(received.group)
	if hasReplica {
		known = other.GetMembership()
	}
	recipient := received.getRecipient()
	switch {
	case known.HasRemoved(recipient):
		// Two tombstones must not answer each other forever.
		notice, isNotice := received.control.(membershipNotice)
		if !isNotice || notice.membership.Generation < known.Generation {
			l.sendControl(received.getReplyAddress(), membershipNotice{membership: known})
		}
	case hasReplica:
	case received.group >= directory.FirstChildID && recipient == l.host.getChildReplicaID():
		l.createExpectedChild(received)
	case announcement.isLearner:
		l.createLearner(received.group, recipient, announcement.membership)
	case received.kind == kindReplicaAnnouncement:
		l.host.config.OnRollback(fmt.Errorf("voter %v of group %d is not on this disk", recipient, received.group))
	}
}

// createLearner creates an empty replica, which is a learner in the committed membership.
func (l *loop) createLearner(id directory.GroupID, replica directory.ReplicaID, membership directory.Membership) {
	if !l.host.config.IsEligible(replica.GetNode()) {
		return
	}
	group := l.addGroup(id, &replicaImage{id: replica})
	group.changes.recordCommitted(membership)
	group.writeBase(nil)
	group.logger.Info("created a learner")
}

// createExpectedChild creates an empty replica for the recipient of received, which is among the first
// replicas of a child. This node may never apply the split, if its replica of the parent was removed.
func (l *loop) createExpectedChild(received *message) {
	// Other messages normally precede the split by a moment only.
	isPeriodic := received.kind == kindReplicaAnnouncement || received.kind == kindAdmissionQuery ||
		received.Type == raftpb.MsgPreVote
	if isPeriodic && !l.host.HasRemoved(received.group, received.getRecipient()) {
		child := l.addChild(received.group, &replicaImage{id: received.getRecipient()})
		child.admission.addWitness(received.getSender())
		child.logger.Info("created the child of a split that this node has not applied")
	}
}
