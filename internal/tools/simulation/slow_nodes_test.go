package simulation

import (
	"testing"
	"time"
)

// stopPeriodically stops slowed for stopDuration of every stopPeriod.
func stopPeriodically(slowed *Node, stopDuration, stopPeriod time.Duration) {
	cpu := slowed.Machine.GetCPU()
	cpu.StopDuration = stopDuration
	cpu.StopPeriod = stopPeriod
	slowed.Machine.SetCPU(cpu)
}

func TestFlowControlWithOneSlowCPUOfSix(t *testing.T) {
	checkOneSlowNodeOfSix(t, func(slowed *Node) { stopPeriodically(slowed, 70*time.Millisecond, 110*time.Millisecond) })
}

func TestFlowControlWithOneSlowLinkOfSix(t *testing.T) {
	checkOneSlowNodeOfSix(t, func(slowed *Node) { slowed.AddPacketDelay(100 * time.Millisecond) })
}

func TestFlowControlWithSlowMajority(t *testing.T) {
	t.Parallel()
	const valueBytes, cellCount = 512, 24
	for name, slowCount := range map[string]int{"two_of_three": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			c := startLimitedCluster(t, 3, cellCount, newMachineForValues(valueBytes))
			traffic := c.StartTraffic(TrafficConfig{Rate: measureCapacity(t, c, valueBytes) / 2, ValueBytes: valueBytes})
			for _, slowed := range c.Nodes[:slowCount] {
				// The nodes never run at the same time, so each message waits for its receiver.
				c.Scheduler.RunFor(33 * time.Millisecond)
				stopPeriodically(slowed, 85*time.Millisecond, 100*time.Millisecond)
			}
			window := c.RunWindow(12 * time.Second)
			// Later puts end the outages that the window leaves open.
			c.Scheduler.RunFor(2 * time.Second)
			traffic.Stop()

			slow := logWindow(t, "slow", traffic, window)
			checkAtMost(t, "the write outage", slow.LongestWriteOutage, 2*time.Second)
			// More than one election per group is a storm.
			checkAtMost(t, "the election count", slow.ElectionCount, cellCount+1)
		})
	}
}
