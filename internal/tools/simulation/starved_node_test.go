package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/platform/executor"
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

// startBusyRegion returns six nodes with the round trips of the full peak, at loadFraction of their capacity. The
// requests enter at gatewayIndexes, because Traffic does not leave a slow or silent node as the Go client does.
func startBusyRegion(t *testing.T, loadFraction float64, gatewayIndexes ...int) (*Cluster, *Traffic) {
	hardware := smallMachine
	hardware.CPU.BytesPerSecond = 10 << 20
	c := startLimitedCluster(t, 6, 48, hardware)
	config := TrafficConfig{InFlightCount: 128, ValueBytes: 4 << 10, KeysPerCell: 2, ReadFraction: 0.6}
	config.Rate = loadFraction * measureTraffic(c, config, time.Second).Goodput
	config.InFlightCount = 0
	for _, delayed := range c.Nodes {
		delayed.AddPacketDelay(15 * time.Millisecond)
	}
	for _, index := range gatewayIndexes {
		config.Gateways = append(config.Gateways, c.Nodes[index])
	}
	traffic := c.StartTraffic(config)
	c.Scheduler.RunFor(time.Second)
	return c, traffic
}

func TestStarvedNodesTakeNoWorkBackFromBusyPeers(t *testing.T) {
	c, traffic := startBusyRegion(t, 0.5, 0, 1, 3, 4)
	starvedNodes := []*Node{c.Nodes[2], c.Nodes[5]}
	for _, starved := range starvedNodes {
		stopPeriodically(starved, 16*time.Millisecond, 23*time.Millisecond)
	}
	c.Scheduler.RunFor(5 * time.Second)
	// Further work gives the healthy nodes a queue.
	for _, healthy := range excludeNodes(c.Nodes, starvedNodes...) {
		cpu := healthy.Machine.GetCPU()
		cpu.BytesPerSecond /= 2
		healthy.Machine.SetCPU(cpu)
	}
	highestPenalties := make([]flow.Penalty, len(starvedNodes))
	var highestMedianDelay time.Duration
	for second := range 15 {
		c.Scheduler.RunFor(time.Second)
		for index, starved := range starvedNodes {
			status := starved.GetRunning().GetSpeedStatus()
			if status.Penalty < max(highestPenalties[index], 1) {
				t.Fatalf("a starved node has %+v in second %d, after a penalty of %d", status, second, highestPenalties[index])
			}
			highestPenalties[index] = status.Penalty
			highestMedianDelay = max(highestMedianDelay, status.MedianLoopDelay)
		}
	}
	if highestMedianDelay < 20*time.Millisecond {
		t.Errorf("the median loop delay is %v; expected a queue on the healthy nodes", highestMedianDelay)
	}
	traffic.Stop()
}

// measureOutageBesideStarvedNode pauses one node, 5 s after another has lost 70% of its CPU time.
func measureOutageBesideStarvedNode(t *testing.T, loadFraction float64) time.Duration {
	c, traffic := startBusyRegion(t, loadFraction, 1, 2, 3, 4)
	stopPeriodically(c.Nodes[5], 16*time.Millisecond, 23*time.Millisecond)
	c.Scheduler.RunFor(5 * time.Second)
	silent := c.Nodes[0].GetProcess()
	silent.Pause()
	window := c.RunWindow(2 * time.Second)
	c.Scheduler.RunFor(3 * time.Second)
	silent.Resume()
	traffic.Stop()
	return logWindow(t, "silent", traffic, window).LongestWriteOutage
}

// At this load, the starved node keeps up with replication only once it has handed over its other work.
func TestStarvedFollowerOfBusyRegionCanReplaceSilentVoter(t *testing.T) {
	checkAtMost(t, "the write outage", measureOutageBesideStarvedNode(t, 0.42), time.Second)
}

// At this load, replication alone needs more CPU time than the starved node has, so its replicas fall behind.
func TestKnownBugCellsWaitForBacklogOfStarvedFollower(t *testing.T) {
	if outage := measureOutageBesideStarvedNode(t, 0.7); outage <= time.Second {
		t.Fatalf("the write outage is %v, so the known bug is fixed", outage)
	}
}

func TestWritesOfOtherRegionLeaveSilentPairedNode(t *testing.T) {
	reserveClusterSlot(t)
	config := Config{Seed: *firstSeed, RegionCount: 2, NodesPerRegion: 3, CellsPerRegion: 6}
	c := newConfiguredLimitedCluster(t, config, smallMachine)
	traffic := c.StartTraffic(TrafficConfig{Rate: 600, Gateways: c.ListRegionNodes(1)})
	c.Scheduler.RunFor(time.Second)
	silent := c.ListRegionNodes(0)[2].GetProcess()
	c.Scheduler.Schedule(time.Second, silent.Pause)
	c.Scheduler.Schedule(4*time.Second, silent.Resume)
	window := c.RunWindow(6 * time.Second)
	traffic.Stop()
	checkAtMost(t, "the slowest write", logWindow(t, "silent", traffic, window).Writes.Max, 800*time.Millisecond)
}

// A gateway sends the writes for a silent leader to another voter, even if that one is demoted. It repeats them once
// it knows the new leader.
func TestWritesForSilentLeaderLeaveQueueOfSlowVoter(t *testing.T) {
	reserveClusterSlot(t)
	config := Config{Seed: *firstSeed, RegionCount: 1, NodesPerRegion: 6, CellsPerRegion: 24, CoreCounts: []int{8}}
	c := newConfiguredLimitedCluster(t, config, smallMachine)
	traffic := c.StartTraffic(TrafficConfig{Rate: 1000, Gateways: c.Nodes[1:5]})
	slow, silent := c.Nodes[5], c.Nodes[0].GetProcess()
	slow.AddPacketDelay(30 * time.Millisecond)
	c.WaitUntil(RecoveryTimeout, "the slow node leads no cell", func() bool { return countLedCells(c, slow) == 0 })
	c.Scheduler.RunFor(2 * time.Second)
	slow.GetProcess().SetExecutorStalled(executor.ClientLoopName, true)
	silent.Pause()
	window := c.RunWindow(3 * time.Second)
	silent.Resume()
	slow.GetProcess().SetExecutorStalled(executor.ClientLoopName, false)
	traffic.Stop()
	checkAtMost(t, "the slowest write", logWindow(t, "silent", traffic, window).Writes.Max, time.Second)
}
