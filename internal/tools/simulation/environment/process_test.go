package environment

import (
	"slices"
	"testing"
	"time"
)

func startProcess() (*Scheduler, *Process) {
	scheduler := NewScheduler(1)
	return scheduler, NewNetwork(scheduler).AddMachine("a").StartProcess()
}

func TestSchedulerOrdersByTimeAndThenBySchedule(t *testing.T) {
	scheduler := NewScheduler(1)
	random := scheduler.NewRandom()
	var order []int
	for index := range 1000 {
		delay := random.IntN(20)
		scheduler.Schedule(time.Duration(delay), func() { order = append(order, 1000*int(scheduler.GetTime())+index) })
	}
	requireEqual(t, "result of RunUntil", scheduler.RunUntil(time.Second, func() bool { return len(order) == 10 }), true)
	requireEqual(t, "event count", scheduler.GetEventCount(), 10)
	requireEqual(t, "result of RunUntil", scheduler.RunUntil(time.Second, func() bool { return false }), false)
	requireEqual(t, "time", scheduler.GetTime(), time.Second)
	requireEqual(t, "sortedness of all events", slices.IsSorted(order) && len(order) == 1000, true)
	requireEqual(t, "result of Step", scheduler.Step(), false)
}

func TestOnlyPoolsReorderTasks(t *testing.T) {
	for _, workerCount := range []int{1, 4} {
		scheduler, process := startProcess()
		pool := process.NewExecutor("pool", workerCount)
		var order, expected []int
		for index := range 1000 {
			expected = append(expected, index)
			pool.Post(func() { order = append(order, index) })
			scheduler.RunFor(time.Duration(index%20) * time.Microsecond)
		}
		scheduler.RunFor(time.Second)
		requireEqual(t, "preservation of order", slices.IsSorted(order), workerCount == 1)
		slices.Sort(order)
		requireEqual(t, "completeness", slices.Equal(order, expected), true)
	}
}

func TestDelayStallAndPause(t *testing.T) {
	scheduler, process := startProcess()
	process.SetExecutorDelay("wal", time.Second)
	wal, loop := process.NewExecutor("wal", 1), process.NewExecutor("loop", 1)
	var counts [2]int
	for range 10 {
		wal.Post(func() { counts[0]++ })
	}
	for index := range time.Duration(10) {
		loop.PostAfter(index*time.Second, func() { counts[1]++ })
	}
	verifyCounts := func(duration time.Duration, expected [2]int) {
		t.Helper()
		scheduler.RunFor(duration)
		requireEqual(t, "task counts", counts, expected)
	}
	verifyCounts(2500*time.Millisecond, [2]int{2, 3})
	process.SetExecutorStalled("wal", true)
	verifyCounts(2*time.Second, [2]int{2, 5})
	process.Pause()
	process.SetExecutorStalled("wal", false)
	process.SetExecutorDelay("wal", 0)
	verifyCounts(2*time.Second, [2]int{2, 5})
	process.Resume()
	verifyCounts(100*time.Millisecond, [2]int{10, 7})
	process.Kill()
	process.machine.StartProcess()
	verifyCounts(time.Minute, [2]int{10, 7})
}

func TestClockStepAffectsOnlyWallTime(t *testing.T) {
	scheduler, process := startProcess()
	start := process.GetElapsed()
	process.machine.StepClock(-time.Hour)
	scheduler.RunFor(time.Second)
	requireEqual(t, "elapsed time", process.GetElapsed()-start, time.Second)
	process.PowerLoss()
	requireEqual(t, "wall time", process.machine.StartProcess().GetWallTime(), InitialWallTime-3599_000_000)
}

func BenchmarkTask(b *testing.B) {
	scheduler, process := startProcess()
	for range 100 {
		loop := process.NewExecutor("loop", 1)
		var task func()
		task = func() { loop.Post(task) }
		task()
	}
	b.ReportAllocs()
	for b.Loop() {
		scheduler.Step()
	}
}
