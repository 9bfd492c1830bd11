package multiraft

import (
	"math"
	"testing"

	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// backlogMachine has a flush backlog after each two entries.
type backlogMachine struct {
	*recordingMachine
	flushedCallCount, checkpointCount int
}

func (*backlogMachine) FinishApply([]byte)      {}
func (m *backlogMachine) HasFlushBacklog() bool { return len(m.calls)-m.flushedCallCount >= 2 }
func (m *backlogMachine) NeedsCheckpoint() bool { return m.HasFlushBacklog() }

func (m *backlogMachine) Checkpoint(checkpoint.Metadata, func(error)) {
	m.flushedCallCount = len(m.calls)
	m.checkpointCount++
}

// newPausableGroup returns a follower that has applied index 5, and has committed index 10.
func newPausableGroup(config Config) (*Group, *backlogMachine) {
	owner := newApplyLoop(config)
	machine := &backlogMachine{recordingMachine: addBackloggedGroup(owner, "a b c d e")}
	g := owner.groups[0]
	g.machine = machine
	g.truncation.dueLogBytes = math.MaxInt64
	return g, machine
}

func TestApplyWaitsForTheFlushBacklog(t *testing.T) {
	for name, config := range map[string]Config{
		"serial":   {},
		"parallel": {ApplyWorkers: postFunc(func(task func()) { task() }), ParallelApplyBytes: 1},
	} {
		g, _ := newPausableGroup(config)
		checkAppliedIndex := func(expected uint64) {
			t.Helper()
			newParallelApplier().applyBacklog(g.loop.groups, &g.host.config)
			applyGroups(g.loop.groups)
			if g.applied.index != expected {
				t.Fatalf("%s: the applied index is %d, expected %d", name, g.applied.index, expected)
			}
		}
		checkAppliedIndex(7)
		g.election.forgetLeader()
		checkAppliedIndex(7)
		g.isDirty = false
		g.truncation.handleTick(0)
		if g.truncation.handleTick(tickInterval); !g.isDirty {
			t.Fatalf("%s: the tick after the flush scheduled no apply", name)
		}
		checkAppliedIndex(9)
		g.drainRaft()
		checkAppliedIndex(10)
	}
}

func TestCheckpointStartsBeforeAppendsAreDropped(t *testing.T) {
	g, machine := newPausableGroup(Config{})
	g.drainRaft()
	machine.flushedCallCount = len(machine.calls)
	for expectedCount := range 2 {
		g.truncation.recordAppend(maxAcceptingLogBytes / 3)
		if g.truncation.handleTick(0); machine.checkpointCount != expectedCount {
			t.Fatalf("%d checkpoints after %d bytes of entries, expected %d",
				machine.checkpointCount, g.truncation.appendedBytes, expectedCount)
		}
	}
}
