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

func TestStarvationPenalty(t *testing.T) {
	// Each phase continues the previous one. The scheduling delay is 15 ms.
	phases := []struct {
		name                          string
		seconds                       int
		ownDelayMs, peerDelayMs       int
		ownShortageMs, peerShortageMs int
		expected                      Penalty
	}{
		{"shortage without a queue", 60, 20, 2, 500, 50, 0},
		{"equal shortage of all nodes", 60, 90, 60, 500, 400, 0},
		{"smaller shortage of most nodes", 60, 90, 60, 1000, 500, 0},
		{"no shortage", 1, 2, 2, 50, 50, 0},
		{"brief short queue", 1, 21, 2, 500, 50, 0},
		{"lasting short queue", 2, 21, 2, 500, 50, 2},
		{"short queue that no penalty ends", 4, 21, 2, 500, 50, MaxPenalty},
		{"longer queues of the peers", 120, 30, 220, 500, 50, MaxPenalty},
		{"smaller shortage without a queue", 120, 5, 2, 250, 50, MaxPenalty},
		{"end of the shortage", 32, 2, 2, 50, 50, 0},
		{"long queues of all nodes", 1, 200, 220, 500, 50, 6},
	}
	newReport := func(delayMs, shortageMs int) NodeReport {
		return NodeReport{
			LoopDelay:   time.Duration(delayMs) * time.Millisecond,
			CPUShortage: time.Duration(shortageMs) * time.Millisecond,
		}
	}
	var saturation Saturation
	for _, phase := range phases {
		comparison := Comparison{
			Own:             newReport(phase.ownDelayMs, phase.ownShortageMs),
			Peers:           slices.Repeat([]NodeReport{newReport(phase.peerDelayMs, phase.peerShortageMs)}, 11),
			SchedulingDelay: 15 * time.Millisecond,
		}
		for range time.Duration(phase.seconds) * time.Second / ComparisonInterval {
			saturation.UpdatePenalty(comparison)
		}
		if saturation.penalty != phase.expected {
			t.Fatalf("%s: the penalty is %d; expected %d", phase.name, saturation.penalty, phase.expected)
		}
	}
}

func TestOnlyThirdOfRegionGivesUpAllItsWork(t *testing.T) {
	reports := make([]NodeReport, 12)
	for index := range reports {
		reports[index] = NodeReport{ID: uint64(index), LoopDelay: time.Millisecond, CPUShortage: time.Millisecond}
	}
	saturations := make([]Saturation, 5)
	for range time.Minute / ComparisonInterval {
		previous := slices.Clone(reports)
		for index := range saturations {
			own := &reports[index]
			own.LoopDelay = 50 * time.Millisecond
			own.CPUShortage = time.Second / 2
			peers := slices.Concat(previous[:index], previous[index+1:])
			comparison := Comparison{Own: *own, Peers: peers, SchedulingDelay: own.LoopDelay}
			own.Penalty = saturations[index].UpdatePenalty(comparison)
		}
	}
	if reports[3].Penalty != MaxPenalty || reports[4].Penalty != maxSaturationPenalty {
		t.Errorf("the fourth and the fifth node have penalties %d and %d", reports[3].Penalty, reports[4].Penalty)
	}
}
