package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
)

func TestOnlyLongQueueOrDemotionEvictsWideGroups(t *testing.T) {
	for _, test := range []struct {
		penalty               flow.Penalty
		loopDelay             time.Duration
		isSaturated, expected bool
	}{
		{flow.MaxPenalty - 1, time.Second, true, false},
		{flow.MaxPenalty, 30 * time.Millisecond, true, false},
		{flow.MaxPenalty, 100 * time.Millisecond, true, true},
		{flow.MaxPenalty, 0, false, true},
	} {
		report := flow.NodeReport{Penalty: test.penalty, LoopDelay: test.loopDelay}
		status := SpeedStatus{NodeReport: report, IsSaturated: test.isSaturated, MedianLoopDelay: 2 * time.Millisecond}
		if actual := status.EvictsWideGroups(); actual != test.expected {
			t.Errorf("EvictsWideGroups is %t for %+v", actual, status)
		}
	}
}
