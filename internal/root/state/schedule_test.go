package state

import (
	"testing"
	"time"
)

func TestPinThatIsPlannedAfterTimeGapKeepsItsTTL(t *testing.T) {
	const hour = int64(time.Hour / time.Microsecond)
	const gapEnd = 5*hour + hour/2
	root := New(newDirectory(1))
	sealCutAt(t, root, 10)
	request := &ScheduleRequest{Schedule: Schedule{Name: "s", Period: hourly, TTL: 2 * time.Hour}}
	request.FirstPin, _ = request.Schedule.PlanPin(root.Time)
	applyNewChange(t, root, 10, Change{Retention: &RetentionChange{CreateSchedule: request}})
	applyEntry(t, root, EncodeTimeGapEntry(gapEnd, hour/2))
	for root.Schedules[0].NextTime <= gapEnd {
		planned, _ := root.Schedules[0].PlanPin(root.Schedules[0].NextTime)
		applyNewChange(t, root, gapEnd, Change{Retention: &RetentionChange{PlanPin: &planned}})
	}
	root = reloadState(t, root)
	for _, step := range []struct {
		now              int64
		expectedPinCount int
	}{{gapEnd + 2*hour - 1, 6}, {gapEnd + 2*hour, 1}, {8 * hour, 0}} {
		sealCutAt(t, root, step.now)
		assertEqual(t, "pin count", len(root.Pins), step.expectedPinCount)
	}
}
