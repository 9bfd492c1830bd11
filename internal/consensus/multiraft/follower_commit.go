package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/model/directory"
)

// followerCommit lets a follower of three voters commit an entry without waiting for the leader to do so.
//
// Any two of three voters are a majority. A follower that has synced an entry, and knows that another voter has, can
// therefore draw the conclusion that the leader would draw from the two acknowledgements. A write that its node has
// forwarded then takes one round trip between nodes instead of two (journal/follower-commit.md):
//
//  1. The leader of term T appends entry 20, and sends it to both followers.
//  2. Once its own disk has the entry, it sends them syncNotice{T, 20}. The append alone proves nothing about that disk:
//     the leader could crash without the entry, and elect the other follower.
//  3. A follower that is still in T commits through the lower of 20 and its own synced index, if that entry has term T.
//     An entry of an earlier term can be on two disks, and still be replaced by a candidate with a later last term.
//
// A notice ends at the commit limit: before the first uncommitted entry that does more than change the keys that it lists.
// Only the leader commits such an entry. Each notice therefore counts under the membership that the leader would use. A
// leader that is the source of a forced recovery also still knows that nobody has seen its uncommitted etcd writes.
//
// The first notice of a leader is its grant, for its term and its membership. From then on its read index is its commit
// limit, because its commit index no longer covers all that is committed. Only with that grant may the followers send
// notices to each other, as they do while the leader is stalled (log_exchange.go).
//
// testdata/scripts/follower_commit has a script for each rule, and tests/quorummodel searches their interleavings.
type followerCommit struct {
	// grant is the last one that this replica has made or received.
	grant commitGrant
	// peerEntry is the highest entry that another voter has announced, and announcedEntry the highest that this one has.
	peerEntry, announcedEntry entryID
	// notified holds the recipients of the last notice.
	notified []directory.ReplicaID
	// limitEntry is at most the commit limit, in the log of the leader of its term.
	limitEntry entryID
	// exchangedEntry is the last entry of a logExchange. A follower announces its syncs until it has reached that entry.
	exchangedEntry entryID
	// hasWithheldCommit is set on a leader that has omitted a commit notice since its last tick.
	hasWithheldCommit bool
}

type commitGrant struct {
	term       uint64
	generation uint32
}

// syncNotice states that its sender has synced the log of the leader of term through index, and has applied the
// membership with generation. It is no controlMessage, because it must not allocate.
type syncNotice struct {
	commitGrant
	index uint64
}

// followerCommitVoterCount is the only size of a group in which any two voters, but not one, are a majority.
const followerCommitVoterCount = 3

func (g *Group) getCurrentGrant() commitGrant {
	return commitGrant{term: g.hardState.Term, generation: g.membership.Load().Generation}
}

// hasCommitGrant reports whether the followers may commit by themselves.
func (g *Group) hasCommitGrant() bool { return g.followerCommit.grant == g.getCurrentGrant() }

// recordEntry spares findCommitLimit a second decoding of entry, which is of the current term.
func (f *followerCommit) recordEntry(entry *raftpb.Entry, hasOnlyListedKeys bool) {
	if hasOnlyListedKeys && f.limitEntry == (entryID{term: entry.Term, index: entry.Index - 1}) {
		f.limitEntry.index++
	}
}

// findCommitLimit returns the highest index that followers may commit by themselves, which is at least the commit index.
// The log ends in the current term.
func (g *Group) findCommitLimit() uint64 {
	limit := &g.followerCommit.limitEntry
	if committed := (entryID{term: g.hardState.Term, index: g.hardState.Commit}); committed.isAtLeast(*limit) {
		*limit = committed
	}
	for lastIndex := g.getLastEntry().index; limit.index < lastIndex; limit.index++ {
		if _, isComplete := g.listChangedKeys(&g.listEntries(limit.index+1, limit.index+2)[0]); !isComplete {
			break
		}
	}
	return limit.index
}

// getAnnounceableIndex returns the index for a sync notice. It requires mayAnnounceSyncs.
func (g *Group) getAnnounceableIndex() uint64 { return min(g.syncedEntry.index, g.findCommitLimit()) }

// mayAnnounceSyncs reports whether the term and the membership permit a sync notice, given a grant.
func (g *Group) mayAnnounceSyncs() bool {
	hasThreeVoters := len(g.membership.Load().Voters) == followerCommitVoterCount
	return hasThreeVoters && g.syncedEntry.term == g.hardState.Term && g.hasStableVoters()
}

// handleSync follows each successful MsgAppResp whose entries are durable.
func (g *Group) handleSync() {
	switch state := &g.followerCommit; {
	case g.IsLeader():
		if !g.mayAnnounceSyncs() {
			return
		}
		next := entryID{term: g.hardState.Term, index: g.getAnnounceableIndex()}
		if !state.announcedEntry.isAtLeast(next) && next.index > g.node.GetCommitIndex() && g.grantFollowerCommit() {
			g.announceSync()
		}
	case g.getRole() == roleFollower:
		g.commitSyncedEntries()
		isExchanging := state.exchangedEntry.term == g.hardState.Term && !state.announcedEntry.isAtLeast(state.exchangedEntry)
		if isExchanging && g.hasCommitGrant() && g.mayAnnounceSyncs() {
			g.announceSync()
		}
	}
}

// grantFollowerCommit reports whether this leader has made its grant, now or earlier.
func (g *Group) grantFollowerCommit() bool {
	if g.hasCommitGrant() {
		return true
	}
	if g.applied.term != g.hardState.Term || !g.host.hasQuorumReads() {
		return false
	}
	g.followerCommit.grant = g.getCurrentGrant()
	g.publishReadStatus()
	return true
}

// announceSync sends a sync notice to each other follower, unless that lacks withheld entries. Such a follower is usually
// short of CPU time or bandwidth, and could not use the notice.
func (g *Group) announceSync() {
	notice := syncNotice{commitGrant: g.getCurrentGrant(), index: g.getAnnounceableIndex()}
	state := &g.followerCommit
	state.notified = state.notified[:0]
	for _, voter := range g.membership.Load().Voters {
		if voter != g.replicaID && voter != g.leader && g.isLive(voter) && g.replication.findBacklog(voter) == nil {
			state.notified = append(state.notified, voter)
			g.loop.sendSyncNotice(address{group: g.id, sender: g.replicaID, recipient: voter}, notice)
		}
	}
	state.announcedEntry = entryID{term: notice.term, index: notice.index}
}

func (g *Group) handleSyncNotice(sender directory.ReplicaID, notice syncNotice) {
	if g.getRole() != roleFollower || notice.term != g.hardState.Term {
		return
	}
	state := &g.followerCommit
	if sender == g.leader {
		state.grant = notice.commitGrant
	}
	if announced := (entryID{term: notice.term, index: notice.index}); announced.isAtLeast(state.peerEntry) {
		state.peerEntry = announced
	}
	g.commitSyncedEntries()
}

// discardNotices precedes each reply to an admission query. Its sender may have announced an entry that this replica has yet
// to receive, and may then have lost it with its disk. The reply does not name that entry, so the notice must not commit it.
func (f *followerCommit) discardNotices() { f.peerEntry = entryID{} }

// commitSyncedEntries is step 3.
func (g *Group) commitSyncedEntries() {
	term, peerEntry := g.hardState.Term, g.followerCommit.peerEntry
	shared := entryID{term: term, index: min(peerEntry.index, g.syncedEntry.index)}
	if peerEntry.term == term && g.syncedEntry.term == term && shared.index > g.hardState.Commit && g.hasEntry(shared) {
		g.node.CommitEntry(shared.convert())
		g.markDirty()
	}
}

// withholdCommitNotice reports whether the leader omits m, a commit notice, because its sync notice replaces that. It
// does so only for a follower that syncs the entry too, so the next tick informs one whose disk is late.
func (g *Group) withholdCommitNotice(m *raftpb.Message) bool {
	isAnnounced := g.followerCommit.announcedEntry.isAtLeast(entryID{term: m.Term, index: m.Commit})
	if !isAnnounced || !slices.Contains(g.followerCommit.notified, directory.ReplicaID(m.To)) {
		return false
	}
	// A sleeping group has no next tick, and replicates only advance entries, which no get waits for.
	g.followerCommit.hasWithheldCommit = true
	return true
}

// sendWithheldCommits runs on each tick of a leader.
func (g *Group) sendWithheldCommits() {
	if !g.followerCommit.hasWithheldCommit {
		return
	}
	g.followerCommit.hasWithheldCommit = false
	last := g.getLastEntry()
	g.leadership.visitFollowers(func(follower directory.ReplicaID, progress *tracker.Progress) {
		hasWholeLog := progress.State == tracker.StateReplicate && progress.Next > last.index
		if hasWholeLog && progress.Match < g.hardState.Commit && g.replication.findBacklog(follower) == nil {
			g.loop.sendMessage(g.id, kindCommitNotice, &raftpb.Message{
				Type: raftpb.MsgApp, From: uint64(g.replicaID), To: uint64(follower), Term: g.hardState.Term,
				LogTerm: last.term, Index: last.index, Commit: g.hardState.Commit,
			})
		}
	})
}
