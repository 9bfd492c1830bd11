package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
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

// HasQuorumRestartedWithin reports whether a voter has restarted within the last interval, and the other live voters are
// no majority.
func (g *Group) HasQuorumRestartedWithin(interval time.Duration) bool {
	hasRestarted := func(voter directory.ReplicaID) bool {
		return g.host.config.Endpoint.HasRestartedWithin(voter.GetNode(), interval)
	}
	hasKeptRunning := func(voter directory.ReplicaID) bool { return !hasRestarted(voter) && g.isLive(voter) }
	membership := g.membership.Load()
	hasRestartedVoter := slices.ContainsFunc(membership.Voters, hasRestarted) || slices.ContainsFunc(membership.Outgoing, hasRestarted)
	return hasRestartedVoter && !membership.HasQuorum(hasKeptRunning)
}

// IsApplyingOwnEntry reports whether this replica leads, and has appended the entry of the running Machine.Apply in
// this term. That holds for at most one replica and one application of each entry.
func (g *Group) IsApplyingOwnEntry() bool {
	return g.IsLeader() && g.listEntries(g.applied.index+1, g.applied.index+2)[0].Term == g.hardState.Term
}
