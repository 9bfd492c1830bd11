package multiraft

import (
	"slices"
	"testing"
	"time"
)

// tickRecorder is the clock, the timer and the groups of a tickSlices.
type tickRecorder struct {
	tickSlices
	now, timerDeadline time.Duration
	groups, ticked     []*Group
}

func (r *tickRecorder) Reset(delay time.Duration) { r.timerDeadline = r.now + delay }
func (r *tickRecorder) Stop()                     { r.timerDeadline = 0 }
func (r *tickRecorder) IsSet() bool               { return r.timerDeadline != 0 }

func (r *tickRecorder) fireTimer(lateness time.Duration) {
	r.now = r.timerDeadline + lateness
	r.Stop()
	r.runDueSlices()
}

func (r *tickRecorder) requireTickedCount(t *testing.T, expectedCount int) {
	t.Helper()
	if !slices.Equal(r.ticked, r.groups[:expectedCount]) || r.IsSet() != (expectedCount < len(r.groups)) {
		t.Fatalf("%d groups have ticked at %v, and the timer's deadline is %v; expected the first %d of %d",
			len(r.ticked), r.now, r.timerDeadline, expectedCount, len(r.groups))
	}
}

func startRecordedTick(groupCount int, isDivided bool) *tickRecorder {
	r := new(tickRecorder)
	r.timer = r
	r.getNow = func() time.Duration { return r.now }
	r.tickGroup = func(group *Group, _ time.Duration) { r.ticked = append(r.ticked, group) }
	for range groupCount {
		r.groups = append(r.groups, new(Group))
	}
	r.startTick(r.groups, isDivided)
	return r
}

func TestUndividedTickSetsNoTimer(t *testing.T) {
	startRecordedTick(200, false).requireTickedCount(t, 200)
	startRecordedTick(minTickSliceGroups, true).requireTickedCount(t, minTickSliceGroups)
}

func TestDividedTickEndsBeforeTheNextTick(t *testing.T) {
	recorder := startRecordedTick(201, true)
	recorder.requireTickedCount(t, 11)
	for recorder.IsSet() && recorder.timerDeadline < tickInterval {
		recorder.fireTimer(0)
	}
	recorder.requireTickedCount(t, 201)
}

func TestLateLoopOmitsNoTickSlice(t *testing.T) {
	recorder := startRecordedTick(200, true)
	recorder.fireTimer(2 * tickSliceInterval)
	recorder.requireTickedCount(t, 40)
	recorder.finishTick()
	recorder.requireTickedCount(t, 200)
}
