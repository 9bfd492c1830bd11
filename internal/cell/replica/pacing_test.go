package replica

import (
	"testing"
	"time"
)

func TestWriteIntervalLengthensOnlyBusyLoops(t *testing.T) {
	pacing := Pacing{Interval: 2 * time.Millisecond, MinRate: 1000}
	for name, test := range map[string]struct {
		writesPerSecond         int
		writeInterval, expected time.Duration
	}{
		"idle loop on a slow network": {999, 8 * time.Millisecond, 0},
		"busy loop on a fast network": {1000, time.Millisecond, pacing.Interval},
		"busy loop on a slow network": {1000, 8 * time.Millisecond, 8 * time.Millisecond},
	} {
		loop := newEventLoop(nil, NewManager(Config{
			WritePacing:      pacing,
			GetWriteInterval: func() time.Duration { return test.writeInterval },
		}))
		if actual := loop.writes.pacer.recordBatch(time.Second, test.writesPerSecond); actual != test.expected {
			t.Errorf("%s: the interval is %v, expected %v", name, actual, test.expected)
		}
	}
}
