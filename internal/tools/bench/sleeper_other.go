//go:build !linux

package bench

import "time"

// sleeper has the precision of the timers of the Go runtime.
type sleeper struct{}

func newSleeper(bool) *sleeper { return new(sleeper) }

func (*sleeper) sleepFor(delay time.Duration) { time.Sleep(delay) }

func (*sleeper) closeTimer() {}
