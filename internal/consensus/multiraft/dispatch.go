package multiraft

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// This file passes the events of a group to its parts and to the library, and translates between the messages
// of the library and those of the host.

func (g *Group) handleTick(now time.Duration) {
	if g.canSkipTick(now) {
		if now >= g.heartbeatCheckAt && g.IsLeader() {
			g.leadership.handleSleepingTick(now)
		}
		return
	}
	g.releaseAcknowledgement()
	g.recovery.handleTick(now)
	g.backfill.handleTick(now)
	g.admission.handleTick(now)
	if g.IsLeader() {
		g.sendWithheldCommits()
		g.replication.timers.recordUnanswered(g.membership.Load(), now)
		g.leadership.handleTick(now)
	} else {
		g.election.handleTick(now)
		g.dialReplicas()
	}
	g.tickLag(now)
	g.truncation.handleTick(now)
	g.removal.handleTick(now)
	if g.machine != nil {
		g.machine.Tick()
	}
	g.scheduleSleep(now)
}

func (g *Group) handlePeerLoss(node directory.NodeID, now time.Duration) {
	if g.IsLeader() {
		g.leadership.reportUnreachable(node)
	} else if g.getRole() == roleFollower && g.GetLeader() == node {
		g.election.handleLeaderLoss(now)
	}
}

func (g *Group) handleMessage(m *message, now time.Duration) {
	if g.wakeAt != 0 && g.isWokenBy(m) {
		g.wakeAt = 0
	}
	if m.kind != kindMembershipNotice && g.fence.isOutdatedSender(m.getSender()) {
		g.sendControl(m.getSender(), membershipNotice{membership: g.changes.getNewestMembership()})
		return
	}
	switch control := m.control.(type) {
	case admissionQuery:
		g.admission.answerQuery(m.getSender(), control)
	case admissionReply:
		g.admission.handleReply(m.getSender(), control)
	case membershipNotice:
		g.removal.handleNotice(m.getSender(), control)
	default:
		if !g.IsAdmitted() {
			g.admission.addWitness(m.getSender())
		} else if !g.loop.isStalled {
			g.handleConsensusMessage(m, now)
		}
	}
}

// handleConsensusMessage handles a message that only an admitted replica may act on.
func (g *Group) handleConsensusMessage(m *message, now time.Duration) {
	switch m.kind {
	case kindRaft:
		if m.Type == raftpb.MsgApp {
			g.lastAcknowledged = entryID{}
		} else if m.Type == raftpb.MsgAppResp && m.Term == g.hardState.Term {
			g.replication.timers.handleResponse(&m.Message, now)
		}
		g.stepRaft(&m.Message, now)
	case kindCommitNotice:
		if m.Commit > g.hardState.Commit {
			g.stepRaft(&m.Message, now)
		}
	case kindSyncNotice:
		g.handleSyncNotice(m.getSender(), m.notice)
	}
	switch control := m.control.(type) {
	case heartbeat:
		g.handleHeartbeat(m.getSender(), control, now)
	case heartbeatReply:
		g.handleHeartbeatReply(m.getSender(), control, now)
	case checkpointOffer:
		g.recovery.handleOffer(m.getSender(), control, now)
	case logRequest:
		g.election.handleLogRequest(m.getSender(), control)
	case logExchange:
		g.handleLogExchange(m.getSender(), control)
	case logSegment:
		g.election.handleLogSegment(m.getSender(), control)
	}
}

// stepRaft passes the message of a peer to the library, unless a rule of the host forbids that.
func (g *Group) stepRaft(m *raftpb.Message, now time.Duration) {
	switch m.Type {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if g.checkLeaderMessage(m) {
			g.election.recordLeaderContact(m.Term, now)
			g.stepLibrary(m)
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.election.handleVoteRequest(m, now)
	case raftpb.MsgPreVoteResp:
		g.election.handlePreVoteResponse(m)
	case raftpb.MsgTimeoutNow:
		g.election.handleTransfer(m, now)
	default:
		g.stepLibrary(m)
	}
}

// checkLeaderMessage reports whether the library may see m, which is a MsgApp or a MsgHeartbeat.
func (g *Group) checkLeaderMessage(m *raftpb.Message) bool {
	// A leader that can send but not receive would otherwise keep postponing the election.
	if g.getRole() == roleLeaderless && !g.isLive(directory.ReplicaID(m.From)) {
		return false
	}
	if m.Type == raftpb.MsgApp && !g.checkDivergence(m) {
		return false
	}
	if len(m.Entries) > 0 {
		return !g.hasAppendBacklog() && !g.appendPause.shouldDropEntries(g, m)
	}
	// A heartbeat commits only entries that this replica has acknowledged, so a shorter log has lost some (I10).
	if m.Type == raftpb.MsgHeartbeat && m.Term >= g.hardState.Term && m.Commit > g.getLastEntry().index {
		g.host.config.OnRollback(fmt.Errorf("group %d has acknowledged index %d, but its log ends at %d",
			g.id, m.Commit, g.getLastEntry().index))
		return false
	}
	return true
}

// hasAppendBacklog reports whether the WAL or the log of this replica is too large for the entries of a peer.
func (g *Group) hasAppendBacklog() bool {
	return g.host.config.Log.GetPendingBytes() > maxAcceptingLogBytes || g.truncation.appendedBytes > maxAcceptingLogBytes
}

// stepLibrary passes m to the library, and schedules the handling of its output.
func (g *Group) stepLibrary(m *raftpb.Message) {
	// Step fails only for a response from a replica that is no longer a member.
	_ = g.node.Step(m)
	g.markDirty()
}

// sendRaftMessage sends a message of the library other than an append or a response that waits for the WAL.
func (g *Group) sendRaftMessage(m *raftpb.Message) {
	recipient := directory.ReplicaID(m.To)
	switch m.Type {
	case raftpb.MsgSnap:
		g.leadership.offerCheckpoint(m)
	case raftpb.MsgHeartbeat:
		g.sendHeartbeat(recipient, m.Term, m.Commit)
	case raftpb.MsgHeartbeatResp:
		// The heartbeat of commitMembership has no sender.
		if m.To != raft.None {
			g.sendHeartbeatReply(recipient, m.Term, g.election.isReadyForRole())
		}
	default:
		g.loop.sendMessage(g.id, kindRaft, m)
	}
}

func (g *Group) sendControl(recipient directory.ReplicaID, control controlMessage) {
	g.loop.sendControl(address{group: g.id, sender: g.replicaID, recipient: recipient}, control)
}

// sendControlThroughRelay is sendControl by way of relay, unless that is 0.
func (g *Group) sendControlThroughRelay(relay directory.NodeID, recipient directory.ReplicaID, control controlMessage) {
	if relay == 0 {
		g.sendControl(recipient, control)
		return
	}
	encoded := appendControlMessage(nil, address{group: g.id, sender: g.replicaID, recipient: recipient}, control)
	g.host.config.Endpoint.SendThroughRelay(relay, recipient.GetNode(), peer.KindGroup, encoded)
}
