package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// PlanRound runs both steps of a round.
func (b *Balancer) PlanRound(view *View) Plan {
	repairs, planRest := b.PlanRepairs(view)
	plan := planRest()
	plan.Moves = slices.Concat(repairs, plan.Moves)
	return plan
}

// A round surveys less than a third of the cells of this region.
const largeNodeCount, largeCellCount = 165, 4000

func TestLargeRegionSpreadsHotCellsThatMostSurveysMiss(t *testing.T) {
	region := newTestRegion(t, largeNodeCount, largeCellCount)
	hotLeader := region.cluster.Cells[largeCellCount-1].Membership.Voters[0].GetNode()
	for index := largeCellCount * 3 / 4; index < largeCellCount; index++ {
		if region.cluster.Cells[index].Membership.Voters[0].GetNode() == hotLeader {
			region.writeRates[index] *= 8
		}
	}
	getRelativeLoad := func() float64 {
		node := region.buildFinalModel().nodesByID[hotLeader]
		return node.usage[dimensionLoad] / node.scale[dimensionLoad]
	}
	initialLoad := getRelativeLoad()
	region.runRounds(2 * imbalanceRoundCount)
	if finalLoad := getRelativeLoad(); initialLoad < 1.5 || finalLoad > 1+startTolerance {
		t.Fatalf("the load of node %d went from %.2f to %.2f times the mean", hotLeader, initialLoad, finalLoad)
	}
}

func TestImbalanceLastsUntilAllCellsAreSurveyed(t *testing.T) {
	var timer imbalanceTimer
	for roundIndex := range imbalanceRoundCount {
		timer.addRound(roundIndex%4 == 0, 25, 100)
	}
	if !timer.isDue() {
		t.Fatal("an imbalance in a quarter of the cells is not due")
	}
	for range 4 {
		timer.addRound(false, 25, 100)
	}
	if timer.isDue() {
		t.Fatal("an imbalance is due after all cells were found balanced")
	}
}

func TestRepairsCoverCellsOutsideTheSurvey(t *testing.T) {
	region := newTestRegion(t, largeNodeCount, largeCellCount)
	last := &region.cluster.Cells[largeCellCount-1]
	voters := directory.ListNodes(last.Membership.Voters)
	voters[2] = region.addNode(int(voters[2]-1) % 3)
	last.Membership = newMembership(voters, nil)
	region.states[voters[2]] = NodeState{IsDead: true}
	region.runRounds(1)
	if len(region.moves) != 1 || region.moves[0].Cell != last.ID || region.moves[0].Reason != ReasonDeadNode {
		t.Fatalf("the first round has the moves %+v; expected the repair of cell %d", region.moves, last.ID)
	}
}

func TestBalancerAvoidsRootReplicas(t *testing.T) {
	cluster := newTestRegion(t, 5, 1).cluster
	expected := []directory.NodeID{4, 5, 1, 2, 3}
	if actual := ListBalancerCandidates(cluster, "r"); !slices.Equal(actual, expected) {
		t.Errorf("the candidates are %v; expected %v", actual, expected)
	}
}

// BenchmarkLargeRegionRounds reports the longest of 25 rounds, including the work of testRegion.
func BenchmarkLargeRegionRounds(b *testing.B) {
	for name, prepareRegion := range map[string]func(*testRegion){
		"even": func(*testRegion) {},
		"skewed": func(region *testRegion) {
			for index := 0; index < largeCellCount; index += 37 {
				region.writeRates[index] *= 10
			}
		},
		"dead-zone": func(region *testRegion) {
			for id := directory.NodeID(3); id < largeNodeCount; id += 3 {
				region.states[id] = NodeState{IsDead: true}
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			var longest time.Duration
			for b.Loop() {
				region := newTestRegion(b, largeNodeCount, largeCellCount)
				prepareRegion(region)
				for range 25 {
					start := time.Now()
					region.runRounds(1)
					longest = max(longest, time.Since(start))
				}
			}
			b.ReportMetric(1000*longest.Seconds(), "ms/longest-round")
		})
	}
}
