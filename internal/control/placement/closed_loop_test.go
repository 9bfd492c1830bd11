package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

const modelSeedCount = 3

// runWithSeeds gives test regions whose cells have log-normal rates, as those of a skewed workload do.
func runWithSeeds(t *testing.T, nodeCount, cellCount int, test func(*testing.T, *testRegion)) {
	for seed := range uint64(modelSeedCount) {
		t.Run(fmt.Sprintf("%d nodes, seed %d", nodeCount, seed), func(t *testing.T) {
			r := newTestRegion(t, nodeCount, cellCount)
			r.random = rand.New(rand.NewPCG(seed, 2))
			r.noise = 0.3
			for index := range r.writeRates {
				r.writeRates[index] *= math.Exp(r.random.NormFloat64() / 4)
			}
			test(t, r)
		})
	}
}

// addMovingHotSpot adds share of the region's traffic to a cell that changes every 60 rounds.
func (r *testRegion) addMovingHotSpot(share float64) {
	hotIndex := 0
	r.editView = func(view *View) {
		if r.roundCount%60 == 5 {
			hotIndex = r.random.IntN(len(view.Cells))
		}
		addedRate := share * 1000 * float64(len(view.Cells))
		view.Cells[hotIndex].WriteRate += addedRate
		view.Cells[hotIndex].ReadRate += 6 * addedRate
	}
}

func (r *testRegion) countMoves(reason string) (moveCount int) {
	for _, move := range r.moves {
		if move.Reason == reason {
			moveCount++
		}
	}
	return moveCount
}

func TestMovingHotSpotCausesNoMoves(t *testing.T) {
	for _, share := range []float64{0.003, 0.05} {
		runWithSeeds(t, 12, 400, func(t *testing.T, r *testRegion) {
			r.addMovingHotSpot(share)
			earlyCount := r.runRounds(120)
			r.moves = nil
			lateCount := r.runRounds(300)
			t.Logf("share %v: %d moves in 120 rounds, then %d (%d of replicas); load deviation %.2f",
				share, earlyCount, lateCount, r.countMoves(ReasonReplicas), r.getLoadDeviation())
			if lateCount > 0 || r.getLoadDeviation() > startTolerance {
				t.Errorf("expected no move after 120 rounds, and a load deviation of at most %v", startTolerance)
			}
		})
	}
}

func TestLastingHotCellsAreSpreadOnce(t *testing.T) {
	runWithSeeds(t, 12, 400, func(t *testing.T, r *testRegion) {
		r.addMovingHotSpot(0.003)
		r.runRounds(100)
		for index, cell := range r.cluster.Cells {
			if cell.Membership.Voters[0].GetNode() == 1 {
				r.writeRates[index] *= 4
			}
		}
		before := r.getLoadDeviation()
		earlyCount := r.runRounds(180)
		after := r.getLoadDeviation()
		lateCount := r.runRounds(120)
		t.Logf("load deviation %.2f, and %.2f after %d moves; then %d moves", before, after, earlyCount, lateCount)
		if after > 0.15 || lateCount > 0 {
			t.Error("expected a load deviation of at most 0.15 after 180 rounds, and no later move")
		}
	})
}

func TestGrowthConvergesWhileUsageVaries(t *testing.T) {
	runWithSeeds(t, 6, 400, func(t *testing.T, r *testRegion) {
		r.editView = func(view *View) {
			for index := range view.Cells {
				cell := &view.Cells[index]
				factor := 1 + 0.3*math.Sin(float64(index*index)+float64(r.roundCount)/50)
				cell.WriteRate *= factor
				cell.ReadRate *= factor
				cell.DiskBytes += int64((index*index+r.roundCount)%100) << 20
			}
		}
		for index := range 6 {
			r.addNode(index % 3)
		}
		for r.getLoadDeviation() > 0.15 && r.roundCount < 240 {
			r.runRounds(1)
		}
		balancedRound := r.roundCount
		r.runRounds(300 - r.roundCount)
		earlyCount := len(r.moves)
		lateCount := r.runRounds(200)
		t.Logf("balanced in round %d; %d moves in 300 rounds, then %d", balancedRound, earlyCount, lateCount)
		if balancedRound > 180 || lateCount > 0 {
			t.Error("expected a load deviation of at most 0.15 by round 180, and no move after round 300")
		}
	})
}

// The cells of one leader after another lose traffic, so some move is always worth stopTolerance.
func TestBalancingEndsDespiteDrift(t *testing.T) {
	r := newTestRegion(t, 9, 400)
	for zone := range 3 {
		r.addNode(zone)
	}
	r.editView = func(view *View) {
		for index, cell := range view.Cells {
			if int(cell.Leader) == 1+r.roundCount/10%12 {
				r.writeRates[index] *= 0.985
			}
		}
	}
	r.runRounds(200)
	if moveCount := r.runRounds(300); moveCount > 0 {
		t.Fatalf("%d moves followed round 200; expected none", moveCount)
	}
}

// startBulkLoad fills the cells in roundCount rounds. Each writer fills consecutive cells, one at a time.
func (r *testRegion) startBulkLoad(writerCount, roundCount int, cellBytes int64) {
	const rowBytes = 300
	firstRound := r.roundCount + 5
	r.editView = func(view *View) {
		cellsPerWriter := len(view.Cells) / writerCount
		getSize := func(index, round int) int64 {
			progress := float64((round-firstRound)*cellsPerWriter)/float64(roundCount) - float64(index%cellsPerWriter)
			return int64(min(max(progress, 0), 1) * float64(cellBytes))
		}
		for index := range view.Cells {
			cell := &view.Cells[index]
			cell.MemoryBytes = getSize(index, r.roundCount)
			cell.DiskBytes = cell.MemoryBytes
			cell.WriteRate = float64(cell.MemoryBytes-getSize(index, r.roundCount-1)) / rowBytes
			cell.ReadRate = 0
		}
	}
}

func TestBulkLoadCopiesLittleData(t *testing.T) {
	const cellBytes = 400 << 20
	for _, shape := range []struct{ cellCount, writerCount int }{{24, 1}, {48, 4}, {396, 12}} {
		r := newTestRegion(t, 12, shape.cellCount)
		r.startBulkLoad(shape.writerCount, 300, cellBytes)
		moveCount := r.runRounds(450)
		copiedShare := float64(r.copiedBytes) / float64(3*shape.cellCount*cellBytes)
		t.Logf("%+v: %d moves copied %.1f%% of the data", shape, moveCount, 100*copiedShare)
		if copiedShare > 0.02 || moveCount > shape.cellCount/4 {
			t.Errorf("%+v: expected at most 2%% and %d moves", shape, shape.cellCount/4)
		}
	}
}

func TestBulkLoadOfNewRegionCausesNoMoves(t *testing.T) {
	for _, writerCount := range []int{99, 132} {
		r := newTestRegion(t, 12, 396)
		r.startBulkLoad(writerCount, 80, 100<<20)
		if moveCount := r.runRounds(150); moveCount > 0 {
			t.Errorf("%d writers caused %d moves; expected none", writerCount, moveCount)
		}
	}
}

func TestUnevenSizesAreBalancedAfterBulkLoad(t *testing.T) {
	r := newTestRegion(t, 6, 96)
	var isLarge []bool
	for _, cell := range r.cluster.Cells {
		isLarge = append(isLarge, cell.Membership.HasNode(1))
	}
	var lastView *View
	r.editView = func(view *View) {
		lastView = view
		for index := range view.Cells {
			if isLarge[index] {
				view.Cells[index].MemoryBytes += int64(min(r.roundCount, 100)) << 22
			}
		}
	}
	r.runRounds(200)
	node := buildModel(lastView, getReportedUsage).nodesByID[1]
	if ratio := node.usage[dimensionMemory] / node.scale[dimensionMemory]; ratio > 1+startTolerance {
		t.Fatalf("node 1 has %.2f times the mean memory; expected at most %v", ratio, 1+startTolerance)
	}
}

func (r *testRegion) setSlow(node directory.NodeID, isSlow bool) {
	state := r.states[node]
	state.IsSlow = isSlow
	r.states[node] = state
}

func (r *testRegion) countReplicas(node directory.NodeID) int {
	return int(r.buildFinalModel().nodesByID[node].usage[dimensionReplicas])
}

func TestHandoverOfSlowNodeCausesNoMoves(t *testing.T) {
	r := newTestRegion(t, 6, 96)
	r.setSlow(2, true)
	r.editView = func(view *View) {
		for index := range view.Cells {
			if cell := &view.Cells[index]; cell.Leader == 2 {
				cell.Leader = cell.Membership.Voters[1].GetNode()
			}
		}
	}
	if moveCount := r.runRounds(200); moveCount > 0 {
		t.Fatalf("%d moves compensated for the slow node", moveCount)
	}
}

func TestSlowNodeGetsNoReplicasUntilItRecovers(t *testing.T) {
	r := newTestRegion(t, 3, 24)
	added := r.addNode(0)
	r.setSlow(added, true)
	r.runRounds(100)
	if replicaCount := r.countReplicas(added); replicaCount > 0 {
		t.Fatalf("the slow node got %d replicas", replicaCount)
	}
	r.setSlow(added, false)
	r.runRounds(100)
	if replicaCount := r.countReplicas(added); replicaCount < 10 {
		t.Fatalf("the recovered node has %d replicas; expected at least 10", replicaCount)
	}
}

func TestSlowNodeGetsNoLeaders(t *testing.T) {
	r := newTestRegion(t, 3, 24)
	for index := range r.cluster.Cells {
		r.cluster.Cells[index].Membership = newMembership([]directory.NodeID{1, 2, 3}, nil)
	}
	r.setSlow(2, true)
	r.runRounds(100)
	if len(r.moves) == 0 || slices.ContainsFunc(r.moves, func(move Move) bool { return move.Voters[0] != 3 }) {
		t.Fatalf("the moves are %v; expected leaders to move to node 3 only", r.moves)
	}
}

func TestSlowNodeReplacesLostReplicasOnlyAsLastCandidate(t *testing.T) {
	for _, hasHealthyCandidate := range []bool{true, false} {
		r := newTestRegion(t, 3, 12)
		slow := r.addNode(2)
		r.setSlow(slow, true)
		expectedCount := 12
		if hasHealthyCandidate {
			r.addNode(2)
			expectedCount = 0
		}
		r.states[3] = NodeState{IsDead: true}
		r.runRounds(14)
		if r.countReplicas(3) > 0 || r.countReplicas(slow) != expectedCount {
			t.Errorf("the dead node has %d replicas and the slow node %d; expected 0 and %d",
				r.countReplicas(3), r.countReplicas(slow), expectedCount)
		}
		if slices.ContainsFunc(r.moves, func(move Move) bool { return move.Voters[0] == slow }) {
			t.Errorf("one of the moves %v makes the slow node a leader", r.moves)
		}
	}
}

func TestRedirectsIgnoreSlowNode(t *testing.T) {
	for _, slowRate := range []float64{0, 20000} {
		r := newTestRegion(t, 3, 3)
		r.states[1] = NodeState{IsLive: true, ClientRate: 8000}
		r.states[2] = NodeState{IsLive: true, ClientRate: 4000}
		r.states[3] = NodeState{IsLive: true, ClientRate: slowRate, IsSlow: true}
		var redirects []Redirect
		for range 2 * clientWindowRoundCount {
			plan := r.balancer.PlanRound(&View{Directory: r.cluster, Region: "r", Nodes: r.states})
			redirects = append(redirects, plan.Redirects...)
		}
		expected := []Redirect{{Source: 1, Rate: 2000, Endpoint: r.cluster.GetNode(2).ClientAddress}}
		if !slices.Equal(redirects, expected) {
			t.Errorf("the redirects are %v; expected %v", redirects, expected)
		}
	}
}
