package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
)

func TestCatchUpCausesNoSaturationPenalty(t *testing.T) {
	_, _, returning, _ := startPair()
	comparison := flow.Comparison{
		Own:   flow.NodeReport{ID: 1, LoopDelay: 100 * time.Millisecond},
		Peers: []flow.NodeReport{{ID: 2, LoopDelay: time.Millisecond}, {ID: 3, LoopDelay: time.Millisecond}},
	}
	for _, returnPenalty := range []flow.Penalty{flow.MaxPenalty, 0} {
		returning.SetReturnPenalty(returnPenalty)
		for index := range 20 {
			returning.compareWithRegion(comparison, time.Duration(index)*time.Second)
		}
		if status := returning.GetSpeedStatus(); status.IsSaturated != (returnPenalty == 0) {
			t.Fatalf("IsSaturated is %t with a return penalty of %d", status.IsSaturated, returnPenalty)
		}
	}
}
