package flow

import (
	"slices"
	"testing"
	"time"
)

func TestSaturationPenalty(t *testing.T) {
	// Each phase continues the previous one.
	phases := []struct {
		name                    string
		seconds                 int
		ownDelayMs, peerDelayMs int
		penalizedPeerCount      int
		expected                Penalty
	}{
		{"short queue in an idle region", 60, 10, 1, 0, 0},
		{"all nodes are busy", 60, 90, 30, 0, 0},
		{"a third of the region has a penalty", 60, 90, 5, 2, 0},
		{"headroom", 10, 5, 5, 0, 0},
		{"brief saturation", 4, 90, 5, 0, 0},
		{"lasting saturation", 3, 90, 5, 0, 2},
		{"relief without headroom", 120, 15, 5, 0, 2},
		{"saturation that no penalty ends", 60, 90, 5, 0, maxSaturationPenalty},
		{"headroom for one step", 35, 5, 5, 0, maxSaturationPenalty - 1},
		{"lasting headroom", 90, 5, 5, 0, 0},
		// These are the delays of the saturated node in the simulation's TestWeakNodeGivesUpPartOfItsLeaderships.
		{"lasting queue beside idle peers", 60, 15, 1, 0, maxSaturationPenalty},
	}
	var saturation Saturation
	var penalty Penalty
	for _, phase := range phases {
		peers := make([]NodeReport, 5)
		for index := range peers {
			peers[index].LoopDelay = time.Duration(phase.peerDelayMs) * time.Millisecond
			if index < phase.penalizedPeerCount {
				peers[index].Penalty = 1
			}
		}
		for range time.Duration(phase.seconds) * time.Second / ComparisonInterval {
			own := NodeReport{LoopDelay: time.Duration(phase.ownDelayMs) * time.Millisecond, Penalty: penalty}
			penalty = saturation.UpdatePenalty(Comparison{Own: own, Peers: peers})
		}
		if penalty != phase.expected {
			t.Fatalf("%s: the penalty is %d; expected %d", phase.name, penalty, phase.expected)
		}
	}
}

func TestStarvedNodeGivesUpAllItsWork(t *testing.T) {
	peers := make([]NodeReport, 11)
	for index := range peers {
		peers[index].LoopDelay = 2 * time.Millisecond
	}
	own := NodeReport{LoopDelay: 20 * time.Millisecond}
	comparison := Comparison{Own: own, Peers: peers, SchedulingDelay: 6 * time.Millisecond}
	var saturation Saturation
	withoutQueue := comparison
	withoutQueue.SchedulingDelay = 15 * time.Millisecond
	for range time.Minute / ComparisonInterval {
		saturation.UpdatePenalty(withoutQueue)
	}
	for second, expected := range []Penalty{0, 0, 1, 2, 3, 4, 5, 6, 7, MaxPenalty, MaxPenalty} {
		saturation.UpdatePenalty(comparison)
		if penalty := saturation.UpdatePenalty(comparison); penalty != expected {
			t.Fatalf("the penalty after %d s is %d; expected %d", second+1, penalty, expected)
		}
	}
	comparison = Comparison{Own: peers[0], Peers: peers}
	for range 32 * time.Second / ComparisonInterval {
		saturation.UpdatePenalty(comparison)
	}
	if saturation.penalty != 0 {
		t.Errorf("the penalty is %d, 32 s after the starvation", saturation.penalty)
	}
}

func TestOnlyThirdOfRegionGivesUpAllItsWork(t *testing.T) {
	reports := make([]NodeReport, 12)
	for index := range reports {
		reports[index] = NodeReport{ID: uint64(index), LoopDelay: time.Millisecond}
	}
	saturations := make([]Saturation, 5)
	for range time.Minute / ComparisonInterval {
		previous := slices.Clone(reports)
		for index := range saturations {
			own := &reports[index]
			own.LoopDelay = 50 * time.Millisecond
			peers := slices.Concat(previous[:index], previous[index+1:])
			comparison := Comparison{Own: *own, Peers: peers, SchedulingDelay: own.LoopDelay}
			own.Penalty = saturations[index].UpdatePenalty(comparison)
		}
	}
	if reports[3].Penalty != MaxPenalty || reports[4].Penalty != maxSaturationPenalty {
		t.Errorf("the fourth and the fifth node have penalties %d and %d", reports[3].Penalty, reports[4].Penalty)
	}
}
