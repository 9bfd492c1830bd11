package simulation

import (
	"testing"
	"time"
)

// startStarvedRegion returns six nodes, of which the last has no CPU for 70% of the time. The round trips are as long
// as at the full peak, so they never get it demoted.
func startStarvedRegion(t *testing.T, seed uint64) (*Cluster, *Traffic) {
	c := newSeededLimitedCluster(t, seed, 6, 48, smallMachine)
	for _, delayed := range c.Nodes {
		delayed.AddPacketDelay(20 * time.Millisecond)
	}
	traffic := c.StartTraffic(TrafficConfig{Rate: 2000, ValueBytes: 64})
	c.Scheduler.RunFor(time.Second)
	stopPeriodically(c.Nodes[5], 77*time.Millisecond, 110*time.Millisecond)
	return c, traffic
}

func TestStarvedNodeGivesUpAllLeadershipsOnCongestedNetwork(t *testing.T) {
	reserveClusterSlot(t)
	c, traffic := startStarvedRegion(t, *firstSeed)
	window := c.RunWindow(12 * time.Second)
	traffic.Stop()
	checkAtMost(t, "the error fraction", logWindow(t, "starved", traffic, window).GetErrorFraction(), 0)
	checkAtMost(t, "the leaderships of the starved node", countLedCells(c, c.Nodes[5]), 0)
	for _, healthy := range c.Nodes[:5] {
		checkAtMost(t, "the penalty of a healthy node", healthy.GetRunning().GetSpeedStatus().Penalty, 0)
	}
}

func TestSilentLeaderIsReplacedWithVoteOfStarvedNode(t *testing.T) {
	reserveClusterSlot(t)
	c, traffic := startStarvedRegion(t, *firstSeed)
	c.Scheduler.RunFor(time.Second)
	silent := c.Nodes[0].GetProcess()
	silent.Pause()
	window := c.RunWindow(time.Second)
	c.Scheduler.RunFor(2 * time.Second)
	silent.Resume()
	traffic.Stop()
	checkAtMost(t, "the write outage", logWindow(t, "silent", traffic, window).LongestWriteOutage, 1300*time.Millisecond)
}
