package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

func TestLeaderWithLongTurnsIsReplaced(t *testing.T) {
	checkLeaderWithLongTurns(t, startLimitedCluster(t, 3, 12, smallMachine))
}

// The demoted follower leads neither a cell nor the root, so it awaits no acknowledgement of the slow node.
func TestLeaderWithLongTurnsIsReplacedBesideDemotedFollower(t *testing.T) {
	c := startLimitedCluster(t, 3, 12, smallMachine)
	demoted := c.Nodes[1]
	demoted.AddPacketDelay(50 * time.Millisecond)
	c.WaitUntil(RecoveryTimeout, "the delayed node leads no cell", func() bool { return countLedCells(c, demoted) == 0 })
	demoted.AddPacketDelay(-50 * time.Millisecond)
	c.Scheduler.RunFor(time.Second)
	checkLeaderWithLongTurns(t, c)
}

// checkLeaderWithLongTurns slows the last node. It answers pings late, and each turn of its loops renews the timeout of
// its followers.
func checkLeaderWithLongTurns(t *testing.T, c *Cluster) {
	slow := c.Nodes[2]
	traffic := c.StartTraffic(TrafficConfig{Rate: 600, ValueBytes: 64, Gateways: c.Nodes[:2]})
	c.Scheduler.RunFor(time.Second)
	slow.AddPacketDelay(50 * time.Millisecond)
	setStalled := func(isStalled bool) {
		for _, name := range []string{"raft", executor.ClientLoopName} {
			slow.GetProcess().SetExecutorStalled(name, isStalled)
		}
	}
	for turn := range time.Duration(3) {
		c.Scheduler.Schedule(turn*1400*time.Millisecond, func() { setStalled(true) })
		c.Scheduler.Schedule(turn*1400*time.Millisecond+1399*time.Millisecond, func() { setStalled(false) })
	}
	window := c.RunWindow(5 * time.Second)
	traffic.Stop()
	report := logWindow(t, "slow", traffic, window)
	checkAtMost(t, "the write outage", report.LongestWriteOutage, time.Second)
	checkAtMost(t, "the slowest write", report.Writes.Max, time.Second)
}

// In this seed, a gateway repeats a write whose relay is 500 ms behind, and a relay refuses the next attempt.
func TestRepeatedWriteOutlastsRefusalOfRelay(t *testing.T) {
	const seed, valueBytes = 16, 256 << 10
	reserveClusterSlot(t)
	c := newSeededLimitedCluster(t, seed, 3, 24, newMachineForValues(valueBytes))
	capacity := measureCapacity(t, c, valueBytes)
	traffic := c.StartTraffic(TrafficConfig{Rate: capacity / 3, ValueBytes: valueBytes, KeysPerCell: 2})
	runBaseline(c, time.Duration(300/(capacity/3)*float64(time.Second)))
	traffic.SetRate(2 * capacity)
	window := c.RunWindow(6 * time.Second)
	traffic.Stop()
	checkAtMost(t, "the number of unknown outcomes", logWindow(t, "overload", traffic, window).UnknownCount, 0)
}
