package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
)

// maxWaitingHints bounds the hints of one Confirmer that wait for one loop. A lost hint only delays reads.
const maxWaitingHints = 4096

// commitHint tells a follower the commit index in its leader's reply to a probe. A read waits for that
// index, and the leader's own notice of it may be lost, or wait behind entries.
type commitHint struct {
	group        *Group
	leader       directory.ReplicaID
	term, commit uint64
}

// commitHints passes the hints of one Confirmer to the consensus loops, once per turn.
type commitHints struct {
	channels []*hintChannel
}

type hintChannel struct {
	loop        *loop
	queue       *executor.Queue[commitHint]
	unsubmitted []commitHint
}

func (h *commitHints) addHint(g *Group, reply readReply) {
	if reply.readIndex == 0 || reply.readIndex <= g.appliedIndex.Load() {
		return
	}
	channel := h.getChannel(g.loop)
	hint := commitHint{group: g, leader: reply.recipient, term: reply.term, commit: reply.readIndex}
	channel.unsubmitted = append(channel.unsubmitted, hint)
}

func (h *commitHints) getChannel(target *loop) *hintChannel {
	for _, channel := range h.channels {
		if channel.loop == target {
			return channel
		}
	}
	created := &hintChannel{loop: target, queue: executor.NewQueue(target.executor, handleCommitHints)}
	h.channels = append(h.channels, created)
	return created
}

func (h *commitHints) submitHints() {
	for _, channel := range h.channels {
		if len(channel.unsubmitted) > 0 {
			channel.queue.AddItems(channel.unsubmitted, maxWaitingHints)
			clear(channel.unsubmitted)
			channel.unsubmitted = channel.unsubmitted[:0]
		}
	}
}

func handleCommitHints(hints []commitHint) {
	for _, hint := range hints {
		if g := hint.group; g.IsAdmitted() && !g.loop.isStalled && hint.commit > g.hardState.Commit {
			g.handleCommitHint(hint)
		}
	}
}

// handleCommitHint commits what a read waits for. The log matches the leader's through any entry of the
// leader's term. An entry of an earlier term may not be the one that the leader has committed at its index.
func (g *Group) handleCommitHint(hint commitHint) {
	g.collectReady()
	last := g.getLastEntry()
	if hint.term != g.hardState.Term || hint.leader != g.leader || last.term != hint.term || last.index < hint.commit {
		return
	}
	// Step fails only for responses.
	_ = g.node.Step(&raftpb.Message{
		Type:    raftpb.MsgApp,
		From:    uint64(hint.leader),
		To:      uint64(g.replicaID),
		Term:    hint.term,
		LogTerm: last.term,
		Index:   last.index,
		Commit:  hint.commit,
	})
	g.markDirty()
}
