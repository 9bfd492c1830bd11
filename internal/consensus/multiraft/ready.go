package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/consensus/raftnode"
	"github.com/muralto/cutline/internal/model/directory"
)

// prepareOutput produces the messages and WAL records of the group. It leaves
// committed entries to applyCommitted, so that they do not delay the output.
func (g *Group) prepareOutput() {
	g.collectReady()
	if g.isFlushRequested && g.machine != nil {
		g.isFlushRequested = false
		g.machine.Flush()
		g.collectReady()
		g.releaseCommitNotices()
	}
}

func (g *Group) collectReady() {
	// A nested call must not overwrite the output that is being handled.
	output := g.loop.spareOutput
	g.loop.spareOutput = nil
	if output == nil {
		output = new(raftnode.Output)
	}
	for g.node.CollectOutput(output) {
		g.handleOutput(output)
	}
	g.loop.spareOutput = output
}

// drainRaft handles all pending output, outside a flush. It applies all committed entries even if the Machine has
// a flush backlog. A replica that may lag calls drainBacklog first.
func (g *Group) drainRaft() {
	wasApplyForced := g.isApplyForced
	g.isApplyForced = true
	g.drainUntilApplyPauses()
	g.isApplyForced = wasApplyForced
}

// drainUntilApplyPauses is drainRaft for a caller that permits committed entries to stay unapplied.
func (g *Group) drainUntilApplyPauses() {
	g.collectReady()
	for g.canApply() {
		g.applyCommitted()
		g.collectReady()
	}
}

func (g *Group) handleOutput(output *raftnode.Output) {
	previousTerm, previousCommit := g.hardState.Term, g.hardState.Commit
	g.hardState = output.HardState
	g.recordChanges(output.Entries)
	leader := directory.ReplicaID(output.Leader)
	if g.hardState.Term != previousTerm {
		g.election.recordNewTerm()
	}
	if leader != g.leader || g.hardState.Term != previousTerm {
		g.setLeader(leader)
	} else if g.hardState.Commit != previousCommit || len(output.Entries) > 0 {
		g.publishReadStatus()
	}
	if g.isFlushDueAtCommit && g.hardState.Commit != previousCommit {
		g.isFlushDueAtCommit = false
		g.RequestFlush()
	}
	for index := range output.Messages {
		if m := &output.Messages[index]; m.Type == raftpb.MsgApp {
			g.replication.sendAppend(m, m.Commit > previousCommit)
		} else {
			g.sendRaftMessage(m)
		}
	}
	g.appendToLog(output)
}

// appendToLog passes entries, term and vote to the WAL. A commit index is written only along with them.
// The responses wait for every earlier write of the group (I1): a vote or an acknowledgement that left
// earlier could be forgotten in a power loss, after a leader has counted it.
func (g *Group) appendToLog(output *raftnode.Output) {
	if output.MustSync {
		byteCount := g.loop.batch.addUpdate(g.id, g.hardState, output.Entries)
		g.truncation.recordAppend(byteCount)
	}
	if output.MustSync || g.pendingWriteCount > 0 && len(output.Responses) > 0 {
		g.addPendingWrite(output.Responses, nil)
		g.holdAppend()
	} else {
		g.deliverResponses(output.Responses)
	}
}

// writeBase writes the complete Raft state to the WAL, which makes the group's
// earlier records obsolete. done, if set, runs on the loop once it is durable.
func (g *Group) writeBase(done func()) {
	g.loop.batch.addBase(g.id, g.getImage())
	g.addPendingWrite(nil, done)
	if g.storeNumber != 0 && !g.isSaved.Load() {
		g.addPendingWrite(nil, func() { g.isSaved.Store(true) })
	}
	g.truncation.scheduleLogRelease()
}

// writeCommitIndex passes the hard state to the WAL at once, so that it precedes the later records of all loops.
func (g *Group) writeCommitIndex() {
	g.loop.batch.addUpdate(g.id, g.hardState, nil)
	g.addPendingWrite(nil, nil)
	g.loop.submitBatch()
}

func (g *Group) addPendingWrite(responses []raftpb.Message, done func()) {
	g.pendingWriteCount++
	batch := g.loop.batch
	batch.responses = append(batch.responses, responses...)
	write := pendingWrite{group: g, epoch: g.epoch, responseCount: len(responses), done: done}
	batch.writes = append(batch.writes, write)
	g.loop.scheduleFlush()
}

func (g *Group) deliverResponses(responses []raftpb.Message) {
	hasAcknowledged := false
	for index := range responses {
		response := &responses[index]
		// A response without an index tells a leader that its term is over.
		isAcknowledgement := response.Type == raftpb.MsgAppResp && !response.Reject && response.Index != 0 && response.To != 0
		if isAcknowledgement {
			g.recordAcknowledgement(response)
			hasAcknowledged = true
		}
		if response.To == uint64(g.replicaID) {
			// Step fails only for the own response of a replica that was removed.
			_ = g.node.Step(response)
			g.markDirty()
			continue
		}
		if response.To == 0 {
			// The append of forceCommit has no sender.
			continue
		}
		g.admission.assertMayRespond(response)
		// Any other response may be lost, so each one is sent.
		if isAcknowledgement {
			acknowledged := entryID{term: response.Term, index: response.Index}
			if acknowledged == g.lastAcknowledged {
				continue
			}
			g.lastAcknowledged = acknowledged
			if g.holdAcknowledgement(response) {
				continue
			}
		}
		g.loop.sendMessage(g.id, kindRaft, response)
	}
	if hasAcknowledged {
		g.handleSync()
	}
}
