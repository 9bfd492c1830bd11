package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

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
	for g.node.HasReady() {
		g.handleReady(g.node.Ready())
	}
}

func (g *Group) prefetchCommitted() {
	for index := range g.committed {
		for _, entry := range g.committed[index].Entries {
			if g.machine != nil && entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
				g.machine.Prefetch(entry.Data)
			}
		}
	}
}

func (g *Group) applyCommitted() {
	for index := range g.committed {
		g.applyEntries(&g.committed[index])
	}
	clear(g.committed)
	g.committed = g.committed[:0]
}

// drainRaft handles all pending output of the library, outside a flush.
func (g *Group) drainRaft() {
	for g.collectReady(); len(g.committed) > 0; g.collectReady() {
		g.applyCommitted()
	}
}

func (g *Group) handleReady(ready raft.Ready) {
	previousTerm, previousCommit := g.hardState.Term, g.hardState.Commit
	if !raft.IsEmptyHardState(ready.HardState) {
		g.hardState = ready.HardState
	}
	leader := g.leader
	if ready.SoftState != nil {
		leader = directory.ReplicaID(ready.Lead)
	}
	if g.hardState.Term != previousTerm {
		g.election.recordNewTerm()
	}
	if leader != g.leader || g.hardState.Term != previousTerm {
		g.setLeader(leader)
	} else if g.hardState.Commit != previousCommit && leader == g.replicaID {
		g.publishReadStatus()
	}
	if g.isFlushDueAtCommit && g.hardState.Commit != previousCommit {
		g.isFlushDueAtCommit = false
		g.RequestFlush()
	}
	for index := range ready.Messages {
		switch m := &ready.Messages[index]; m.Type {
		case raftpb.MsgStorageAppend:
			g.appendToLog(m, ready.MustSync)
		case raftpb.MsgStorageApply:
			g.committed = append(g.committed, *m)
		case raftpb.MsgApp:
			if len(m.Entries) == 0 && m.Commit > previousCommit {
				g.sendCommitNotice(m)
			} else {
				g.loop.sendMessage(g.id, kindRaft, m)
			}
		default:
			g.sendRaftMessage(m)
		}
	}
}

// appendToLog passes entries, term and vote to the WAL. A commit index is written
// only along with them. The responses wait for every earlier write of the group.
func (g *Group) appendToLog(m *raftpb.Message, mustSync bool) {
	if mustSync {
		mustSucceed(g.storage.Append(m.Entries))
		byteCount := g.loop.batch.addUpdate(g.id, g.hardState, m.Entries)
		g.truncation.recordAppend(byteCount)
	}
	// The library applies only entries that its storage holds. A committed entry is durable on
	// a majority, so it need not wait for this disk; acknowledgements and votes do.
	if last := len(m.Responses) - 1; last >= 0 && m.Responses[last].Type == raftpb.MsgStorageAppendResp {
		g.deliverResponses(m.Responses[last:])
		m.Responses = m.Responses[:last]
	}
	if mustSync || g.pendingWriteCount > 0 && len(m.Responses) > 0 {
		g.addPendingWrite(m.Responses, nil)
		g.holdAppend()
	} else {
		g.deliverResponses(m.Responses)
	}
}

// writeBase writes the complete Raft state to the WAL, which makes the group's
// earlier records obsolete. done, if set, runs on the loop once it is durable.
func (g *Group) writeBase(done func()) {
	g.loop.batch.records = append(g.loop.batch.records, g.getImage().encodeRecord(g.id))
	g.addPendingWrite(nil, done)
	if g.storeNumber != 0 && !g.isSaved.Load() {
		g.addPendingWrite(nil, func() { g.isSaved.Store(true) })
	}
	g.truncation.scheduleLogRelease()
}

func (g *Group) addPendingWrite(responses []raftpb.Message, done func()) {
	g.pendingWriteCount++
	g.loop.batch.writes = append(g.loop.batch.writes, pendingWrite{group: g, epoch: g.epoch, responses: responses, done: done})
	g.loop.scheduleFlush()
}

func (g *Group) deliverResponses(responses []raftpb.Message) {
	for index := range responses {
		response := &responses[index]
		if response.To == uint64(g.replicaID) {
			// Step fails only for the own response of a replica that was removed.
			_ = g.node.Step(*response)
			g.markDirty()
			continue
		}
		g.admission.assertMayRespond(response)
		// A response without an index tells a leader that its term is over. It may be lost,
		// so each one is sent.
		if response.Type == raftpb.MsgAppResp && !response.Reject && response.Index != 0 {
			acknowledged := entryID{term: response.Term, index: response.Index}
			if acknowledged == g.lastAcknowledged {
				continue
			}
			if g.lastAcknowledged = acknowledged; g.holdAcknowledgement(response) {
				continue
			}
		}
		g.loop.sendMessage(g.id, kindRaft, response)
	}
}

// applyEntries applies committed entries. Without a Machine they stay in the log,
// and the library delivers them again after the restart that installs one.
func (g *Group) applyEntries(m *raftpb.Message) {
	if g.machine == nil {
		return
	}
	for index := range m.Entries {
		entry := &m.Entries[index]
		if entry.Index != g.applied.index+1 {
			panic(fmt.Sprintf("group %d: entry %d does not follow applied index %d", g.id, entry.Index, g.applied.index))
		}
		proposal := entry.Data
		if entry.Type == raftpb.EntryConfChangeV2 {
			proposal = nil
		}
		if observe := g.host.config.ObserveApply; observe != nil {
			observe(g.id, entry.Index, entry.Term, proposal)
		}
		var err error
		if len(proposal) > 0 {
			err = g.machine.Apply(proposal)
		} else if entry.Type == raftpb.EntryConfChangeV2 {
			err = g.changes.applyEntry(entry.Data)
		}
		if err != nil {
			g.recovery.closeMachine()
			g.host.config.OnFailure(fmt.Errorf("apply entry %d of group %d: %w", entry.Index, g.id, err))
			return
		}
		previousTerm := g.applied.term
		if g.applied = (entryID{term: entry.Term, index: entry.Index}); entry.Term != previousTerm {
			g.publishReadStatus()
		}
	}
	g.formerVoters.releaseVoters(g.applied.index)
	g.publishApplied()
	g.deliverResponses(m.Responses)
}
