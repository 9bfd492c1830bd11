package proxy

import (
	"testing"
	"time"
)

func TestLoadSwitchIgnoresCostOfItsOwnChanges(t *testing.T) {
	const threshold = 10
	var load int64
	var isApplied bool
	tested := loadSwitch{readLoad: func() int64 { return load }, threshold: threshold, apply: func(isBusy bool) {
		isApplied = isBusy
		load += threshold
	}}
	tested.resetSwitch()
	now := time.Now()
	for index, step := range []struct {
		elapsed        time.Duration
		addedLoad      int64
		expectedIsBusy bool
	}{
		{time.Second, threshold - 1, false},
		{time.Second, threshold, true},
		{idleDelay - 1, 0, true},
		{1, threshold - 1, false},
		{time.Second, 0, false},
	} {
		load += step.addedLoad
		now = now.Add(step.elapsed)
		if tested.updateSwitch(now); isApplied != step.expectedIsBusy {
			t.Errorf("after step %d, the applied isBusy is %t; expected %t", index, isApplied, step.expectedIsBusy)
		}
	}
}
