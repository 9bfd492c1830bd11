package multiraft

import "go.etcd.io/raft/v3/raftpb"

// checkDivergence reports whether the library may see m, a MsgApp, and fences the replica if the leader has committed
// another history. That follows a rollback that no witness saw, after which this replica may have the only copy of
// acknowledged writes. The library would acknowledge its own committed entries as those of the leader, and the replica
// would then serve a mixture of both histories until a copy or its removal destroyed it.
func (g *Group) checkDivergence(m *raftpb.Message) bool {
	conflictIndex := g.findCommittedConflict(m)
	if conflictIndex == 0 || m.Term < g.hardState.Term {
		return true
	}
	// A deposed leader may still have an uncommitted entry at an index that the directory has shown to be committed.
	if conflictIndex <= m.Commit {
		g.logger.Error("fenced the replica, because its leader has committed other entries, as after a rollback of another disk",
			"index", conflictIndex)
		g.fence.fenceReplica()
	}
	return false
}

// findCommittedConflict returns the first index at which the log of the sender of m is known to differ from a committed
// entry of this replica, or 0.
func (g *Group) findCommittedConflict(m *raftpb.Message) uint64 {
	hasOtherTerm := func(index, term uint64) bool {
		if compacted := g.getCompactedEntry(); index < compacted.index {
			// Terms never decrease along a log.
			return term > compacted.term
		}
		ownTerm, isKnown := g.node.GetTerm(index)
		return isKnown && ownTerm != term
	}
	if m.Index <= g.hardState.Commit && hasOtherTerm(m.Index, m.LogTerm) {
		return m.Index
	}
	for index := 0; index < len(m.Entries) && m.Entries[index].Index <= g.hardState.Commit; index++ {
		if entry := &m.Entries[index]; hasOtherTerm(entry.Index, entry.Term) {
			return entry.Index
		}
	}
	return 0
}
