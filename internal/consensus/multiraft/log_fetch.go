package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// Among more than three voters, the only one that reaches a majority may have an older log than the voters that it
// reaches. Raft elects no leader then, and copies entries only from a leader. So a candidate that keeps being refused
// fetches the log of the voter that has refused it, one segment at a time, and acknowledges nothing of it.
//
// A log whose last entry has term T is a prefix of the log of the leader of T, so a segment is an append that this
// leader could have sent. Three rules make it safe in a later term too.
//
//  1. The log of the sender is more recent than that of the recipient. It then has each entry that the recipient has
//     acknowledged and that is or will be committed, by the argument that permits a vote for it. So no such entry conflicts.
//  2. The recipient's term is at least T afterwards, as after an append of that leader.
//  3. A segment that may replace entries starts a new term, unless T is the recipient's term or a later one. The leader of its
//     term may hold its acknowledgement of those entries, and would commit their replacements with a heartbeat.
//
// A segment carries the commit index, on which jointExit and the library's changes of membership rely.
//
// testdata/scripts/election/log_fetch has a case for each rule.

const (
	// minLogFetchCampaignCount leaves the first election after a loss of the leader undisturbed.
	minLogFetchCampaignCount = 2
	// With fewer voters, a voter that refuses a candidate forms a majority with it. That voter wins the next election,
	// unless GroupOptions.RequiresClusterTime keeps it from campaigning.
	minLogFetchVoterCount = 4
	maxSegmentBytes       = 1 << 20
)

// mayFetchLog reports whether this replica is a voter whose campaigns keep failing.
func (e *election) mayFetchLog() bool {
	g := e.group
	mayNeedLog := len(g.membership.Load().ListVoters()) >= minLogFetchVoterCount || g.options.RequiresClusterTime
	return mayNeedLog && g.getRole() == roleLeaderless && e.campaignCount >= minLogFetchCampaignCount && e.canLead()
}

// requestLog asks voter for the entries after previous, if its log is more recent. One request to voter is
// outstanding at a time, so that repeated campaigns do not fill a slow link with duplicates.
func (e *election) requestLog(voter directory.ReplicaID, previous entryID) {
	g, now := e.group, e.group.loop.getNow()
	if now < e.segmentDeadlines[voter] {
		return
	}
	if e.segmentDeadlines == nil {
		e.segmentDeadlines = make(map[directory.ReplicaID]time.Duration)
	}
	e.segmentDeadlines[voter] = now + g.getTiming().leaderTimeout
	g.sendControl(voter, logRequest{last: g.getLastEntry(), previous: previous, commitIndex: g.hardState.Commit})
}

func (e *election) handleLogRequest(candidate directory.ReplicaID, request logRequest) {
	g := e.group
	g.collectReady()
	last := g.getLastEntry()
	if g.getRole() != roleLeaderless || request.last.isAtLeast(last) {
		return
	}
	previousIndex := request.commitIndex
	if g.hasEntry(request.previous) {
		previousIndex = max(previousIndex, request.previous.index)
	}
	previousIndex = max(previousIndex, g.getCompactedEntry().index)
	previousTerm, isKnown := g.node.GetTerm(previousIndex)
	if !isKnown {
		return
	}
	entries, byteCount := g.listEntries(previousIndex+1, last.index+1), 0
	for index := range entries {
		if byteCount += entries[index].Size(); index > 0 && byteCount > maxSegmentBytes {
			entries = entries[:index]
			break
		}
	}
	g.sendControl(candidate, logSegment{
		last: last, previous: entryID{term: previousTerm, index: previousIndex}, commitIndex: g.hardState.Commit, entries: entries,
	})
}

func (e *election) handleLogSegment(voter directory.ReplicaID, segment logSegment) {
	g := e.group
	delete(e.segmentDeadlines, voter)
	g.collectReady()
	last := g.getLastEntry()
	// The votes for a running candidacy are for the present log.
	if !e.mayFetchLog() || last.isAtLeast(segment.last) || g.node.BasicStatus().RaftState == raft.StateCandidate {
		return
	}
	if !g.hasEntry(segment.previous) {
		// The voter has dropped the entries that this replica lacks.
		if segment.previous.index > max(g.hardState.Commit, g.recovery.offered.index) && segment.previous.index <= segment.commitIndex {
			g.recovery.offered = segment.previous
		}
		return
	}
	if g.hasAppendBacklog() {
		return
	}
	term := max(g.hardState.Term, segment.last.term)
	if segment.last.term < term && g.hasConflict(segment.entries) {
		term++
	}
	// An append without a sender names no leader, and its response is dropped.
	g.stepLibrary(&raftpb.Message{
		Type: raftpb.MsgApp, Term: term, Index: segment.previous.index, LogTerm: segment.previous.term,
		Entries: segment.entries, Commit: segment.commitIndex,
	})
	g.collectReady()
	if count := len(segment.entries); count > 0 && segment.entries[count-1].Index < segment.last.index {
		e.requestLog(voter, entryID{term: segment.entries[count-1].Term, index: segment.entries[count-1].Index})
	}
}

// hasConflict reports whether the log has another term at the index of one of entries.
func (g *Group) hasConflict(entries []raftpb.Entry) bool {
	for index := range entries {
		if term, isKnown := g.node.GetTerm(entries[index].Index); isKnown && term != entries[index].Term {
			return true
		}
	}
	return false
}
