package environment

import (
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
)

func requireBetween[Number ~int | ~int64](t *testing.T, description string, actual, low, high Number) {
	t.Helper()
	if actual < low || actual > high {
		t.Fatalf("%s is %v; expected %v to %v", description, actual, low, high)
	}
}

// repeatTask keeps a new event loop busy with task, and returns the number of its runs.
func repeatTask(process *Process, name string, task func()) *int {
	loop := process.NewExecutor(name, 1)
	runCount := new(int)
	var run func()
	run = func() {
		*runCount++
		loop.Post(run)
		task()
	}
	loop.Post(run)
	return runCount
}

func TestTaskCostBoundsThroughput(t *testing.T) {
	for _, test := range []struct{ coreCount, loopCount, expectedRunCount int }{
		{coreCount: 1, loopCount: 1, expectedRunCount: 1000},
		{coreCount: 4, loopCount: 1, expectedRunCount: 1000},
		{coreCount: 1, loopCount: 4, expectedRunCount: 250},
		{coreCount: 2, loopCount: 4, expectedRunCount: 500},
	} {
		scheduler, process := startProcess()
		process.machine.SetCPU(CPU{CoreCount: test.coreCount, TaskCost: time.Millisecond})
		var runCounts []*int
		for range test.loopCount {
			runCounts = append(runCounts, repeatTask(process, "loop", func() {}))
		}
		scheduler.RunFor(time.Second)
		for _, runCount := range runCounts {
			requireBetween(t, "the run count of a loop", *runCount, test.expectedRunCount-3, test.expectedRunCount+3)
		}
	}
}

func TestShareDivisorLowersPriority(t *testing.T) {
	scheduler, process := startProcess()
	process.machine.SetCPU(CPU{TaskCost: time.Millisecond, ShareDivisors: map[string]int{"merge": 9}})
	mergeCount := repeatTask(process, "merge", func() {})
	scheduler.RunFor(time.Second)
	requireBetween(t, "the merge count on an idle machine", *mergeCount, 997, 1001)
	loopCount := repeatTask(process, "loop", func() {})
	scheduler.RunFor(time.Second)
	requireBetween(t, "the run count of the loop", *loopCount, 897, 903)
}

func TestPeriodicStopsHoldTasksAndMessages(t *testing.T) {
	c := startConnectedCluster()
	startAt := c.scheduler.GetTime()
	slow := CPU{TaskCost: time.Millisecond, StopDuration: 85 * time.Millisecond, StopPeriod: 100 * time.Millisecond}
	c.machines[2].SetCPU(slow)
	runCount := repeatTask(c.processes[2], "loop", func() {
		phase := c.scheduler.GetTime() % slow.StopPeriod
		requireBetween(t, "the phase of a task", phase, slow.StopDuration, slow.StopPeriod)
	})
	c.sendMessage(1, 2, "held")
	c.scheduler.RunUntil(time.Second, func() bool { return len(c.events) > 0 })
	requireBetween(t, "the time of the delivery", c.scheduler.GetTime()-startAt, slow.StopDuration, 86*time.Millisecond)
	c.scheduler.RunFor(startAt + time.Second - c.scheduler.GetTime())
	requireBetween(t, "the run count", *runCount, 148, 150)

	c.processes[2].Pause()
	c.sendMessage(1, 2, "paused")
	c.requireEvents(t, "1>2:held")
	c.processes[2].Resume()
	c.requireEvents(t, "1>2:paused")
	c.processes[2].Kill()
	c.scheduler.RunFor(time.Second)
	requireBetween(t, "the run count after two running seconds", *runCount, 297, 300)
}

func TestDiskAndCPUBoundWriters(t *testing.T) {
	const writeBytes = 10_000
	for name, test := range map[string]struct {
		speed            DiskSpeed
		cpu              CPU
		expectedRunCount int
	}{
		"syncs overlap":      {speed: DiskSpeed{SyncLatency: 10 * time.Millisecond}, expectedRunCount: 100},
		"the rate is shared": {speed: DiskSpeed{BytesPerSecond: 100 * writeBytes}, expectedRunCount: 50},
		"bytes cost CPU":     {cpu: CPU{BytesPerSecond: 40 * writeBytes}, expectedRunCount: 20},
	} {
		t.Run(name, func(t *testing.T) {
			scheduler, process := startProcess()
			process.machine.SetDiskSpeed(test.speed)
			process.machine.SetCPU(test.cpu)
			var runCounts []*int
			for _, path := range []string{"wal", "flush"} {
				file, err := process.GetFileSystem().Create(path)
				requireEqual(t, "the error of Create", err, nil)
				runCounts = append(runCounts, repeatTask(process, path, func() {
					_, err := file.Write(make([]byte, writeBytes))
					requireEqual(t, "the error of Write", err, nil)
					requireEqual(t, "the error of Sync", file.Sync(), nil)
				}))
			}
			scheduler.RunFor(time.Second)
			for _, runCount := range runCounts {
				requireBetween(t, "the write count", *runCount, test.expectedRunCount-1, test.expectedRunCount+1)
			}
		})
	}
}

// sendMebibytes sends messageCount messages of 1 MiB, and returns how many were accepted.
func (c *cluster) sendMebibytes(from, to directory.NodeID, lane transport.Lane, messageCount int) (acceptedCount int) {
	body := make([]byte, 1<<20)
	for range messageCount {
		if c.processes[from].GetNetwork().Send(to, transport.Route{Lane: lane}, nil, body) {
			acceptedCount++
		}
	}
	return acceptedCount
}

func TestBandwidthIsSharedPerMachineAndDirection(t *testing.T) {
	for name, test := range map[string]struct {
		flows    [][2]directory.NodeID
		expected time.Duration
	}{
		"to two peers":    {[][2]directory.NodeID{{1, 2}, {1, 3}}, 2 * time.Second},
		"from two peers":  {[][2]directory.NodeID{{2, 1}, {3, 1}}, 2 * time.Second},
		"both directions": {[][2]directory.NodeID{{1, 2}, {2, 1}}, time.Second},
		"other machines":  {[][2]directory.NodeID{{2, 3}, {3, 2}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(1)
			c.machines[1].SetBandwidth(2 << 20)
			for _, flow := range test.flows {
				c.sendMebibytes(flow[0], flow[1], transport.LaneControl, 2)
			}
			c.scheduler.RunUntil(time.Minute, func() bool { return len(c.events) == 4 })
			requireBetween(t, "the transfer time", c.scheduler.GetTime(), test.expected, test.expected+time.Millisecond)
		})
	}
}

func TestFullLaneRefusesAndDelaysNoHigherLane(t *testing.T) {
	for _, fullLane := range []transport.Lane{transport.LaneControl, transport.LaneBulk} {
		c := startCluster(1)
		c.machines[1].SetBandwidth(10 << 20)
		// One frame is in transit, and the queue holds less than 32 MiB.
		acceptedCount := c.sendMebibytes(1, 2, fullLane, 1)
		c.scheduler.RunFor(10 * time.Millisecond)
		acceptedCount += c.sendMebibytes(1, 2, fullLane, 39)
		requireEqual(t, "the number of accepted messages", acceptedCount, 32)
		isSent := c.processes[1].GetNetwork().Send(2, transport.Route{Lane: transport.LaneLiveness}, nil, []byte("ping"))
		requireEqual(t, "the result of Send", isSent, true)
		c.scheduler.RunUntil(time.Minute, func() bool {
			return len(c.events) > 0 && strings.HasSuffix(c.events[len(c.events)-1], "ping")
		})
		// The ping waits for the frame in transit.
		requireBetween(t, "the delay of the ping", c.scheduler.GetTime(), 0, 101*time.Millisecond)

		c.scheduler.RunFor(time.Millisecond)
		c.events = nil
		c.processes[1].PowerLoss()
		c.scheduler.RunFor(time.Minute)
		requireEqual(t, "the number of deliveries after the sender ended", len(c.events), 0)
	}
}

func TestStoppedReceiverFillsQueueOfSender(t *testing.T) {
	c := startCluster(1)
	c.machines[2].SetCPU(CPU{StopDuration: time.Hour, StopPeriod: 2 * time.Hour})
	acceptedCount := 0
	for range 50 {
		acceptedCount += c.sendMebibytes(1, 2, transport.LaneControl, 1)
		c.scheduler.RunFor(time.Millisecond)
	}
	// One frame waits for the socket, and 31 wait in the queue.
	requireEqual(t, "the number of accepted messages", acceptedCount, socketBufferBytes>>20+1+31)
	c.machines[2].SetCPU(CPU{})
	c.scheduler.RunFor(time.Second)
	requireEqual(t, "the number of deliveries", len(c.events), acceptedCount)
}
