package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// maxOutboxBytes is the size at which messages to a peer are sent early.
const maxOutboxBytes = 1 << 20

// outbox collects the messages of all groups of a loop for one peer.
type outbox struct {
	node directory.NodeID
	// kind is KindGroup or KindVotes.
	kind   peer.Kind
	buffer []byte
	// isUrgent is set if buffer must be sent with the next flush.
	isUrgent bool
}

func (l *loop) sendMessage(group directory.GroupID, kind messageKind, m *raftpb.Message) {
	l.scheduleOutbox(l.addToOutbox(group, kind, m))
}

func (l *loop) sendControl(to address, control controlMessage) {
	pending := l.getOutbox(to.recipient.GetNode(), peer.KindGroup)
	pending.buffer = appendControlMessage(pending.buffer, to, control)
	l.scheduleOutbox(pending)
}

func (l *loop) sendSyncNotice(to address, notice syncNotice) {
	pending := l.getOutbox(to.recipient.GetNode(), peer.KindGroup)
	pending.buffer = appendSyncNotice(pending.buffer, to, notice)
	l.scheduleOutbox(pending)
}

// scheduleOutbox sends pending with the next flush, or at once if it is full.
func (l *loop) scheduleOutbox(pending *outbox) {
	pending.isUrgent = true
	if len(pending.buffer) >= maxOutboxBytes {
		l.sendOutbox(pending)
	}
	l.scheduleFlush()
}

func (l *loop) addToOutbox(group directory.GroupID, kind messageKind, m *raftpb.Message) *outbox {
	peerKind := peer.KindGroup
	switch m.Type {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		peerKind = peer.KindVotes
	}
	pending := l.getOutbox(directory.ReplicaID(m.To).GetNode(), peerKind)
	pending.buffer = appendMessage(pending.buffer, group, kind, m)
	return pending
}

func (l *loop) getOutbox(node directory.NodeID, peerKind peer.Kind) *outbox {
	for _, candidate := range l.outboxes {
		if candidate.node == node && candidate.kind == peerKind {
			return candidate
		}
	}
	created := &outbox{node: node, kind: peerKind}
	l.outboxes = append(l.outboxes, created)
	return created
}

// sendOutboxes writes the messages of this turn to their sockets.
func (l *loop) sendOutboxes() {
	for _, pending := range l.outboxes {
		if pending.isUrgent {
			l.sendOutbox(pending)
		}
	}
	l.port.Flush()
}

func (l *loop) sendOutbox(pending *outbox) {
	if pending.kind == peer.KindVotes {
		// Votes use the control connection, so that an election never waits behind entries.
		l.host.config.Endpoint.Send(pending.node, pending.kind, pending.buffer)
	} else {
		l.port.Send(pending.node, pending.kind, pending.buffer)
	}
	pending.buffer = pending.buffer[:0]
	pending.isUrgent = false
}
