package flow

import (
	"testing"
	"time"
)

func TestOverloadOnsetEndsAlthoughSaturationContinues(t *testing.T) {
	const duration, step = time.Minute, 10 * time.Millisecond
	for interval, expectedTime := range map[time.Duration]time.Duration{
		step:                   2 * time.Second,
		200 * time.Millisecond: 2 * time.Second,
		3 * time.Second:        duration / 10,
	} {
		var onset OverloadOnset
		var activeTime time.Duration
		for now := time.Duration(0); now < duration; now += step {
			if now%interval == 0 {
				onset.RecordSaturation(now)
			}
			if onset.IsActive(now) {
				activeTime += step
			}
		}
		if activeTime != expectedTime {
			t.Errorf("with saturation every %v, onsets lasted for %v; expected %v", interval, activeTime, expectedTime)
		}
	}
}
