package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// A leader that stalls leaves its last entries undecided. A read of one of their keys, and any list, would wait until
// that leader resumes or is replaced. The two followers are a majority, so they decide those entries themselves:
//
//  1. A read on follower F waits for an uncommitted entry, and the leader has not answered its probe in time. F sends
//     its last index to follower G.
//  2. Whichever has the longer log sends the other the rest of it. If that is F, G first replies with its own last index.
//  3. The recipient appends those entries as if the leader had sent them, and acknowledges them to the leader. That
//     postpones no election.
//  4. Each announces its syncs to the other until both have the longer log, and commits by followerCommit.
//
// Both logs must end in the current term. Each is then a prefix of the leader's, so the longer one replaces no entry of the
// shorter one. A log that ends in an earlier term could replace a committed entry.

// maxExchangedBytes bounds the entries of one logExchange. A follower that lacks more is lagging, and its reads go to
// another replica (late_reads.go).
const maxExchangedBytes = 64 << 10

// logExchange is a message of step 1 or 2. The log of its sender ends at last.
type logExchange struct {
	last        entryID
	commitIndex uint64
	entries     []raftpb.Entry
}

// findExchangePartner returns the other follower, or 0 if this replica may not exchange its log.
func (g *Group) findExchangePartner() directory.ReplicaID {
	g.collectReady()
	if !g.IsAdmitted() || g.getRole() != roleFollower || !g.hasCommitGrant() || !g.mayAnnounceSyncs() {
		return 0
	}
	for _, voter := range g.membership.Load().Voters {
		if voter != g.replicaID && voter != g.leader {
			return voter
		}
	}
	return 0
}

// startLogExchange is step 1, for a read that waits for awaitedIndex.
func (g *Group) startLogExchange(awaitedIndex uint64) {
	if g.isDeleted() || g.loop.isStalled {
		return
	}
	if partner := g.findExchangePartner(); partner != 0 && awaitedIndex > g.hardState.Commit {
		g.sendControl(partner, logExchange{last: g.getLastEntry(), commitIndex: g.hardState.Commit})
		g.announceThrough(g.getLastEntry())
	}
}

func (g *Group) handleLogExchange(sender directory.ReplicaID, received logExchange) {
	if g.findExchangePartner() != sender || received.last.term != g.hardState.Term {
		return
	}
	last := g.getLastEntry()
	reply := logExchange{last: last, commitIndex: g.hardState.Commit}
	switch missingIndex := received.last.index + 1; {
	case len(received.entries) > 0:
		g.appendExchangedEntries(received, last)
	case missingIndex > last.index+1:
		g.sendControl(sender, reply)
	case missingIndex <= last.index && missingIndex > g.getCompactedEntry().index:
		endIndex := min(last.index+1, missingIndex+maxBacklogMessageEntries)
		reply.entries = limitEntries(g.listEntries(missingIndex, endIndex), maxExchangedBytes)
		g.sendControl(sender, reply)
	}
	g.announceThrough(entryID{term: last.term, index: max(last.index, received.last.index)})
}

// appendExchangedEntries is step 3. The log of this replica ends at last.
func (g *Group) appendExchangedEntries(received logExchange, last entryID) {
	firstIndex := received.entries[0].Index
	if firstIndex > last.index+1 || firstIndex+uint64(len(received.entries)) <= last.index+1 {
		return
	}
	m := &raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(g.leader), To: uint64(g.replicaID), Term: last.term,
		LogTerm: last.term, Index: last.index, Entries: received.entries[last.index+1-firstIndex:], Commit: received.commitIndex,
	}
	if g.checkLeaderMessage(m) {
		g.stepLibrary(m)
	}
}

// announceThrough is step 4, for a log that ends at last.
func (g *Group) announceThrough(last entryID) {
	g.followerCommit.exchangedEntry = last
	g.announceSync()
}
