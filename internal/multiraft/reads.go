package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/directory"
)

// The replica that received a read runs the quorum round itself. The read is
// confirmed once, after its arrival, a majority of the voters was seen in this
// replica's term, and the leader of that term has supplied its commit index. No
// later leader can then have committed anything before the read arrived. A voter
// counts itself, so a follower in a group of three asks only the leader.

type readState struct {
	// reads are in the order of arrival; the first confirmedCount have a read index.
	reads          []pendingRead
	confirmedCount int
	// Rounds firstRound to lastRound were started by this process.
	firstRound, lastRound uint64
	needsRound            bool
	// replies, leaderRound and leaderCommit are from the current term and membership.
	replies      []readReply
	leaderRound  uint64
	leaderCommit uint64
}

type pendingRead struct {
	// round is the first round that started after the read arrived.
	round     uint64
	index     uint64
	arrivedAt time.Duration
	done      func(error)
}

// readReply is the highest round that a voter has answered.
type readReply struct {
	voter directory.ReplicaID
	round uint64
}

// ConfirmRead calls done on the loop: with nil once the Machine holds every entry
// that was committed before this call, otherwise with ErrUnavailable.
func (g *Group) ConfirmRead(done func(error)) {
	g.reads = append(g.reads, pendingRead{round: g.lastRound + 1, arrivedAt: g.loop.getNow(), done: done})
	g.needsRound = true
	g.markDirty()
}

func (g *Group) resetReadReplies() {
	g.replies, g.leaderRound, g.needsRound = g.replies[:0], 0, true
}

func (g *Group) startReadRound() {
	if !g.needsRound || g.confirmedCount == len(g.reads) || g.leader == 0 {
		return
	}
	g.needsRound = false
	g.lastRound++
	membership := g.membership.Load()
	isLeaderSufficient := !g.IsLeader() && membership.GetQuorumSize() == 2 && slices.Contains(membership.Voters, g.replicaID)
	for _, voter := range membership.Voters {
		if voter != g.replicaID && (voter == g.leader || !isLeaderSufficient) {
			g.send(voter, kindReadProbe, raftpb.Message{Index: g.lastRound})
		}
	}
}

// getReadIndex returns the commit index of status if this replica leads and has
// committed an entry of its term, else 0.
func (g *Group) getReadIndex(status *raft.BasicStatus) uint64 {
	if status.RaftState == raft.StateLeader && g.hasEntry(entryID{term: status.Term, index: status.Commit}) {
		return status.Commit
	}
	return 0
}

func (g *Group) answerReadProbe(m *message) {
	// The library's state includes messages that were stepped but not yet processed.
	status := g.node.BasicStatus()
	g.send(m.getSender(), kindReadReply, raftpb.Message{
		Index: m.Index, Term: status.Term, LogTerm: uint64(g.membership.Load().Generation), Commit: g.getReadIndex(&status),
	})
}

func (g *Group) handleReadReply(m *message) {
	membership, voter, round := g.membership.Load(), m.getSender(), m.Index
	if m.Term != g.hardState.Term || round < g.firstRound || round > g.lastRound || !slices.Contains(membership.Voters, voter) {
		return
	}
	if index := slices.IndexFunc(g.replies, func(reply readReply) bool { return reply.voter == voter }); index >= 0 {
		g.replies[index].round = max(g.replies[index].round, round)
	} else {
		g.replies = append(g.replies, readReply{voter: voter, round: round})
	}
	if m.Commit != 0 && m.LogTerm == uint64(membership.Generation) && round > g.leaderRound {
		g.leaderRound, g.leaderCommit = round, m.Commit
	}
	g.markDirty()
}

func (g *Group) hasQuorumForRound(round uint64) bool {
	membership := g.membership.Load()
	voterCount := 0
	if slices.Contains(membership.Voters, g.replicaID) {
		voterCount++
	}
	for _, reply := range g.replies {
		if reply.round >= round {
			voterCount++
		}
	}
	return voterCount >= membership.GetQuorumSize()
}

// advanceReads confirms and finishes reads. It follows prepareOutput, so a change of
// term has reset the replies.
func (g *Group) advanceReads() {
	for g.confirmedCount < len(g.reads) && g.IsAdmitted() {
		read := &g.reads[g.confirmedCount]
		if !g.hasQuorumForRound(read.round) {
			break
		}
		if g.IsLeader() {
			status := g.node.BasicStatus()
			read.index = g.getReadIndex(&status)
		} else if g.leaderRound >= read.round {
			read.index = g.leaderCommit
		}
		if read.index == 0 {
			break
		}
		g.confirmedCount++
	}
	for g.confirmedCount > 0 && g.reads[0].index <= g.applied.index {
		g.finishOldestRead(nil)
	}
}

func (g *Group) finishOldestRead(err error) {
	done := g.reads[0].done
	g.reads[0] = pendingRead{}
	if g.confirmedCount = max(0, g.confirmedCount-1); len(g.reads) == 1 {
		// Keep the capacity, which the usual single read would otherwise use up.
		g.reads = g.reads[:0]
	} else {
		g.reads = g.reads[1:]
	}
	done(err)
}

func (g *Group) tickReads(now time.Duration) {
	for len(g.reads) > 0 && now-g.reads[0].arrivedAt > g.getTiming().readTimeout {
		g.finishOldestRead(ErrUnavailable)
	}
	// A probe or its reply may have been lost.
	if g.confirmedCount < len(g.reads) && now-g.reads[g.confirmedCount].arrivedAt >= tickInterval {
		g.needsRound = true
		g.markDirty()
	}
}
