package multiraft

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// backlogEntryBytes is the size of the state that each entry adds to a backlogMachine.
const backlogEntryBytes = 1 << 20

// backlogMachine has a flush backlog after each two entries. Half of its budget holds one, and all of it
// maxEntryCount.
type backlogMachine struct {
	*recordingMachine
	flushedCallCount, checkpointCount int
	maxEntryCount                     int
	hasAnnouncedEntries               bool
}

func (m *backlogMachine) Prefetch([]byte)       { m.hasAnnouncedEntries = true }
func (m *backlogMachine) CancelPrefetch()       { m.hasAnnouncedEntries = false }
func (*backlogMachine) FinishApply([]byte)      {}
func (m *backlogMachine) HasFlushBacklog() bool { return len(m.calls)-m.flushedCallCount >= 2 }
func (m *backlogMachine) NeedsCheckpoint() bool { return m.HasFlushBacklog() }

func (*backlogMachine) IsRefusingForBacklog() bool { return false }

func (m *backlogMachine) HasBacklogAboveBudget(percent, allowanceBytes int) bool {
	budgetBytes := backlogEntryBytes
	if percent == 100 {
		budgetBytes *= m.maxEntryCount
	}
	return (len(m.calls)-m.flushedCallCount)*backlogEntryBytes > budgetBytes+allowanceBytes
}

func (m *backlogMachine) Checkpoint(checkpoint.Metadata, func(error)) {
	m.flushedCallCount = len(m.calls)
	m.checkpointCount++
}

// newPausableGroup returns a follower that has applied index 5, and has committed index 10.
func newPausableGroup(config Config) (*Group, *backlogMachine) {
	owner := newApplyLoop(config)
	machine := &backlogMachine{recordingMachine: addBackloggedGroup(owner, "a b c d e"), maxEntryCount: 5}
	g := owner.groups[0]
	g.setStorageState(storageLoaded, machine)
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
			applyBacklog(g.loop, nil, g.loop.groups)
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

func TestPauseCancelsAnnouncedEntries(t *testing.T) {
	g, machine := newPausableGroup(Config{})
	for turn := range 2 {
		applyGroups(g.loop.groups)
		if !g.hasUnappliedEntries() || machine.hasAnnouncedEntries {
			t.Fatalf("turn %d ended at index %d, expected a pause without announced entries", turn, g.applied.index)
		}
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

// newPausedGroup returns a follower whose apply has paused at index 7, and that has committed index 10.
func newPausedGroup(t *testing.T) (*Group, *backlogMachine) {
	g, machine := newPausableGroup(Config{})
	applyGroups(g.loop.groups)
	requireAppliedIndex(t, g, 7)
	return g, machine
}

func requireAppliedIndex(t *testing.T, g *Group, expected uint64) {
	t.Helper()
	if g.applied.index != expected {
		t.Fatalf("the applied index is %d, expected %d", g.applied.index, expected)
	}
}

func TestLaggingReplicaWaitsForFlushInEveryRole(t *testing.T) {
	successor := directory.Membership{Generation: 100, Voters: []directory.ReplicaID{directory.NewChildReplicaID(9)}}
	for name, changeRole := range map[string]func(*Group){
		"fenced": func(g *Group) { g.fence.fenceReplica() },
		"removed": func(g *Group) {
			g.removal.removedBy = &successor
			g.removal.deleteReplica()
		},
		"source": func(g *Group) {
			g.loop.executor = inlineExecutor{g.loop.executor}
			g.StartEpoch(directory.Membership{}, nil, func() {})
		},
		"elected": setLeaderOfNextTerm,
	} {
		t.Run(name, func(t *testing.T) {
			g, machine := newPausedGroup(t)
			changeRole(g)
			applyGroups(g.loop.groups)
			if requireAppliedIndex(t, g, 7); g.isDeleted() {
				t.Fatal("the replica was deleted before it applied its log")
			}
			g.truncation.handleTick(0)
			applyGroups(g.loop.groups)
			if requireAppliedIndex(t, g, 9); machine.checkpointCount != 1 {
				t.Fatalf("%d checkpoints have started, expected 1", machine.checkpointCount)
			}
		})
	}
}

type inlineExecutor struct{ executor.Loop }

func (inlineExecutor) Post(task func()) { task() }

func setLeaderOfNextTerm(g *Group) {
	g.hardState.Term = g.getLastEntry().term + 1
	g.role.Store(uint32(roleLeader))
}

func TestLeaderStopsWaitingForStalledFlush(t *testing.T) {
	g, _ := newPausedGroup(t)
	setLeaderOfNextTerm(g)
	g.truncation.isCheckpointRunning = true
	for _, now := range []time.Duration{0, flushWaitTimeout - 1} {
		g.truncation.handleTick(now)
		applyGroups(g.loop.groups)
		requireAppliedIndex(t, g, 7)
	}
	g.truncation.handleTick(flushWaitTimeout)
	applyGroups(g.loop.groups)
	requireAppliedIndex(t, g, 10)
}

func TestNewLeaderAppliesBacklogOfLogSizeWithoutFlush(t *testing.T) {
	for _, config := range []Config{{}, {ApplyWorkers: postFunc(func(task func()) { task() }), ParallelApplyBytes: 1}} {
		g, _ := newPausableGroup(config)
		g.truncation.recordAppend(5 * backlogEntryBytes)
		applyGroups(g.loop.groups)
		requireAppliedIndex(t, g, 7)
		setLeaderOfNextTerm(g)
		applyBacklog(g.loop, nil, g.loop.groups)
		applyGroups(g.loop.groups)
		requireAppliedIndex(t, g, 10)
	}
}

func TestAllowanceOfNewLeaderIncludesLogFromBeforeRestart(t *testing.T) {
	g, _ := newPausableGroup(Config{})
	g.truncation.handleMachineLoad()
	setLeaderOfNextTerm(g)
	if logBytes, dataBytes := g.getPausableMachine().(urgentMachine).logBytes, countUnappliedBytes(g); logBytes <= dataBytes {
		t.Fatalf("logBytes is %d, expected more than the %d bytes of entry data", logBytes, dataBytes)
	}
}

func TestBacklogAfterFailedFlushStaysWithinWholeBudget(t *testing.T) {
	for name, applyEntries := range map[string]func(*Group){
		"source": func(g *Group) { g.drainBacklog() },
		"elected": func(g *Group) {
			setLeaderOfNextTerm(g)
			applyGroups(g.loop.groups)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, machine := newPausedGroup(t)
			machine.maxEntryCount = 2
			g.truncation.handleCheckpointFailure(g.applied.index, errors.New("disk full"))
			applyEntries(g)
			requireAppliedIndex(t, g, 8)
			machine.maxEntryCount = 5
			applyEntries(g)
			requireAppliedIndex(t, g, 10)
		})
	}
}

func TestRemovalDropsBacklogWithoutSplitAfterFailedFlush(t *testing.T) {
	for _, hasSplit := range []bool{false, true} {
		isSplitEntry := func(proposal []byte) bool { return hasSplit && string(proposal) == "e" }
		g, machine := newPausableGroup(Config{IsSplitEntry: isSplitEntry})
		machine.maxEntryCount = 2
		g.truncation.handleCheckpointFailure(g.applied.index, errors.New("disk full"))
		g.removal.removedBy = &directory.Membership{Generation: 100, Voters: []directory.ReplicaID{directory.NewChildReplicaID(9)}}
		g.removal.deleteReplica()
		if requireAppliedIndex(t, g, 8); g.isDeleted() == hasSplit {
			t.Errorf("isDeleted is %t with hasSplit %t", g.isDeleted(), hasSplit)
		}
	}
}
