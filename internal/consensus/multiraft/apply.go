package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

// These bound what is prefetched at once. The memory of a longer backlog would leave the CPU cache again
// before its apply, so a loop that has fallen behind would also become slower.
const (
	maxPrefetchedEntries = 16
	maxPrefetchedBytes   = 8 << 10
)

// A turn applies minFollowerBytes of the entries of followers, and at least one in followerShareDivisor
// of the followers that wait. Turns thus grow with the backlog, which bounds it.
const (
	minFollowerBytes     = 2 * maxPrefetchedBytes
	followerShareDivisor = 3
)

// applyQueue holds the groups of one loop that have committed entries to apply. While a loop applies,
// it handles neither appends nor acknowledgements nor fsyncs, and a write needs five such turns. Only
// the apply of its leader is on its path, so followers are spread over turns (journal/write-batching.md).
type applyQueue struct {
	leaders []*Group
	// followers is in the order of arrival.
	followers []*Group
}

func (q *applyQueue) addGroup(g *Group) {
	switch {
	case !g.canApply():
	case g.leader == g.replicaID:
		q.leaders = append(q.leaders, g)
	case !g.isApplyQueued:
		g.isApplyQueued = true
		q.followers = append(q.followers, g)
	}
}

func (q *applyQueue) applyLeaders() {
	for remaining := q.leaders; len(remaining) > 0; {
		groupCount, _ := applyFirstGroups(remaining)
		remaining = remaining[groupCount:]
	}
	clear(q.leaders)
	q.leaders = q.leaders[:0]
}

// applyFollowers applies the share of one turn.
func (q *applyQueue) applyFollowers() {
	appliedCount := 0
	appliedBytes := 0
	for appliedCount < len(q.followers) {
		groupCount, byteCount := applyFirstGroups(q.followers[appliedCount:])
		appliedCount += groupCount
		appliedBytes += byteCount
		if appliedBytes >= minFollowerBytes && appliedCount*followerShareDivisor >= len(q.followers) {
			break
		}
	}
	for _, applied := range q.followers[:appliedCount] {
		applied.isApplyQueued = false
	}
	q.followers = slices.Delete(q.followers, 0, appliedCount)
}

// applyFirstGroups applies the committed entries of at least one of groups. An entry has few commands, so
// it takes several groups at a time through each step, which lets their cache misses overlap.
func applyFirstGroups(groups []*Group) (groupCount, byteCount int) {
	for ; groupCount < len(groups) && byteCount < maxPrefetchedBytes; groupCount++ {
		byteCount += groups[groupCount].prefetchEntryData()
	}
	for _, group := range groups[:groupCount] {
		group.announceEntries()
	}
	for _, group := range groups[:groupCount] {
		group.applyCommitted()
	}
	return groupCount, byteCount
}

// canApply reports whether a committed entry waits for the Machine. Without a Machine, entries
// stay in the log until the restart that installs one.
func (g *Group) canApply() bool { return g.applied.index < g.hardState.Commit && g.machine != nil }

// listNextEntries returns the first entries that applyCommitted would apply.
func (g *Group) listNextEntries() []raftpb.Entry {
	if !g.canApply() {
		return nil
	}
	return g.listEntries(g.applied.index+1, min(g.hardState.Commit, g.applied.index+maxPrefetchedEntries)+1)
}

// prefetchEntryData returns the size of the data of the next entries.
func (g *Group) prefetchEntryData() (byteCount int) {
	for _, entry := range g.listNextEntries() {
		cpucache.PrefetchSlice(entry.Data, maxPrefetchedBytes/4)
		byteCount += len(entry.Data)
	}
	return byteCount
}

func (g *Group) announceEntries() {
	for _, entry := range g.listNextEntries() {
		if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			cpucache.PrefetchValueForWrite(&g.appliedIndex)
			g.machine.Prefetch(entry.Data)
		}
	}
}

// applyCommitted applies the entries through the commit index, and never one beyond it (I4).
func (g *Group) applyCommitted() {
	if !g.canApply() {
		return
	}
	byteCount := 0
	for g.canApply() {
		entry := g.listEntries(g.applied.index+1, g.applied.index+2)[0]
		if err := g.applyEntry(&entry); err != nil {
			g.recovery.closeMachine()
			g.host.config.OnFailure(fmt.Errorf("apply entry %d of group %d: %w", entry.Index, g.id, err))
			return
		}
		byteCount += len(entry.Data)
		previousTerm := g.applied.term
		g.applied = entryID{term: entry.Term, index: entry.Index}
		if entry.Term != previousTerm {
			g.publishReadStatus()
		}
	}
	g.formerVoters.releaseVoters(g.applied.index)
	g.publishApplied()
	g.node.RecordApplied(g.applied.index, byteCount)
	if g.node.HasOutput() {
		g.markDirty()
	}
}

func (g *Group) applyEntry(entry *raftpb.Entry) error {
	proposal := entry.Data
	if entry.Type == raftpb.EntryConfChangeV2 {
		proposal = nil
	}
	if observe := g.host.config.ObserveApply; observe != nil && !g.fence.isFenced() {
		observe(g.id, entry.Index, entry.Term, proposal)
	}
	switch {
	case len(proposal) > 0:
		return g.machine.Apply(proposal)
	case entry.Type == raftpb.EntryConfChangeV2:
		return g.changes.applyEntry(entry.Data)
	default:
		return nil
	}
}
