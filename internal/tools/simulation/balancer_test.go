package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// balancerRound is a fifth of the default, which keeps these tests short.
const balancerRound = 200 * time.Millisecond

// startUnequalRegion returns six nodes under uniform traffic. Three have processors of half the speed.
func startUnequalRegion(t *testing.T) (*Cluster, *Traffic) {
	t.Parallel()
	config := Config{Seed: *firstSeed, RegionCount: 1, NodesPerRegion: 6, CellsPerRegion: 24, Retention: time.Minute}
	config.Tuning.Balancer.Interval = balancerRound
	config.Tuning.Splits.Window = 2 * balancerRound
	config.Tuning.FlushBytes = 1 << 20
	c := StartCluster(t, config)
	for index, member := range c.Nodes {
		hardware := newTwoCoreMachine()
		if index < 3 {
			hardware.CPU.TaskCost *= 2
			hardware.CPU.BytesPerSecond /= 2
		}
		member.SetHardware(hardware)
	}
	traffic := c.StartTraffic(TrafficConfig{Rate: 200, ReadFraction: 0.5})
	c.Scheduler.RunFor(30 * balancerRound)
	return c, traffic
}

func sumMoves(c *Cluster) (moveCount int64, copiedBytes uint64) {
	for _, member := range c.Nodes {
		moveCount += member.GetRunning().Balancer.GetMoveCount()
		copiedBytes += member.GetRunning().Host.GetMovedBytes()
	}
	return moveCount, copiedBytes
}

// startHotSpot writes to the cells that leader leads now.
func startHotSpot(c *Cluster, leader *Node) (*Traffic, []directory.Cell) {
	cells := slices.DeleteFunc(slices.Clone(c.Initial.Cells), func(cell directory.Cell) bool {
		return c.FindLeader(cell.ID) != leader
	})
	return c.StartTraffic(TrafficConfig{Rate: 1500, ValueBytes: 8, Cells: cells}), cells
}

func TestBalancerIgnoresMovingHotSpot(t *testing.T) {
	c, traffic := startUnequalRegion(t)
	for _, leader := range c.Nodes[:3] {
		hotSpot, _ := startHotSpot(c, leader)
		window := c.RunWindow(60 * balancerRound)
		hotSpot.Stop()
		checkAtMost(t, "the number of leader changes", window.TermCount, 0)
	}
	traffic.Stop()
	moveCount, copiedBytes := sumMoves(c)
	checkAtMost(t, "the number of moves", moveCount, 0)
	checkAtMost(t, "the number of copied bytes", copiedBytes, 0)
}

func TestBalancerSpreadsLastingHotSpotAndStops(t *testing.T) {
	c, traffic := startUnequalRegion(t)
	hotSpot, hotCells := startHotSpot(c, c.Nodes[1])
	c.Scheduler.RunFor(160 * balancerRound)
	moveCount, copiedBytes := sumMoves(c)
	leaders := make(map[*Node]bool)
	for _, cell := range hotCells {
		leaders[c.FindLeader(cell.ID)] = true
	}
	if len(leaders) < 2 || copiedBytes == 0 {
		t.Errorf("the hot cells have %d leaders, and moves copied %d bytes; expected at least 2 and 1",
			len(leaders), copiedBytes)
	}
	c.Scheduler.RunFor(40 * balancerRound)
	finalCount, _ := sumMoves(c)
	checkAtMost(t, "the number of moves after round 160", finalCount-moveCount, 0)
	hotSpot.Stop()
	traffic.Stop()
}
