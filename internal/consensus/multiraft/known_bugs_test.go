package multiraft

import "testing"

// A follower calls drainRaft when it is fenced, removed or made the source of a recovery.
func TestKnownBugDrainAppliesWholeBacklogWithoutFlush(t *testing.T) {
	g, machine := newPausableGroup(Config{})
	applyGroups(g.loop.groups)
	pausedIndex := g.applied.index
	if !machine.HasFlushBacklog() {
		t.Fatalf("the machine has no flush backlog at index %d", pausedIndex)
	}
	if g.drainRaft(); g.applied.index == pausedIndex {
		t.Fatalf("the applied index is still %d, so the bug is fixed", pausedIndex)
	}
}
