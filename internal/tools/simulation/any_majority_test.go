package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// startRegionWithDelay returns three nodes with one cell, whose messages take oneWayDelay and up to a tenth more.
func startRegionWithDelay(t *testing.T, oneWayDelay time.Duration) (c *Cluster, leader *Node, followers []*Node) {
	c = startLimitedCluster(t, 3, 1, Hardware{Disk: environment.DiskSpeed{SyncLatency: 500 * time.Microsecond}})
	leader = c.FindLeader(c.Initial.Cells[0].ID)
	for _, from := range c.Nodes {
		for _, to := range excludeNodes(c.Nodes, from) {
			c.Network.SetLink(from.Machine, to.Machine, environment.Link{Latency: oneWayDelay, Jitter: oneWayDelay / 10})
		}
	}
	c.Scheduler.RunFor(time.Second)
	return c, leader, excludeNodes(c.Nodes, leader)
}

func TestWriteThroughFollowerTakesOneRoundTrip(t *testing.T) {
	const oneWayDelay = 5 * time.Millisecond
	c, _, followers := startRegionWithDelay(t, oneWayDelay)
	traffic := c.StartTraffic(TrafficConfig{Rate: 40, ReadFraction: 0.5, Gateways: followers})
	window := c.RunWindow(10 * time.Second)
	traffic.Stop()
	report := logWindow(t, "through followers", traffic, window)
	checkAtMost(t, "the median of puts", report.Writes.P50, 3*oneWayDelay)
	checkAtMost(t, "the median of gets", report.Reads.P50, 3*oneWayDelay)
}

// The cell has few keys, so most of them are in the entries that each stall leaves undecided.
func TestHistoryOfReadsDuringStallsOfTheLeader(t *testing.T) {
	const stallDuration, stallCount = 150 * time.Millisecond, 20
	c, leader, followers := startRegionWithDelay(t, time.Millisecond)
	traffic := c.StartTraffic(TrafficConfig{Rate: 4000, ReadFraction: 0.5, KeysPerCell: 4, Gateways: followers})
	var windows []Window
	for stall := range stallCount {
		c.Scheduler.RunFor(500 * time.Millisecond)
		// In turn, each follower lacks the last entries.
		lagging := followers[stall%len(followers)]
		link := c.Network.GetLink(leader.Machine, lagging.Machine)
		c.Network.SetLink(leader.Machine, lagging.Machine, environment.Link{Latency: stallDuration})
		c.Scheduler.RunFor(time.Duration(stall%5) * time.Millisecond)
		leader.GetProcess().Pause()
		windows = append(windows, c.RunWindow(stallDuration))
		leader.GetProcess().Resume()
		c.Network.SetLink(leader.Machine, lagging.Machine, link)
	}
	traffic.Stop()
	for _, window := range windows {
		report := logWindow(t, "stall", traffic, window)
		checkAtMost(t, "the p99 of gets", report.Reads.P99, stallDuration/5)
		checkAtMost(t, "the share of errors", report.GetErrorFraction(), 0)
	}
}

func TestGetsDoNotWaitForSlowDisksOfBothFollowers(t *testing.T) {
	const syncLatency = 80 * time.Millisecond
	c, _, followers := startRegionWithDelay(t, time.Millisecond)
	for _, follower := range followers {
		follower.SetHardware(Hardware{Disk: environment.DiskSpeed{SyncLatency: syncLatency}})
	}
	traffic := c.StartTraffic(TrafficConfig{Rate: 1000, ReadFraction: 0.5, KeysPerCell: 4})
	window := c.RunWindow(2 * time.Second)
	traffic.Stop()
	checkAtMost(t, "the p99 of gets", logWindow(t, "slow disks", traffic, window).Reads.P99, syncLatency/4)
}

// The followers acknowledge writes to their clients before the leader learns that they are committed. A node without a
// replica reads from that leader under its claim, and gets the terms of the followers sooner.
func TestHistoryOfReadsOnLeaderWithLateAcknowledgements(t *testing.T) {
	c := startLimitedCluster(t, 4, 1, Hardware{})
	cellID := c.Initial.Cells[0].ID
	leader := c.FindLeader(cellID)
	for _, follower := range excludeNodes(c.ListReplicaNodes(cellID), leader) {
		c.Network.SetLink(follower.Machine, leader.Machine, environment.Link{Latency: 5 * time.Millisecond})
	}
	traffic := c.StartTraffic(TrafficConfig{Rate: 2000, ReadFraction: 0.8, KeysPerCell: 4})
	window := c.RunWindow(2 * time.Second)
	traffic.Stop()
	checkAtMost(t, "the share of errors", logWindow(t, "late acknowledgements", traffic, window).GetErrorFraction(), 0)
}
