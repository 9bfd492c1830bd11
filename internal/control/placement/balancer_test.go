package placement

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// testRegion runs a Balancer on a region in which each step of a move takes one round.
type testRegion struct {
	t        testing.TB
	balancer Balancer
	cluster  *directory.Directory
	states   map[directory.NodeID]NodeState
	// writeRates are those of the cells. Each round multiplies them by a factor within noise of 1.
	writeRates []float64
	noise      float64
	random     *rand.Rand
	// editView, if set, changes the input of each round.
	editView   func(*View)
	roundCount int
	moves      []Move
	// copiedBytes sums the MemoryBytes of the replicas that have moved.
	copiedBytes int64
	// copyCount counts those replicas, and repeatedCopyCount the ones that an earlier move had created.
	copyCount, repeatedCopyCount int
	poolChangeCount              int
}

func newTestRegion(t testing.TB, nodeCount, cellCount int) *testRegion {
	r := &testRegion{t: t, states: make(map[directory.NodeID]NodeState), random: rand.New(rand.NewPCG(1, 1))}
	var nodes []*cutlinev1.NodeIdentity
	for index := range nodeCount {
		name := fmt.Sprintf("n%03d", index)
		nodes = append(nodes, &cutlinev1.NodeIdentity{Name: name, Region: "r", Zone: fmt.Sprint(index % 3), DiskId: name, PeerAddress: name + ":1", ClientAddress: name + ":2"})
		r.states[directory.NodeID(index+1)] = liveState
	}
	layout := Layout{Rules: []directory.Rule{{Region: "r", ReplicaCount: 3}}, Retention: time.Hour}
	for index := range cellCount {
		if r.writeRates = append(r.writeRates, 1000); index > 0 {
			layout.SplitKeys = append(layout.SplitKeys, fmt.Appendf(nil, "%05d", index))
		}
	}
	var err error
	if r.cluster, err = BuildDirectory("test", nodes, layout); err != nil {
		t.Fatal(err)
	}
	return r
}

var liveState = NodeState{IsLive: true, FreeMemoryBytes: 1 << 40, FreeDiskBytes: 1 << 40}

func (r *testRegion) addNode(zone int) directory.NodeID {
	id := directory.NodeID(len(r.cluster.Nodes) + 1)
	added := directory.Node{ID: id, Name: fmt.Sprint("added", id), Region: "r", Zone: fmt.Sprint(zone), ClientAddress: fmt.Sprint(id)}
	added.Pool = policy.SelectJoinPool(r.cluster, &added)
	r.cluster.Nodes = append(r.cluster.Nodes, added)
	r.states[id] = liveState
	return id
}

// runRounds returns the number of moves. It requires distinct zones and a bounded number of copies.
func (r *testRegion) runRounds(roundCount int) (moveCount int) {
	for range roundCount {
		view := &View{Directory: r.cluster, Region: "r", Nodes: r.states}
		for index := range r.cluster.Cells {
			cell := &r.cluster.Cells[index]
			if cell.Membership.IsChanging() {
				cell.Membership = cell.Membership.AdvanceChange()
			}
			rate := r.writeRates[index] * (1 + r.noise*(2*r.random.Float64()-1))
			view.Cells = append(view.Cells, CellState{
				ID: cell.ID, Range: cell.Range, Membership: cell.Membership, Leader: cell.Membership.Voters[0].GetNode(), IsCaughtUp: true,
				WriteRate: rate, ReadRate: 6 * rate, MemoryBytes: 100 << 20, DiskBytes: 200 << 20,
			})
		}
		if r.editView != nil {
			r.editView(view)
		}
		r.roundCount++
		copyCounts := make(map[directory.NodeID]int)
		plan := r.balancer.PlanRound(view)
		for _, change := range plan.PoolChanges {
			r.cluster.GetNode(change.Node).Pool = change.To
		}
		r.poolChangeCount += len(plan.PoolChanges)
		for _, move := range plan.Moves {
			cell := r.cluster.FindCellByID(move.Cell)
			if countZones(r.cluster, move.Voters) != 3 || move.Generation != cell.Membership.Generation || cell.Membership.IsChanging() {
				r.t.Fatalf("move %+v does not fit membership %v, or gives up a zone", move, cell.Membership)
			}
			for _, voter := range cell.Membership.Voters {
				if !slices.Contains(move.Voters, voter.GetNode()) {
					r.copyCount++
					if voter.GetGeneration() > 1 {
						r.repeatedCopyCount++
					}
				}
			}
			cell.Membership = cell.Membership.BeginChange(move.Voters, nil)
			r.moves = append(r.moves, move)
			for _, learner := range cell.Membership.Learners {
				r.copiedBytes += view.Cells[cell.ID-directory.FirstCellID].MemoryBytes
				if copyCounts[learner.GetNode()]++; copyCounts[learner.GetNode()] > maxRepairCount {
					r.t.Fatalf("node %d receives more than %d copies", learner.GetNode(), maxRepairCount)
				}
			}
			moveCount++
		}
	}
	return moveCount
}

func (r *testRegion) buildFinalModel() *regionModel {
	view := &View{Directory: r.cluster, Region: "r", Nodes: r.states}
	for index, cell := range r.cluster.Cells {
		view.Cells = append(view.Cells, CellState{Membership: cell.Membership, WriteRate: r.writeRates[index], ReadRate: 6 * r.writeRates[index]})
	}
	return buildModel(view, getReportedUsage)
}

func getReportedUsage(cell *CellState) cellEstimate {
	rates := cellRates{read: cell.ReadRate, write: cell.WriteRate}
	return cellEstimate{size: cellSize{cell.MemoryBytes, cell.DiskBytes}, sustained: rates, latest: rates}
}

func (r *testRegion) getLoadDeviation() (deviation float64) {
	for _, node := range r.buildFinalModel().nodes {
		deviation = max(deviation, math.Abs(node.usage[dimensionLoad]/node.scale[dimensionLoad]-1))
	}
	return deviation
}

func TestBalancedRegionIsLeftAlone(t *testing.T) {
	for _, shape := range [][2]int{{3, 3}, {3, 96}, {6, 12}, {6, 96}, {12, 96}, {30, 240}} {
		r := newTestRegion(t, shape[0], shape[1])
		r.noise = 0.5
		moveCount := r.runRounds(100)
		// A burst is shorter than the time that an imbalance must last.
		r.writeRates[0] *= 3
		moveCount += r.runRounds(3)
		r.writeRates[0] /= 3
		if moveCount += r.runRounds(100); moveCount != 0 {
			t.Errorf("%d nodes with %d cells had %d moves", shape[0], shape[1], moveCount)
		}
	}
}

func TestGrowthConvergesWithoutOscillation(t *testing.T) {
	for _, shape := range [][2]int{{6, 96}, {30, 600}} {
		nodeCount, cellCount := shape[0], shape[1]
		r := newTestRegion(t, nodeCount, cellCount)
		r.noise = 0.3
		for index := range r.writeRates {
			r.writeRates[index] = 500 * math.Exp(r.random.NormFloat64()/2)
		}
		for index := range nodeCount {
			r.addNode(index % 3)
		}
		moveCount := r.runRounds(90)
		// A new balancer takes over.
		r.balancer = Balancer{}
		lateMoveCount, peerCount := r.runRounds(100), 0
		for _, node := range r.buildFinalModel().nodes {
			peerCount += len(node.sharedCellCounts) - 1
		}
		meanPeerCount := float64(peerCount) / float64(2*nodeCount)
		t.Logf("%d nodes: %d moves, load deviation %.2f, %.1f peers", 2*nodeCount, moveCount, r.getLoadDeviation(), meanPeerCount)
		// Half of the replicas must move.
		if moveCount > 2*cellCount || lateMoveCount != 0 || r.getLoadDeviation() > 0.15 || meanPeerCount > 16 {
			t.Errorf("%d nodes: expected at most %d moves and none later, got %d and %d; or the deviation or the peers are too high", 2*nodeCount, 2*cellCount, moveCount, lateMoveCount)
		}
	}
}

// All cells cool down at once here.
func TestSmallRegionFillsAddedNodes(t *testing.T) {
	r := newTestRegion(t, 3, 6)
	for zone := range 3 {
		r.addNode(zone)
	}
	r.runRounds(imbalanceRoundCount + cooldownRoundCount + 3)
	for _, node := range r.buildFinalModel().nodes {
		if replicaCount := node.usage[dimensionReplicas]; replicaCount < 2 {
			t.Errorf("node %d has %v of 18 replicas", node.ID, replicaCount)
		}
	}
}

func TestLeadersOfHotCellsSpread(t *testing.T) {
	r := newTestRegion(t, 3, 24)
	for index, cell := range r.cluster.Cells {
		if cell.Membership.Voters[0].GetNode() == 1 {
			r.writeRates[index] *= 30
		}
	}
	before := r.getLoadDeviation()
	if r.runRounds(60); r.getLoadDeviation() > before/2 || r.runRounds(200) != 0 {
		t.Fatalf("the load deviation went from %.2f to %.2f, or the moves did not end", before, r.getLoadDeviation())
	}
}

func TestDeadNodeIsReplacedOnlyInAZoneOfItsOwn(t *testing.T) {
	r := newTestRegion(t, 3, 30)
	r.addNode(0)
	r.states[3] = NodeState{IsDead: true}
	if moveCount := r.runRounds(30); moveCount != 0 {
		t.Fatalf("%d cells moved while their zone had no live node", moveCount)
	}
	added := r.addNode(2)
	r.states[3] = NodeState{}
	if moveCount := r.runRounds(30); moveCount != 0 {
		t.Fatalf("%d cells moved before the replacement delay", moveCount)
	}
	r.states[3], r.states[added] = NodeState{IsDead: true}, NodeState{IsLive: true}
	if moveCount := r.runRounds(5); moveCount != 0 {
		t.Fatalf("%d cells moved to a node without space", moveCount)
	}
	r.states[added] = liveState
	if r.runRounds(14); slices.ContainsFunc(r.cluster.Cells, func(cell directory.Cell) bool { return cell.Membership.HasNode(3) }) {
		t.Fatal("the dead node still has a replica")
	}
}

func TestFullNodeGivesUpReplicas(t *testing.T) {
	r := newTestRegion(t, 6, 12)
	r.states[1] = NodeState{IsLive: true, FreeMemoryBytes: -1}
	before := r.buildFinalModel().nodes[0].usage[dimensionReplicas]
	if r.runRounds(1); r.buildFinalModel().nodes[0].usage[dimensionReplicas] != before-1 {
		t.Fatal("the full node did not give up exactly one replica")
	}
}

func TestClientsAreRedirectedToIdleNodes(t *testing.T) {
	r := newTestRegion(t, 3, 3)
	added := r.addNode(0)
	for id := range directory.NodeID(3) {
		r.states[id+1] = NodeState{IsLive: true, ClientRate: 4000}
	}
	var redirects []Redirect
	for range 2 * clientWindowRoundCount {
		if len(redirects) > 0 {
			t.Fatal("clients were redirected before the end of the second window")
		}
		redirects = r.balancer.PlanRound(&View{Directory: r.cluster, Region: "r", Nodes: r.states}).Redirects
	}
	if endpoint := fmt.Sprint(added); !slices.Equal(redirects, []Redirect{{1, 1000, endpoint}, {2, 1000, endpoint}, {3, 1000, endpoint}}) {
		t.Fatalf("the redirects are %v", redirects)
	}
}

func TestRootKeepsItsZones(t *testing.T) {
	r := newTestRegion(t, 3, 1)
	r.addNode(0)
	isLost := func(node directory.NodeID) bool { return node == 3 }
	if voters, _ := PlanRoot(r.cluster, r.cluster.Root, isLost); voters != nil {
		t.Fatalf("the root moves to %v, which lack the zone of the lost node", voters)
	}
	added := r.addNode(2)
	if voters, _ := PlanRoot(r.cluster, r.cluster.Root, isLost); !slices.Equal(voters, []directory.NodeID{1, 2, added}) {
		t.Fatalf("the root moves to %v; expected node %d in place of node 3", voters, added)
	}
}

// Disks are lost at random, also those of joining replicas.
func TestReplacementsConverge(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		voterCount, learnerCount := 3+2*random.IntN(2), random.IntN(2)
		cluster := &directory.Directory{}
		addNode := func(name string) directory.NodeID {
			cluster.Nodes = append(cluster.Nodes, directory.Node{ID: directory.NodeID(len(cluster.Nodes) + 1), Name: name})
			return directory.NodeID(len(cluster.Nodes))
		}
		var nodes []directory.NodeID
		for index := range voterCount + learnerCount {
			nodes = append(nodes, addNode(fmt.Sprint(index)))
		}
		current := newMembership(nodes[:voterCount], nodes[voterCount:])
		isRetired := func(replica directory.ReplicaID) bool { return cluster.GetNode(replica.GetNode()).Retired }
		for step := range 100 {
			if step < 20 && random.IntN(5) == 0 {
				lost := cluster.FindNodeByName(fmt.Sprint(random.IntN(len(nodes))))
				lost.Retired = true
				addNode(lost.Name)
			}
			voters, learners := policy.PlanReplacement(cluster, current, func(directory.NodeID) bool { return step >= 40 || random.IntN(2) == 0 })
			switch {
			case current.IsChanging() && !current.IsJoint() && slices.ContainsFunc(current.ListJoining(), isRetired):
				current = current.CancelChange()
			case current.IsChanging():
				current = current.AdvanceChange()
			case voters != nil:
				current = current.BeginChange(voters, learners)
			}
			if len(current.Voters) != voterCount {
				t.Fatalf("seed %d: membership %v does not have %d voters", seed, current, voterCount)
			}
		}
		if len(current.Learners) != learnerCount || slices.ContainsFunc(current.ListReplicas(), isRetired) {
			t.Fatalf("seed %d: the final membership is %v, with nodes %+v", seed, current, cluster.Nodes)
		}
	}
}
