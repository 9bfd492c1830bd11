package placement

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestFullNodeGivesUpReplicasWhileZoneIsDown(t *testing.T) {
	r := newTestRegion(t, 3, 8)
	r.states[1] = NodeState{IsLive: true, FreeMemoryBytes: -1}
	r.states[3] = NodeState{IsDead: true}
	added := r.addNode(0)
	if r.runRounds(1) != 1 || r.moves[0].Reason != ReasonSpace || !slices.Contains(r.moves[0].Voters, added) {
		t.Fatalf("the moves are %+v; expected one for space to node %d", r.moves, added)
	}
}

// Each zone has two nodes. One has room for the large idle cell and one busy cell, and the other for all busy cells.
func TestBalanceDoesNotRevertMovesForSpace(t *testing.T) {
	const budgetBytes, idleBytes, flushBytes, flushRoundCount = 115 << 20, 98 << 20, 16 << 20, 40
	r := newTestRegion(t, 6, 7)
	r.writeRates[0] = 0
	r.editView = func(view *View) {
		for id := range r.states {
			r.states[id] = NodeState{IsLive: true, FreeMemoryBytes: budgetBytes, FreeDiskBytes: liveState.FreeDiskBytes}
		}
		for index := range view.Cells {
			cell := &view.Cells[index]
			cell.MemoryBytes = idleBytes
			if index > 0 {
				cell.MemoryBytes = 300 << 10
				cell.TransientBytes = int64((r.roundCount+3*index)%flushRoundCount) * flushBytes / flushRoundCount
			}
			for _, id := range directory.ListNodes(cell.Membership.Voters) {
				state := r.states[id]
				state.FreeMemoryBytes -= cell.MemoryBytes + cell.TransientBytes
				state.TransientBytes += cell.TransientBytes
				r.states[id] = state
			}
		}
	}
	r.runRounds(200)
	if moveCount := r.runRounds(400); moveCount > 0 {
		t.Errorf("a constant load has caused %d further moves", moveCount)
	}
	for range flushRoundCount {
		r.runRounds(1)
		for id, state := range r.states {
			if state.FreeMemoryBytes < 0 {
				t.Fatalf("node %d lacks %d bytes", id, -state.FreeMemoryBytes)
			}
		}
	}
}

func TestReplicasStayBetweenEquallyLowDisks(t *testing.T) {
	const cellBytes = 400 << 20
	for _, test := range []struct {
		targetFreeBytes int64
		isFull          bool
		expectedCount   int
	}{{2 * cellBytes, false, 0}, {5 * cellBytes, false, 1}, {2 * cellBytes, true, 1}} {
		r := newTestRegion(t, 6, 96)
		for id := range r.states {
			r.states[id] = NodeState{IsLive: true, FreeMemoryBytes: 1 << 40, FreeDiskBytes: test.targetFreeBytes}
		}
		r.states[1] = NodeState{IsLive: true, FreeMemoryBytes: 1 << 40, FreeDiskBytes: -1, IsFull: test.isFull}
		r.editView = func(view *View) {
			for index := range view.Cells {
				view.Cells[index].DiskBytes = cellBytes
			}
		}
		if moveCount := r.runRounds(1); moveCount != test.expectedCount {
			t.Errorf("%+v: %d moves", test, moveCount)
		}
	}
}
