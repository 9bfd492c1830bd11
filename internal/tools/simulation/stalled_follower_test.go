package simulation

import (
	"testing"
	"time"
)

// A virtual machine can lose the CPU of one loop for a moment, and still answer pings. Every leader then has a backlog
// for it, so no transfer can help.
func TestShortStallsOfFollowerMoveNoLeader(t *testing.T) {
	c := startLimitedCluster(t, 6, 48, smallMachine)
	config := TrafficConfig{InFlightCount: 128, ValueBytes: 16 << 10, KeysPerCell: 2}
	config.Rate = 0.5 * measureTraffic(c, config, time.Second).Goodput
	config.InFlightCount = 0
	traffic := c.StartTraffic(config)
	runBaseline(c, 3*time.Second)
	for index, stalled := range c.Nodes[3:] {
		startDelay := time.Duration(index) * 3100 * time.Millisecond
		c.Scheduler.Schedule(startDelay, func() { stalled.GetProcess().SetExecutorStalled("raft", true) })
		c.Scheduler.Schedule(startDelay+500*time.Millisecond, func() {
			stalled.GetProcess().SetExecutorStalled("raft", false)
		})
	}
	window := c.RunWindow(9 * time.Second)
	traffic.Stop()

	logWindow(t, "with stalls", traffic, window)
	checkAtMost(t, "the number of new terms", window.TermCount, 0)
}
