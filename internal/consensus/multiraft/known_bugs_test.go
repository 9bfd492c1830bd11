package multiraft

import (
	"errors"
	"testing"
)

func TestKnownBugFailedFlushAppliesWholeBacklog(t *testing.T) {
	g, machine := newPausedGroup(t)
	g.truncation.handleCheckpointFailure(g.applied.index, errors.New("disk full"))
	if !g.drainBacklog() || machine.checkpointCount > 0 {
		t.Fatalf("the applied index is %d after %d checkpoints, so the bug is fixed", g.applied.index, machine.checkpointCount)
	}
}

func TestKnownBugNewLeaderWaitsForFlushOfBacklogAboveBudget(t *testing.T) {
	g, _ := newPausedGroup(t)
	g.truncation.recordAppend(backlogEntryBytes)
	setLeaderOfNextTerm(g)
	applyGroups(g.loop.groups)
	requireAppliedIndex(t, g, 8)
}
