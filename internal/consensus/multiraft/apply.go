package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

// These bound a batch of announced entries. The memory of a longer backlog would leave the CPU cache again
// before its apply, so a loop that has fallen behind would also become slower.
const (
	maxAnnouncedBytes = 32 << 10
	// entryOverheadBytes is added to the size of each entry.
	entryOverheadBytes = 128
)

// RespondingMachine is a Machine that collects the results of the writes of its node during Apply.
type RespondingMachine interface {
	// ReturnResults passes them on before the end of a long turn. It follows the publication of the
	// applied index. The Machine must also return its results without this call.
	ReturnResults()
}

// moveLeadersFirst reorders groups. Callers wait for the results of leaders, and most entries are those of followers.
func moveLeadersFirst(groups []*Group) (leaderCount int) {
	for index, group := range groups {
		if group.leader == group.replicaID {
			groups[index] = groups[leaderCount]
			groups[leaderCount] = group
			leaderCount++
		}
	}
	return leaderCount
}

// applyGroups applies the committed entries of groups. An entry has few commands, so it announces those of several
// groups before it applies any, which lets their cache misses overlap.
func applyGroups(groups []*Group) {
	for len(groups) > 0 {
		groupCount := 0
		for remainingBytes := maxAnnouncedBytes; groupCount < len(groups) && remainingBytes > 0; groupCount++ {
			remainingBytes -= groups[groupCount].announceEntries()
		}
		for _, group := range groups[:groupCount] {
			group.applyCommitted()
		}
		for _, group := range groups[:groupCount] {
			group.cancelPausedEntries()
			group.returnResults()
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

// announceEntries passes the first committed entries to Machine.Prefetch, and returns their size.
func (g *Group) announceEntries() (byteCount int) {
	// canApply reads memory of the Machine that Prefetch has yet to load, so only a paused group calls it here.
	if !g.hasUnappliedEntries() || g.truncation.flushWait.deadline != 0 && !g.canApply() {
		return 0
	}
	cpucache.PrefetchValueForWrite(&g.appliedIndex)
	entries := g.listUnappliedEntries()
	for index := 0; index < len(entries) && byteCount < maxAnnouncedBytes; index++ {
		entry := &entries[index]
		if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			g.machine.Prefetch(entry.Data)
		}
		byteCount += len(entry.Data) + entryOverheadBytes
	}
	return byteCount
}

func (g *Group) cancelPausedEntries() {
	if !g.hasUnappliedEntries() {
		return
	}
	if pausable, isPausable := g.machine.(PausableMachine); isPausable {
		pausable.CancelPrefetch()
	}
}

func (g *Group) returnResults() {
	if responding, hasResults := g.machine.(RespondingMachine); hasResults {
		responding.ReturnResults()
	}
}

// applyCommitted applies the entries through the commit index, and never one beyond it (I4).
func (g *Group) applyCommitted() { g.applyCommittedAfter(g.applied.index) }

// applyCommittedAfter is applyCommitted for a Machine whose state already has the entries through stateIndex.
func (g *Group) applyCommittedAfter(stateIndex uint64) {
	if g.applied.index >= stateIndex && !g.canApply() {
		return
	}
	byteCount, hadUnappliedChange := 0, g.applied.index < g.changeIndex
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
	if hadUnappliedChange {
		g.publishReadStatus()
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
		g.wakeAt = 0
		return g.changes.applyEntry(entry.Data)
	default:
		return nil
	}
}
