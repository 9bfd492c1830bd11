package simulation

import (
	"fmt"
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

const (
	slowMajorityValueBytes = 512
	slowMajorityCellCount  = 24
	maxSlowMajorityOutage  = 2 * time.Second
)

// measureSlowMajority stops slowCount of three nodes for 85% of the time, at half of their capacity.
func measureSlowMajority(t *testing.T, seed uint64, slowCount int) TrafficReport {
	c := newSeededLimitedCluster(t, seed, 3, slowMajorityCellCount, newMachineForValues(slowMajorityValueBytes))
	traffic := c.StartTraffic(TrafficConfig{Rate: measureCapacity(t, c, slowMajorityValueBytes) / 2, ValueBytes: slowMajorityValueBytes})
	for _, slowed := range c.Nodes[:slowCount] {
		// The nodes never run at the same time, so each message waits for its receiver.
		c.Scheduler.RunFor(33 * time.Millisecond)
		stopPeriodically(slowed, 85*time.Millisecond, 100*time.Millisecond)
	}
	window := c.RunWindow(12 * time.Second)
	// Later puts end the outages that the window leaves open.
	c.Scheduler.RunFor(2 * time.Second)
	traffic.Stop()
	return logWindow(t, "slow", traffic, window)
}

func TestFlowControlWithSlowMajority(t *testing.T) {
	t.Parallel()
	for name, slowCount := range map[string]int{"two_of_three": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			reserveClusterSlot(t)
			slow := measureSlowMajority(t, *firstSeed, slowCount)
			checkAtMost(t, "the write outage", slow.LongestWriteOutage, maxSlowMajorityOutage)
			// More than one election per group is a storm.
			checkAtMost(t, "the election count", slow.ElectionCount, slowMajorityCellCount+1)
		})
	}
}

// The queue that is admitted before the first late result has the length for the earlier capacity, so the longest outage
// depends on the timing of that result.
func TestSlowMajorityKeepsOutageLimitInEachSeed(t *testing.T) {
	reserveClusterSlot(t)
	for seed := uint64(2); seed <= 16; seed++ {
		checkAtMost(t, fmt.Sprint("the write outage of seed ", seed), measureSlowMajority(t, seed, 2).LongestWriteOutage, maxSlowMajorityOutage)
	}
}
