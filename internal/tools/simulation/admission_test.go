package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// measureCapacity returns the closed-loop rate of puts, with enough in flight to saturate the nodes.
func measureCapacity(t *testing.T, c *Cluster, valueBytes int) float64 {
	t.Helper()
	inFlightCount := min(max(16, (1<<20)/valueBytes), 1024)
	config := TrafficConfig{InFlightCount: inFlightCount, ValueBytes: valueBytes, KeysPerCell: 2}
	report := measureTraffic(c, config, 2*time.Second)
	t.Logf("capacity: %v", report)
	return report.Goodput
}

// measureControlCapacity runs a second cluster through the same steps, and then the closed loop of measureCapacity
// in place of the overload. With large values, that loop is about 15% faster on a new cluster than at that time.
func measureControlCapacity(t *testing.T, valueBytes int, normalDuration time.Duration, overload Window) float64 {
	t.Helper()
	c := newLimitedCluster(t, 3, 24, newMachineForValues(valueBytes))
	normalRate := measureCapacity(t, c, valueBytes) / 3
	normal := c.StartTraffic(TrafficConfig{Rate: normalRate, ValueBytes: valueBytes, KeysPerCell: 2})
	runBaseline(c, normalDuration)
	normal.Stop()
	traffic := c.StartTraffic(TrafficConfig{InFlightCount: 16, ValueBytes: valueBytes, KeysPerCell: 2})
	duration := overload.EndAt - overload.StartAt
	window := c.RunWindow(duration)
	traffic.Stop()
	return logWindow(t, "sustained capacity", traffic, window).Goodput
}

// newMachineForValues returns smallMachine. For small values each byte costs more, which stands
// for the cost per operation, and keeps the capacity to thousands of puts per second.
func newMachineForValues(valueBytes int) Hardware {
	hardware := smallMachine
	hardware.CPU.BytesPerSecond = min(hardware.CPU.BytesPerSecond, int64(valueBytes)*40_000)
	return hardware
}

func TestFlowControlUnderOverload(t *testing.T) {
	t.Parallel()
	for _, sized := range []struct {
		valueBytes                           int
		seedCount                            uint64
		maxLostFraction, maxMeanLostFraction float64
	}{
		{128, 1, 0.1, 0.1},
		{8 << 10, 3, 0.1, 0.09},
		// The control capacity is lower than the initial one, so it gets a tighter bound.
		{256 << 10, 1, 0.05, 0.05},
	} {
		for _, loadFactor := range []float64{2, 4, 10} {
			t.Run(fmt.Sprintf("%dB_at_%vx", sized.valueBytes, loadFactor), func(t *testing.T) {
				reserveClusterSlot(t)
				var meanLostFraction float64
				for index := range sized.seedCount {
					t.Run(fmt.Sprintf("seed=%d", *firstSeed+index), func(t *testing.T) {
						lostFraction := checkOverload(t, *firstSeed+index, sized.valueBytes, loadFactor)
						checkAtMost(t, "the lost fraction of the capacity", lostFraction, sized.maxLostFraction)
						meanLostFraction += lostFraction / float64(sized.seedCount)
					})
				}
				checkAtMost(t, "the mean lost fraction of the capacity", meanLostFraction, sized.maxMeanLostFraction)
			})
		}
	}
}

func TestUniformOverloadMovesNoLeader(t *testing.T) {
	reserveClusterSlot(t)
	const valueBytes, seedCount = 256 << 10, 6
	// The capacity is about 70 puts/s.
	const normalRate, overloadRate = 25, 700
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			c := newSeededLimitedCluster(t, seed, 3, 24, newMachineForValues(valueBytes))
			traffic := c.StartTraffic(TrafficConfig{Rate: normalRate, ValueBytes: valueBytes, KeysPerCell: 2})
			c.Scheduler.RunFor(2 * time.Second)
			traffic.SetRate(overloadRate)
			window := c.RunWindow(3 * time.Second)
			traffic.Stop()
			checkAtMost(t, "the number of new terms", window.TermCount, 0)
		})
	}
}

// The nodes of a new cluster have no measurements under a normal load.
func TestUniformOverloadOfNewClusterMovesNoLeader(t *testing.T) {
	reserveClusterSlot(t)
	const valueBytes, overloadRate = 256 << 10, 700
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*scenarioSeedCount, 6); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			c := newSeededLimitedCluster(t, seed, 3, 24, newMachineForValues(valueBytes))
			traffic := c.StartTraffic(TrafficConfig{Rate: overloadRate, ValueBytes: valueBytes, KeysPerCell: 2})
			window := c.RunWindow(2 * time.Second)
			traffic.Stop()
			checkAtMost(t, "the number of new terms", window.TermCount, 0)
		})
	}
}

// checkOverload returns the fraction of its capacity that a cluster loses under overload.
func checkOverload(t *testing.T, seed uint64, valueBytes int, loadFactor float64) float64 {
	c := newSeededLimitedCluster(t, seed, 3, 24, newMachineForValues(valueBytes))
	capacity := measureCapacity(t, c, valueBytes)
	traffic := c.StartTraffic(TrafficConfig{Rate: capacity / 3, ValueBytes: valueBytes, KeysPerCell: 2})
	// A p99 needs a few hundred requests.
	normalDuration := time.Duration(max(1, 300/(capacity/3)) * float64(time.Second))
	beforeWindow := runBaseline(c, normalDuration)
	traffic.SetRate(loadFactor * capacity)
	overloadWindow := c.RunWindow(6 * time.Second)
	traffic.SetRate(capacity / 3)
	drainWindow := c.RunWindow(2 * time.Second)
	afterWindow := c.RunWindow(normalDuration)
	traffic.Stop()

	before := logWindow(t, "before", traffic, beforeWindow)
	overloaded := logWindow(t, "overload", traffic, overloadWindow)
	after := logWindow(t, "2 s after its end", traffic, afterWindow)
	if valueBytes >= 256<<10 {
		// The control cluster runs the same code, and also refuses puts. Without the bound on the initial
		// capacity, a regression that slows both clusters would pass.
		checkAtMost(t, "the lost fraction of the initial capacity", 1-overloaded.Goodput/capacity, 0.1)
		capacity = measureControlCapacity(t, valueBytes, normalDuration, overloadWindow)
	}
	checkAtMost(t, "the p99 of refusals", overloaded.Refusals.P99, 50*time.Millisecond)
	checkAtMost(t, "the number of unknown outcomes", overloaded.UnknownCount, 0)
	checkAtMost(t, "the election count", overloaded.ElectionCount+drainWindow.ElectionCount, 0)
	checkTailLatency(t, after, before, 2)
	return 1 - overloaded.Goodput/capacity
}

func TestFlowControlIsolatesCell(t *testing.T) {
	t.Parallel()
	const valueBytes = 8 << 10
	for _, name := range []string{"hot", "stalled"} {
		t.Run(name, func(t *testing.T) {
			c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
			greedyConfig := TrafficConfig{Rate: 5000, ValueBytes: valueBytes, KeysPerCell: 1, Cells: c.Initial.Cells[:1]}
			otherCells := slices.Clone(c.Initial.Cells[1:])
			var stalled []*Node
			if name == "stalled" {
				// The disks of both followers stall. The other cells are those that keep a majority.
				cellID := c.Initial.Cells[0].ID
				stalled = excludeNodes(c.ListReplicaNodes(cellID), c.FindLeader(cellID))
				otherCells = slices.DeleteFunc(otherCells, func(cell directory.Cell) bool {
					return len(excludeNodes(c.ListReplicaNodes(cell.ID), stalled...)) < 2
				})
				greedyConfig.Rate = 500
			}
			othersConfig := TrafficConfig{Rate: 1500, ReadFraction: 0.5, ValueBytes: valueBytes, Cells: otherCells}
			others := c.StartTraffic(othersConfig)
			beforeWindow := runBaseline(c, 2*time.Second)
			for _, follower := range stalled {
				follower.SetDiskStalled(true)
			}
			greedy := c.StartTraffic(greedyConfig)
			reactionWindow := c.RunWindow(5 * time.Second)
			window := c.RunWindow(4 * time.Second)
			c.Heal()
			greedy.SetRate(0)
			others.Stop()
			greedy.Stop()

			before := logWindow(t, "others before", others, beforeWindow)
			logWindow(t, "others in the first 5 s", others, reactionWindow)
			during := logWindow(t, "others in the next 4 s", others, window)
			affected := logWindow(t, "the "+name+" cell", greedy, window)
			checkAtMost(t, "the served fraction of the "+name+" cell's load", affected.Goodput/greedyConfig.Rate, 0.5)
			checkTailLatency(t, during, before, 2)
		})
	}
}
