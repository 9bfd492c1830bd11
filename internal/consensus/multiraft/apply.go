package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

// These bound what is prefetched at once. The memory of a longer backlog would leave the CPU cache again
// before its apply, so a loop that has fallen behind would also become slower.
const (
	maxPrefetchedEntries = 16
	maxPrefetchedBytes   = 8 << 10
)

// applyGroups applies the committed entries of groups. An entry has few commands, so it takes several
// groups at a time through each step, which lets their cache misses overlap.
func applyGroups(groups []*Group) {
	for len(groups) > 0 {
		groupCount := 0
		for byteCount := 0; groupCount < len(groups) && byteCount < maxPrefetchedBytes; groupCount++ {
			byteCount += groups[groupCount].prefetchEntryData()
		}
		for _, group := range groups[:groupCount] {
			group.announceEntries()
		}
		for _, group := range groups[:groupCount] {
			group.applyCommitted()
		}
		groups = groups[groupCount:]
	}
}

// hasUnappliedEntries reports whether a committed entry waits for the Machine. Without a Machine, entries
// stay in the log until the restart that installs one.
func (g *Group) hasUnappliedEntries() bool {
	return g.applied.index < g.hardState.Commit && g.machine != nil
}

// canApply reports whether the next committed entry may be applied now.
func (g *Group) canApply() bool {
	return g.hasUnappliedEntries() && !hasFlushBacklog(g.getPausableMachine())
}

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
func (g *Group) applyCommitted() { g.applyCommittedAfter(g.applied.index) }

// applyCommittedAfter is applyCommitted for a Machine whose state already has the entries through stateIndex.
func (g *Group) applyCommittedAfter(stateIndex uint64) {
	if g.applied.index >= stateIndex && !g.canApply() {
		return
	}
	byteCount := 0
	for g.applied.index < stateIndex || g.canApply() {
		entry := g.listEntries(g.applied.index+1, g.applied.index+2)[0]
		if err := g.applyEntry(&entry, stateIndex); err != nil {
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

func (g *Group) applyEntry(entry *raftpb.Entry, stateIndex uint64) error {
	proposal := entry.Data
	if entry.Type == raftpb.EntryConfChangeV2 {
		proposal = nil
	}
	if observe := g.host.config.ObserveApply; observe != nil && !g.fence.isFenced() {
		observe(g.id, entry.Index, entry.Term, proposal)
	}
	switch {
	case entry.Index <= stateIndex:
		g.machine.(ParallelMachine).FinishApply(proposal)
		return nil
	case len(proposal) > 0:
		return g.machine.Apply(proposal)
	case entry.Type == raftpb.EntryConfChangeV2:
		return g.changes.applyEntry(entry.Data)
	default:
		return nil
	}
}
