package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

// These bound one message from a backlog.
const (
	maxBacklogMessageBytes   = 256 << 10
	maxBacklogMessageEntries = 256
)

// maxRegionWait bounds the time for which a commit waits for one follower because the whole region is slow.
const maxRegionWait = 500 * time.Millisecond

// replication sends the appends of a leader, and withholds those for which the link to a follower has no credit.
//
// The library counts a withheld append as sent. It leaves later, merged with its successors, so to Raft this is only
// a slower network. That holds because a leader never changes its log within its term, and a backlog ends with that
// term. A backlog that outlived it would send the entries of a later leader under the old term.
//
// testdata/scripts/replication has a script for each rule.
type replication struct {
	group *Group
	// backlogs has at most one element for each follower.
	backlogs []*backlog
	timers   acknowledgementTimers
}

// backlog is the range of entries that a leader has withheld from one follower.
type backlog struct {
	group    *Group
	link     *appendLink
	follower directory.ReplicaID
	term     uint64
	// The range starts after previous, and ends with lastIndex.
	previous  entryID
	lastIndex uint64
	// addedCount entries of addedBytes have joined the range.
	addedCount, addedBytes int64
	// linkOffset is appendLink.offeredBytes before the first of them.
	linkOffset int64
	// class and sizeBytes, an estimate of what the follower lacks, are as of the last updatePriority.
	class     flow.AppendClass
	sizeBytes int64
}

// sendAppend sends or withholds m, a MsgApp of the library. hasNewCommit states that its commit index has just risen.
func (r *replication) sendAppend(m *raftpb.Message, hasNewCommit bool) {
	if len(m.Entries) > 0 {
		r.sendEntries(m)
		return
	}
	isAbsorbed := r.absorbAppend(m)
	switch {
	case isAbsorbed:
	case hasNewCommit:
		if !r.group.withholdCommitNotice(m) {
			r.group.sendCommitNotice(m)
		}
	default:
		r.group.loop.sendMessage(r.group.id, kindRaft, m)
	}
}

func (r *replication) sendEntries(m *raftpb.Message) {
	g := r.group
	// The library may have lost the leadership since it produced m.
	if !g.IsLeader() || m.Term != g.hardState.Term {
		return
	}
	follower := directory.ReplicaID(m.To)
	link := g.loop.links.getLink(g.loop, follower.GetNode())
	linkOffset := link.offeredBytes
	link.offeredBytes += int64(getAppendBytes(m.Entries))
	class := flow.AppendCatchUp
	if m.Index >= m.Commit {
		class = flow.AppendCurrent
	}
	if g.membership.Load().IsVoter(follower) {
		r.timers.startTimer(follower, link, m.Entries[len(m.Entries)-1].Index)
	}
	isAbsorbed := r.absorbAppend(m)
	if isAbsorbed {
		return
	}
	if link.credit.GetAvailableBytes(class) <= 0 && r.isRequired(follower) {
		class = flow.AppendRequired
	}
	if link.credit.GetAvailableBytes(class) > 0 {
		link.sendAppend(g, m)
		return
	}
	created := &backlog{
		group: g, link: link, follower: follower, term: m.Term, linkOffset: linkOffset,
		previous: entryID{term: m.LogTerm, index: m.Index}, lastIndex: m.Index,
	}
	created.addEntries(m.Entries)
	r.backlogs = append(r.backlogs, created)
	link.backlogs = append(link.backlogs, created)
	g.host.backlogCount.Add(1)
}

// absorbAppend reports whether m, a MsgApp, continues the backlog of its recipient, and then adds it. Any other
// append shows that the library has learned where the log of the follower ends, which makes the backlog obsolete.
func (r *replication) absorbAppend(m *raftpb.Message) bool {
	waiting := r.findBacklog(directory.ReplicaID(m.To))
	switch {
	case waiting == nil:
		return false
	case m.Index != waiting.lastIndex || m.Term != waiting.term:
		waiting.removeBacklog()
		return false
	default:
		waiting.addEntries(m.Entries)
		return true
	}
}

func (r *replication) findBacklog(follower directory.ReplicaID) *backlog {
	for _, waiting := range r.backlogs {
		if waiting.follower == follower {
			return waiting
		}
	}
	return nil
}

// discardBacklogs follows each change of the leader or of the term.
func (r *replication) discardBacklogs() {
	r.timers = nil
	for len(r.backlogs) > 0 {
		r.backlogs[0].removeBacklog()
	}
}

// isRequired reports whether a commit or a transfer of the leadership waits for follower.
//
// The other voters count by what they acknowledge, not by what they are sent. A follower with a slow disk accepts every
// append at once. If it counted, the backlog of the healthy follower would get no credit while other groups use the
// link, and the group would commit at the speed of the slow disk for as long as that lasts.
func (r *replication) isRequired(follower directory.ReplicaID) bool {
	g := r.group
	membership := g.membership.Load()
	if !membership.IsVoter(follower) {
		return false
	}
	// If all followers are slow, the bandwidth of a leader commits more entries when it goes to one follower first.
	regionWait := min(2*g.host.config.Endpoint.GetSpeedStatus().RegionWait, maxRegionWait)
	now, maxWait := g.loop.getNow(), max(regionWait, g.loop.links.getLink(g.loop, follower.GetNode()).getUsualDelay())
	var current []directory.ReplicaID
	if g.loop.getSyncWait(now) <= maxWait {
		current = append(current, g.replicaID)
	}
	g.leadership.visitFollowers(func(other directory.ReplicaID, progress *tracker.Progress) {
		isCurrent := progress.State == tracker.StateReplicate && r.findBacklog(other) == nil
		if other != follower && isCurrent && r.timers.getWait(other, now) <= maxWait && g.isLive(other) {
			current = append(current, other)
		}
	})
	hasQuorum := membership.HasQuorum(func(voter directory.ReplicaID) bool { return slices.Contains(current, voter) })
	return !hasQuorum || g.node.BasicStatus().LeadTransferee == uint64(follower)
}

// isLagging reports whether the leader commits without follower, and withholds entries from it.
func (r *replication) isLagging(follower directory.ReplicaID) bool {
	return r.findBacklog(follower) != nil && !r.isRequired(follower)
}

// reportUnreachable stops the flow of entries to follower until it responds.
func (r *replication) reportUnreachable(follower directory.ReplicaID) {
	if waiting := r.findBacklog(follower); waiting != nil {
		waiting.removeBacklog()
	}
	r.timers.removeTimer(follower)
	r.group.node.ReportUnreachable(uint64(follower))
}

func (b *backlog) addEntries(entries []raftpb.Entry) {
	if len(entries) > 0 {
		b.lastIndex += uint64(len(entries))
		b.addedCount += int64(len(entries))
		b.addedBytes += int64(getAppendBytes(entries))
	}
}

// dominatesLink reports whether the group has had over three quarters of the link's entries since the backlog began.
func (b *backlog) dominatesLink() bool { return 4*b.addedBytes > 3*(b.link.offeredBytes-b.linkOffset) }

func (b *backlog) removeBacklog() {
	isRemoved := func(other *backlog) bool { return other == b }
	b.link.backlogs = slices.DeleteFunc(b.link.backlogs, isRemoved)
	b.group.replication.backlogs = slices.DeleteFunc(b.group.replication.backlogs, isRemoved)
	b.group.host.backlogCount.Add(-1)
}

func (b *backlog) updatePriority() {
	// The library stops sending at its own limit, so the follower may lack more than the range.
	missingCount := int64(b.group.getLastEntry().index - b.previous.index)
	b.sizeBytes = missingCount * b.addedBytes / b.addedCount
	b.class = flow.AppendCatchUp
	if b.group.replication.isRequired(b.follower) {
		b.class = flow.AppendRequired
	}
}

// sendEntries sends at least one entry, and otherwise at most maxBytes. It removes b once that is empty.
func (b *backlog) sendEntries(maxBytes int64) {
	g := b.group
	if !g.IsLeader() || g.hardState.Term != b.term {
		panic(fmt.Sprintf("group %d: backlog of term %d in term %d of leader %v",
			g.id, b.term, g.hardState.Term, g.leader))
	}
	if b.previous.index < g.getCompactedEntry().index {
		// The library then probes the follower, and offers it a checkpoint.
		g.replication.reportUnreachable(b.follower)
		return
	}
	endIndex := min(b.lastIndex, b.previous.index+maxBacklogMessageEntries) + 1
	entries := limitEntries(g.listEntries(b.previous.index+1, endIndex), min(maxBytes, maxBacklogMessageBytes))
	b.link.sendAppend(g, &raftpb.Message{
		Type: raftpb.MsgApp, From: uint64(g.replicaID), To: uint64(b.follower), Term: b.term,
		LogTerm: b.previous.term, Index: b.previous.index, Entries: entries, Commit: g.hardState.Commit,
	})
	last := &entries[len(entries)-1]
	b.previous = entryID{term: last.Term, index: last.Index}
	if last.Index == b.lastIndex {
		b.removeBacklog()
	}
}

// limitEntries returns the longest prefix of entries with at most maxBytes of data, or the first entry.
func limitEntries(entries []raftpb.Entry, maxBytes int64) []raftpb.Entry {
	var byteCount int64
	for index := range entries {
		byteCount += int64(len(entries[index].Data))
		if byteCount > maxBytes && index > 0 {
			return entries[:index]
		}
	}
	return entries
}

// GetBacklogCount returns the number of followers from which the leaders on this node withhold entries.
func (h *Host) GetBacklogCount() int64 { return h.backlogCount.Load() }

// GetShedCount returns how often this node has begun to transfer a leadership because of a slow link.
func (h *Host) GetShedCount() uint64 { return h.shedCount.Load() }
