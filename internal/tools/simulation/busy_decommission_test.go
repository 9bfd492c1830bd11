package simulation

import (
	"slices"
	"testing"
	"time"
)

// startOverflows holds each throttle at its floor, as slow foreground requests do on a machine that lacks CPU time.
func startOverflows(c *Cluster) (stopOverflows func()) {
	isThrottled := true
	var recordOverflows func()
	recordOverflows = func() {
		for _, member := range c.Nodes {
			if running := member.GetRunning(); running != nil {
				running.Background.RecordOverflow()
			}
		}
		if isThrottled {
			c.Scheduler.Schedule(20*time.Millisecond, recordOverflows)
		}
	}
	recordOverflows()
	return func() { isThrottled = false }
}

func TestScansDoNotStarveDecommission(t *testing.T) {
	const cellCount, keysPerCell, valueBytes, scansPerNode = 8, 1024, 4 << 10, 16
	c := startLimitedCluster(t, 4, cellCount, smallMachine)
	s := &scenario{Cluster: c}
	c.StartTraffic(TrafficConfig{ValueBytes: valueBytes, KeysPerCell: keysPerCell}).WriteAllKeys()
	defer startOverflows(c)()
	scans := StartGreedyScans(slices.Repeat(c.Nodes, scansPerNode)...)
	c.Scheduler.RunFor(5 * time.Second)

	leaving, startedAt, initialBytes := c.Nodes[0], c.Scheduler.GetTime(), scans.ScannedBytes
	s.requireSuccess(s.startDecommission(leaving))
	s.waitForReplacement(leaving.GetID())
	duration := c.Scheduler.GetTime() - startedAt
	var movedBytes uint64
	for _, member := range c.Nodes[1:] {
		movedBytes += member.GetRunning().Host.GetMovedBytes()
	}
	t.Logf("%d bytes have moved in %v, beside scans of %d bytes", movedBytes, duration, scans.ScannedBytes-initialBytes)
	s.require(movedBytes >= 2<<20, "only %d bytes have moved", movedBytes)
	s.require(scans.ScannedBytes > initialBytes, "the scans made no progress for %v", duration)
	scans.Stop()
}
