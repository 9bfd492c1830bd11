package simulation

import (
	"testing"
	"time"
)

// Traffic repeats no request. The Go client does, until its retry budget or the timeout ends.
func TestKnownBugThreeBusyNodesRefuseRequestsAfterOutage(t *testing.T) {
	t.Parallel()
	for name, runOutage := range map[string]func(*Cluster){
		"lost_zone": func(c *Cluster) {
			c.Nodes[2].Kill()
			c.Scheduler.RunFor(5 * time.Second)
			c.Nodes[2].Start()
		},
		"stall": func(c *Cluster) {
			for _, paused := range c.Nodes {
				paused.GetProcess().Pause()
				c.Scheduler.Schedule(3*time.Second, paused.GetProcess().Resume)
			}
			c.Scheduler.RunFor(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			hardware := smallMachine
			hardware.CPU.BytesPerSecond = 10 << 20
			c := startLimitedCluster(t, 3, 24, hardware)
			config := TrafficConfig{InFlightCount: 128, ValueBytes: 4 << 10, KeysPerCell: 2}
			config.Rate = 0.65 * measureTraffic(c, config, time.Second).Goodput
			config.InFlightCount = 0
			config.Gateways = c.Nodes[:2]
			traffic := c.StartTraffic(config)
			c.Scheduler.RunFor(time.Second)
			runOutage(c)
			window := c.RunWindow(5 * time.Second)
			traffic.Stop()
			if logWindow(t, "after the outage", traffic, window).GetErrorFraction() == 0 {
				t.Fatal("no request has failed, so the known bug is fixed")
			}
		})
	}
}
