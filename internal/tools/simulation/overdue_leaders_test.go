package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// The node answers pings, and each turn of its loops renews the timeout of its followers.
func TestLeaderWithTurnsOfOneSecondIsReplaced(t *testing.T) {
	c := startLimitedCluster(t, 3, 12, smallMachine)
	slow := c.Nodes[2]
	traffic := c.StartTraffic(TrafficConfig{Rate: 1000, ValueBytes: 64, Gateways: c.Nodes[:2]})
	c.Scheduler.RunFor(time.Second)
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
