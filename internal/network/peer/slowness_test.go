package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/platform/codec"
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

func TestCPUShortageIsShareOfLateTicks(t *testing.T) {
	var meter loopDelayMeter
	for range 100 {
		meter.sampleCPUShortage(3 * time.Millisecond)
		meter.sampleCPUShortage(time.Millisecond)
	}
	if shortage := meter.getCPUShortage(); (shortage - time.Second/2).Abs() > time.Second/20 {
		t.Fatalf("the shortage is %v per second; expected half", shortage)
	}
}

func TestPingOfEarlierReleaseHasUnknownCPUShortage(t *testing.T) {
	reader := codec.NewReader(codec.AppendInt(nil, int64(time.Second)))
	sentAt, shortage := readRepeatedFields(reader)
	if err := reader.Finish(); err != nil || sentAt != time.Second || shortage != 0 {
		t.Fatalf("sentAt is %v, the shortage %v and the error %v", sentAt, shortage, err)
	}
}
