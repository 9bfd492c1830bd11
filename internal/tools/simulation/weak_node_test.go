package simulation

import (
	"testing"
	"time"
)

// The round trips are as long as at the full peak, so the queue of the weak node never gets it demoted.
func TestWeakNodeGivesUpPartOfItsLeaderships(t *testing.T) {
	hardware := smallMachine
	hardware.CPU.BytesPerSecond = 20 << 20
	c := startLimitedCluster(t, 6, 96, hardware)
	config := TrafficConfig{InFlightCount: 128, ValueBytes: 4 << 10, KeysPerCell: 2, ReadFraction: 0.87}
	capacity := measureTraffic(c, config, 2*time.Second).Goodput
	for _, delayed := range c.Nodes {
		delayed.AddPacketDelay(20 * time.Millisecond)
	}
	config.InFlightCount = 0
	config.Rate = 0.55 * capacity
	traffic := c.StartTraffic(config)
	beforeWindow := runBaseline(c, 2*time.Second)
	weak := c.Nodes[5]
	initialCount := countLedCells(c, weak)
	hardware.CPU.BytesPerSecond /= 2
	hardware.CPU.TaskCost *= 2
	weak.SetHardware(hardware)
	reactionWindow := c.RunWindow(12 * time.Second)
	relievedWindow := c.RunWindow(4 * time.Second)
	finalCount := countLedCells(c, weak)
	traffic.Stop()

	t.Logf("the weak node leads %d of its %d cells", finalCount, initialCount)
	before := logWindow(t, "before", traffic, beforeWindow)
	logWindow(t, "first 12 s", traffic, reactionWindow)
	relieved := logWindow(t, "next 4 s", traffic, relievedWindow)
	checkTailLatency(t, relieved, before, 2)
	checkAtMost(t, "the error fraction", relieved.GetErrorFraction(), 0.0001)
	if finalCount == 0 || finalCount >= initialCount {
		t.Error("expected that the weak node gives up some of its leaderships, and keeps the others")
	}
	for _, healthy := range excludeNodes(c.Nodes, weak) {
		checkAtMost(t, "the penalty of a healthy node", healthy.GetRunning().GetSpeedStatus().Penalty, 0)
	}
}
