package executor

import "time"

// Clock is the part of clock.Clock that aligned tasks need. Its time need not be valid.
type Clock interface {
	GetClusterTime() (now int64, isValid bool)
}

// GetAlignedDelay returns the time until cluster time is next phase past a multiple of interval.
// Periodic tasks that use it share their wake-ups, within a node and with the messages of its
// peers. The delay is at least an eighth of interval, so a small step of the clock repeats no run.
func GetAlignedDelay(clock Clock, interval, phase time.Duration) time.Duration {
	now, _ := clock.GetClusterTime()
	minDelay := interval / 8
	sincePhase := (time.Duration(now)*time.Microsecond + minDelay - phase) % interval
	return minDelay + interval - (sincePhase+interval)%interval
}

// RepeatAligned runs task on executor at the times that GetAlignedDelay gives.
func RepeatAligned(executor Executor, clock Clock, interval, phase time.Duration, task func()) {
	var run func()
	run = func() {
		task()
		executor.PostAfter(GetAlignedDelay(clock, interval, phase), run)
	}
	executor.PostAfter(GetAlignedDelay(clock, interval, phase), run)
}
