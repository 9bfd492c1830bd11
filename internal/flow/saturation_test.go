package flow

import (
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
