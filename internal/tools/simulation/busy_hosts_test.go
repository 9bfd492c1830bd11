package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// startCongestedRegion returns six nodes with the round trips of the full peak, and cells that share their leader and
// their two followers.
func startCongestedRegion(t *testing.T) (c *Cluster, leader *Node, followers []*Node, cells []directory.Cell) {
	c = startLimitedCluster(t, 6, 96, Hardware{NetworkBytesPerSecond: 1 << 30})
	for _, delayed := range c.Nodes {
		delayed.AddPacketDelay(8 * time.Millisecond)
	}
	leader = c.Nodes[0]
	listFollowers := func(cell directory.Cell) []*Node {
		return slices.DeleteFunc(excludeNodes(c.Nodes, leader), func(n *Node) bool { return n.GetGroup(cell.ID) == nil })
	}
	led := listLedCells(c, leader)
	for _, candidate := range led {
		sharing := slices.DeleteFunc(slices.Clone(led), func(cell directory.Cell) bool {
			return !slices.Equal(listFollowers(cell), listFollowers(candidate))
		})
		if len(sharing) > len(cells) {
			cells = sharing
		}
	}
	if len(cells) < 3 {
		t.Fatalf("only %d cells share their voters, so one of them would count as hot", len(cells))
	}
	return c, leader, listFollowers(cells[0]), cells
}

// No other leader is any faster, and fewer entries in flight do not shorten the round trips to the followers.
func TestCellsWithTwoSlowFollowersKeepTheirRate(t *testing.T) {
	c, leader, followers, cells := startCongestedRegion(t)
	traffic := c.StartTraffic(TrafficConfig{Rate: 600, ValueBytes: 8 << 10, Cells: cells, Gateways: []*Node{leader}})
	beforeWindow := c.RunWindow(3 * time.Second)
	for _, follower := range followers {
		follower.AddPacketDelay(150 * time.Millisecond)
	}
	reactionWindow := c.RunWindow(3 * time.Second)
	window := c.RunWindow(9 * time.Second)
	traffic.Stop()
	logWindow(t, "before", traffic, beforeWindow)
	reaction := logWindow(t, "first 3 s", traffic, reactionWindow)
	report := logWindow(t, "slow followers", traffic, window)
	// Unlike a client, Traffic repeats no refused put. It counts as an infinite latency.
	checkAtMost(t, "the p99 of writes", report.Writes.P99, 300*time.Millisecond)
	checkAtMost(t, "the longest write outage", reaction.LongestWriteOutage, time.Second)
}

func TestShortBacklogsMoveNoLeaderInCongestedRegion(t *testing.T) {
	c, leader, followers, cells := startCongestedRegion(t)
	traffic := c.StartTraffic(TrafficConfig{Rate: 600, ValueBytes: 8 << 10, Cells: cells, Gateways: []*Node{leader}})
	c.Scheduler.RunFor(3 * time.Second)
	normal := c.Network.GetLink(leader.Machine, followers[0].Machine)
	limited := normal
	// This is about a third of the demand.
	limited.BytesPerSecond = c.Network.GetSentBytes(leader.Machine, followers[0].Machine) / 9
	var backlogCount int64
	for range 3 {
		c.Network.SetLink(leader.Machine, followers[0].Machine, limited)
		c.Scheduler.RunFor(800 * time.Millisecond)
		backlogCount += leader.GetRunning().Host.GetBacklogCount()
		c.Network.SetLink(leader.Machine, followers[0].Machine, normal)
		c.Scheduler.RunFor(2 * time.Second)
	}
	traffic.Stop()
	if backlogCount == 0 {
		t.Error("the leader withheld no entries at the end of any limit")
	}
	checkAtMost(t, "the number of transfers", leader.GetRunning().Host.GetShedCount(), 0)
}
