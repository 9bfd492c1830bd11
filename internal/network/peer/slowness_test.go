package peer

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Release 0.5 sends the round trip, the time and the CPU shortage. It repeats any further fields in its pong.
func TestPingStartsWithFieldsOfRelease05(t *testing.T) {
	const now, shortage = time.Minute, time.Second / 4
	earlier := codec.AppendInt(codec.AppendInt(codec.AppendInt(nil, 0), int64(now)), int64(shortage))
	current := new(peerSpeed).appendPing(nil, flow.NodeReport{CPUShortage: shortage, UsualWait: time.Millisecond, Lateness: 0.5}, now)
	if string(current[:len(earlier)]) != string(earlier) {
		t.Fatalf("the ping is %x; expected the prefix %x", current, earlier)
	}
	expected := pingFields{sentAt: now, cpuShortage: shortage, pongLateness: flow.UnknownLateness, acknowledgementLateness: flow.UnknownLateness}
	for _, ping := range [][]byte{earlier, current} {
		reader := codec.NewReader(ping)
		reader.ReadInt()
		if fields := readRepeatedFields(reader); fields != expected || reader.Finish() != nil {
			t.Errorf("the ping %x has %+v and the error %v; expected %+v", ping, fields, reader.Finish(), expected)
		}
		expected.usualWait, expected.lateness = time.Millisecond, 0.5
	}
}

func TestCatchUpCausesNoPenalty(t *testing.T) {
	_, _, returning, _ := startPair()
	comparison := flow.Comparison{Own: flow.NodeReport{ID: 1, Lateness: 1}, Peers: []flow.NodeReport{{ID: 2}, {ID: 3}}}
	for _, returnPenalty := range []flow.Penalty{flow.MaxPenalty, 0} {
		returning.SetReturnPenalty(returnPenalty)
		for index := range 20 {
			returning.updateSpeedStatus(comparison, time.Duration(index)*time.Second)
		}
		if status := returning.GetSpeedStatus(); status.Penalty != flow.MaxPenalty-returnPenalty {
			t.Fatalf("the penalty is %d with a return penalty of %d", status.Penalty, returnPenalty)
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
	fields := readRepeatedFields(reader)
	sentAt, shortage := fields.sentAt, fields.cpuShortage
	if err := reader.Finish(); err != nil || sentAt != time.Second || shortage != 0 {
		t.Fatalf("sentAt is %v, the shortage %v and the error %v", sentAt, shortage, err)
	}
}

// The Lateness that the peers report outlasts its cause, and is constant between their pings.
func TestSlowCauseRemainsWhileLatenessDecays(t *testing.T) {
	_, _, slow, _ := startPair()
	var now time.Duration
	requireCause := func(expected flow.SlowCause, cpuShortage time.Duration, latenessByTick ...flow.Lateness) {
		t.Helper()
		for _, lateness := range latenessByTick {
			now += 50 * time.Millisecond
			slow.updateSpeedStatus(flow.Comparison{
				Own:   flow.NodeReport{ID: 1, Lateness: lateness, CPUShortage: cpuShortage},
				Peers: []flow.NodeReport{{ID: 2, CPUShortage: 1}, {ID: 3, CPUShortage: 1}},
			}, now)
			if cause := slow.GetSpeedStatus().Cause; cause != expected {
				t.Fatalf("the cause is %q at %v, with a lateness of %v; expected %q", cause, now, lateness, expected)
			}
		}
	}
	requireCause(flow.SlowCPU, time.Second/2, 0.5, 0.6)
	requireCause(flow.SlowCPU, 1, 0.5, 0.5, 0.4, 0.4)
	requireCause(flow.SlowLink, 1, 0.5, 0.5)
	requireCause(flow.SlowCPU, time.Second/2, 0.5)
}
