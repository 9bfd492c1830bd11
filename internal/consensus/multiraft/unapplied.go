package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// GetAppliedTerm returns the current term if all later entries of the log are of that term, and otherwise 0. It is safe for
// concurrent use.
func (g *Group) GetAppliedTerm() uint64 {
	if status := g.readStatus.Load(); status != nil && status.hasAppliedInTerm {
		return status.term
	}
	return 0
}

// HasUnappliedProposals reports whether the log holds an entry that the Machine has yet to apply.
func (g *Group) HasUnappliedProposals() bool {
	unapplied := g.listEntries(g.applied.index+1, g.getLastEntry().index+1)
	return slices.ContainsFunc(unapplied, func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryNormal && len(entry.Data) > 0
	})
}
