package recovery

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root"
)

func TestPinLossNamesOnlyPinsRetainedAheadOfSource(t *testing.T) {
	for retentionIndex, expectedCount := range map[uint64]int{9: 0, 10: 0, 11: 1} {
		surveyed := &survey{reports: map[directory.NodeID]*nodeReport{
			1: {Pins: pinReport{Log: root.PinLog{Index: 10}}},
			2: {Pins: pinReport{Retained: []string{"audit"}, RetentionIndex: retentionIndex}},
		}}
		var source replicaReport
		source.ID = directory.NewReplicaID(1, 1)
		loss := surveyed.planPinLoss(&source, 1)
		if len(loss.Pins) != expectedCount {
			t.Errorf("retention index %d gives the pins %q, expected %d", retentionIndex, loss.Pins, expectedCount)
		}
	}
}
