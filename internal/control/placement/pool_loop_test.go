package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// newPooledRegion returns a region with zoneSizes[i] nodes in zone i.
func newPooledRegion(t *testing.T, cellCount int, zoneSizes ...int) *testRegion {
	r := &testRegion{t: t, states: make(map[directory.NodeID]NodeState), random: rand.New(rand.NewPCG(1, 1)), noise: 0.3}
	layout := buildUniformLayout(3, cellCount)
	layout.Rules[0].Region = "r"
	nodes := buildZoneIdentities(zoneSizes...)
	for index, node := range nodes {
		node.Region = "r"
		r.states[directory.NodeID(index+1)] = liveState
	}
	r.cluster = buildValidDirectory(t, nodes, layout)
	r.writeRates = slices.Repeat([]float64{1000}, cellCount)
	return r
}

// setControlPlaneUsage gives the cells the four classes of workloads/control-plane.json, in key order. The rates of the
// cells of a class are log-normal with sigma.
func (r *testRegion) setControlPlaneUsage(sigma float64) {
	classes := []struct{ endShare, readRate, writeRate, rowBytes float64 }{
		{0.4, 4700, 520, 160}, {0.65, 13300, 83, 390}, {0.75, 8300, 4400, 70}, {1, 9100, 2300, 470},
	}
	var factors []float64
	for range r.cluster.Cells {
		factors = append(factors, math.Exp(sigma*r.random.NormFloat64()))
	}
	r.editView = func(view *View) {
		classIndex := 0
		for index := range view.Cells {
			if float64(index) >= classes[classIndex].endShare*float64(len(view.Cells)) {
				classIndex++
			}
			cell, class := &view.Cells[index], classes[classIndex]
			factor := factors[index] * cell.WriteRate / 1000
			cell.ReadRate, cell.WriteRate = factor*class.readRate, factor*class.writeRate
			cell.MemoryBytes = int64(375_000 * class.rowBytes)
			cell.DiskBytes = cell.MemoryBytes + int64(120*class.writeRate*class.rowBytes)
		}
	}
}

// getMaxUsage returns the highest usage of a node in dimension, relative to the mean.
func (r *testRegion) getMaxUsage(dimension int) (ratio float64) {
	for _, node := range r.buildFinalModel().nodes {
		ratio = max(ratio, node.usage[dimension]/node.scale[dimension])
	}
	return ratio
}

func (r *testRegion) listPoolSizes() (nodeCounts []int) {
	sizes := make(policy.PoolSizes)
	for _, node := range r.cluster.Nodes {
		if node.IsActive() && r.states[node.ID].IsLive {
			sizes.AddNodes(node.Pool, node.Zone, 1)
		}
	}
	for _, pool := range sizes.ListPools() {
		nodeCounts = append(nodeCounts, sizes.CountNodes(pool))
	}
	return nodeCounts
}

// requireSettled runs until the region has been unchanged for longer than any timer, and checks its final state.
func (r *testRegion) requireSettled() {
	r.t.Helper()
	const maxRoundCount = 900
	for startRound := r.roundCount; ; {
		previousCount := r.poolChangeCount
		if r.runRounds(poolImbalanceRoundCount+cooldownRoundCount) == 0 && r.poolChangeCount == previousCount {
			break
		}
		if r.roundCount > startRound+maxRoundCount {
			r.t.Fatalf("the region has not settled in %d rounds; the last move is %+v", maxRoundCount, r.moves[len(r.moves)-1])
		}
	}
	if cellCount := countSpanningCells(r.cluster); cellCount > 0 {
		r.t.Errorf("%d cells span pools", cellCount)
	}
	for _, node := range r.cluster.Nodes {
		if (r.states[node.ID].IsDead || node.Decommissioning) && r.cluster.HasReplicaOn(node.ID) && !r.cluster.Root.HasNode(node.ID) {
			r.t.Errorf("node %d is dead or decommissioning, and still has a replica", node.ID)
		}
	}
	r.t.Logf("%d moves (%d gatherings, %d between pools), %d copies (%d repeated), %d pool changes; pools %v; highest replica count %.2f of the mean",
		len(r.moves), r.countMoves(ReasonGathering), r.countMoves(ReasonPoolBalance), r.copyCount, r.repeatedCopyCount,
		r.poolChangeCount, r.listPoolSizes(), r.getMaxUsage(dimensionReplicas))
}

// listPoolNodes returns the nodes of pool in zone.
func (r *testRegion) listPoolNodes(pool directory.PoolID, zone string) (nodes []directory.NodeID) {
	for _, node := range r.cluster.Nodes {
		if node.Pool == pool && node.Zone == zone {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func TestEvenlyLoadedPoolsStartNoMove(t *testing.T) {
	t.Parallel()
	for _, zoneSizes := range [][]int{{52, 52, 52}, {54, 53, 53}, {10, 10, 10}} {
		r := newPooledRegion(t, 400, zoneSizes...)
		r.setControlPlaneUsage(0.15)
		if moveCount := r.runRounds(180); moveCount > 0 || r.poolChangeCount > 0 {
			t.Errorf("zones of %v nodes: %d moves and %d pool changes; expected none", zoneSizes, moveCount, r.poolChangeCount)
		}
	}
}

func TestUpgradedRegionCopiesEachReplicaAtMostOnce(t *testing.T) {
	t.Parallel()
	for _, shape := range []struct{ nodeCount, cellCount int }{{156, 400}, {21, 200}, {48, 1000}} {
		r := newTestRegion(t, shape.nodeCount, shape.cellCount)
		r.noise = 0.3
		r.setControlPlaneUsage(0.15)
		r.cluster.FeatureLevel = directory.FeatureLevelNodePools
		r.requireSettled()
		if shape.cellCount <= 400 {
			r.runRounds(residenceRoundCount)
			r.requireSettled()
		}
		if r.repeatedCopyCount > 0 || slices.Max(r.listPoolSizes()) > DefaultPoolSize || r.getMaxUsage(dimensionReplicas) > 1.35 {
			t.Errorf("%+v: expected no repeated copy, pools of at most 12 nodes, and even replica counts", shape)
		}
	}
}

func TestRepairStaysInPool(t *testing.T) {
	t.Parallel()
	r := newPooledRegion(t, 400, 52, 52, 52)
	dead := r.listPoolNodes(3, "0")[0]
	lostCount := r.countReplicas(dead)
	r.states[dead] = NodeState{IsDead: true}
	r.requireSettled()
	if r.copyCount != lostCount || r.poolChangeCount > 0 {
		t.Errorf("expected only the copies of %d replicas", lostCount)
	}
}

func TestPoolWithoutZoneBorrowsNodes(t *testing.T) {
	t.Parallel()
	r := newPooledRegion(t, 400, 52, 52, 52)
	dead := r.listPoolNodes(3, "0")
	for _, node := range dead {
		r.states[node] = NodeState{IsDead: true}
	}
	r.runRounds(4)
	if slices.ContainsFunc(dead, func(node directory.NodeID) bool { return r.countReplicas(node) > 0 }) || r.poolChangeCount > 0 {
		t.Fatal("expected all repairs to start before a pool changes")
	}
	r.requireSettled()
}

func TestOutagesChangeNoPool(t *testing.T) {
	t.Parallel()
	r := newPooledRegion(t, 200, 20, 20, 20)
	for _, node := range r.listPoolNodes(2, "1")[:2] {
		r.states[node] = NodeState{}
	}
	r.runRounds(100)
	for _, node := range r.cluster.Nodes {
		if node.Zone == "1" {
			r.states[node.ID] = NodeState{IsDead: true}
		}
	}
	r.runRounds(100)
	if len(r.moves) > 0 || r.poolChangeCount > 0 {
		t.Errorf("%d moves and %d pool changes; expected none", len(r.moves), r.poolChangeCount)
	}
}

func TestOnlyLastingLoadMovesCellsBetweenPools(t *testing.T) {
	t.Parallel()
	r := newPooledRegion(t, 200, 16, 16, 16)
	r.runRounds(windowCount * windowRoundCount)
	var hotIndexes []int
	for index, cell := range r.cluster.Cells {
		if r.cluster.GetNode(cell.Membership.Voters[0].GetNode()).Pool == 1 {
			hotIndexes = append(hotIndexes, index)
			r.writeRates[index] *= 3
		}
	}
	if r.runRounds(120); r.countMoves(ReasonPoolBalance) > 0 {
		t.Fatal("cells have left a pool after two minutes of load")
	}
	r.requireSettled()
	if load := r.getMaxUsage(dimensionLoad); load > 1.5 || r.countMoves(ReasonPoolBalance) > len(hotIndexes) {
		t.Errorf("a node has %.2f times the mean load; expected at most 1.5, after at most %d moves between pools", load, len(hotIndexes))
	}
}

func TestFullPoolPassesCellsToAnother(t *testing.T) {
	t.Parallel()
	r := newPooledRegion(t, 48, 8, 8, 8)
	full := r.listPoolNodes(1, "0")
	r.editView = func(*View) {
		for _, node := range full {
			r.states[node] = NodeState{IsLive: true, FreeMemoryBytes: int64(5-r.countReplicas(node)) * 100 << 20, FreeDiskBytes: 1 << 40}
		}
	}
	r.requireSettled()
	if slices.ContainsFunc(full, func(node directory.NodeID) bool { return r.countReplicas(node) > 5 }) {
		t.Error("a node still lacks memory")
	}
}

func TestRegionGrowsAndShrinks(t *testing.T) {
	t.Parallel()
	r := newPooledRegion(t, 400, 4, 4, 4)
	var active []directory.NodeID
	for _, node := range r.cluster.Nodes {
		active = append(active, node.ID)
	}
	for _, step := range []struct{ nodeCount, poolCount int }{{18, 1}, {21, 2}, {18, 2}, {78, 7}, {156, 13}, {129, 13}, {48, 4}, {15, 1}} {
		for len(active) < step.nodeCount {
			active = append(active, r.addNode(len(active)%3))
		}
		for _, node := range active[step.nodeCount:] {
			r.cluster.GetNode(node).Decommissioning = true
		}
		active = active[:step.nodeCount]
		r.requireSettled()
		if sizes := r.listPoolSizes(); len(sizes) != step.poolCount || r.getMaxUsage(dimensionReplicas) > 1.5 {
			t.Errorf("%+v: expected that many pools, and at most 1.5 times the mean replica count on a node", step)
		}
	}
	if slices.ContainsFunc(r.cluster.Nodes, func(node directory.Node) bool { return node.Pool != 0 }) {
		t.Error("a node of the undivided region has a pool other than 0")
	}
}

func TestPoolsSettleAfterRandomJoinsAndFailures(t *testing.T) {
	for seed, zoneSizes := range [][]int{{54, 53, 53}, {70, 60, 30}, {50, 40, 40, 20, 10}} {
		t.Run(fmt.Sprint(zoneSizes), func(t *testing.T) {
			t.Parallel()
			r := newPooledRegion(t, 400, zoneSizes...)
			r.random = rand.New(rand.NewPCG(uint64(seed), 3))
			r.setControlPlaneUsage(0.15)
			for range 120 {
				node := &r.cluster.Nodes[r.random.IntN(len(r.cluster.Nodes))]
				switch r.random.IntN(8) {
				case 0, 1, 2:
					r.addNode(r.random.IntN(len(zoneSizes)))
				case 3:
					r.states[node.ID] = NodeState{IsDead: true}
				case 4:
					node.Decommissioning = true
				case 5:
					r.states[node.ID] = liveState
				case 6:
					r.setSlow(node.ID, true)
					r.runRounds(2)
					r.setSlow(node.ID, false)
				default:
					r.balancer = Balancer{}
				}
				r.runRounds(r.random.IntN(6))
			}
			r.requireSettled()
			if sizes := r.listPoolSizes(); slices.Min(sizes) < 8 || slices.Max(sizes) > 18 {
				t.Errorf("the pools have %v nodes; expected 8 to 18", sizes)
			}
		})
	}
}
