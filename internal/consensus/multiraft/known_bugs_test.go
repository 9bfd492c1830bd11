package multiraft

import "testing"

func TestKnownBugNewLeaderWaitsForFlushOfBacklogAboveBudget(t *testing.T) {
	g, _ := newPausedGroup(t)
	g.truncation.recordAppend(backlogEntryBytes)
	setLeaderOfNextTerm(g)
	applyGroups(g.loop.groups)
	requireAppliedIndex(t, g, 8)
}
