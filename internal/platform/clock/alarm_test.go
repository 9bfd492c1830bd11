package clock

import (
	"testing"
	"time"
)

func TestAlarmExpiresAfterItsLastDelayAndEndsWithClose(t *testing.T) {
	for name, newAlarm := range map[string]func() Alarm{"runtime": NewRuntimeAlarm, "kernel": NewKernelAlarm} {
		t.Run(name, func(t *testing.T) {
			alarm := newAlarm()
			for _, delay := range []time.Duration{2 * time.Millisecond, 0, -time.Second} {
				alarm.Set(time.Hour)
				setAt := time.Now()
				if alarm.Set(delay); !alarm.Wait() || time.Since(setAt) < delay {
					t.Fatalf("the wait for a delay of %v ended after %v", delay, time.Since(setAt))
				}
			}
			go alarm.Close()
			if alarm.Wait() {
				t.Fatal("an expiry was consumed twice")
			}
			alarm.Set(time.Hour)
			alarm.Close()
		})
	}
}
