package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// HasAppliedInTerm reports whether all later entries of the log are those of the current term. It is safe for
// concurrent use.
func (g *Group) HasAppliedInTerm() bool {
	status := g.readStatus.Load()
	return status != nil && status.hasAppliedInTerm
}

// HasUnappliedProposals reports whether the log holds an entry that the Machine has yet to apply.
func (g *Group) HasUnappliedProposals() bool {
	unapplied := g.listEntries(g.applied.index+1, g.getLastEntry().index+1)
	return slices.ContainsFunc(unapplied, func(entry raftpb.Entry) bool {
		return entry.Type == raftpb.EntryNormal && len(entry.Data) > 0
	})
}
