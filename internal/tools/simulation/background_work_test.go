package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestFlowControlOfGreedyScans(t *testing.T) {
	const valueBytes = 4 << 10
	c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
	scanned := c.StartTraffic(TrafficConfig{ValueBytes: valueBytes, KeysPerCell: 512})
	scanned.WriteAllKeys()
	// Half of the requests are gets, so the capacity is measured with that mix.
	config := TrafficConfig{InFlightCount: 512, ReadFraction: 0.5, ValueBytes: valueBytes}
	capacity := measureTraffic(c, config, time.Second)
	t.Logf("capacity: %v", capacity)
	config.InFlightCount = 0
	config.Rate = 0.7 * capacity.Goodput
	traffic := c.StartTraffic(config)
	beforeWindow := runBaseline(c, 2*time.Second)
	scans := StartGreedyScans(slices.Repeat(c.Nodes, 8)...)
	startWindow := c.RunWindow(2 * time.Second)
	initialBytes := scans.ScannedBytes
	steadyWindow := c.RunWindow(3 * time.Second)
	steadyBytes := scans.ScannedBytes - initialBytes
	scans.Stop()
	traffic.Stop()

	before := logWindow(t, "before", traffic, beforeWindow)
	start := logWindow(t, "first 2 s of the scans", traffic, startWindow)
	steady := logWindow(t, "next 3 s", traffic, steadyWindow)
	t.Logf("scans: %+v", *scans)
	for _, report := range []TrafficReport{start, steady} {
		checkAtMost(t, "the error fraction", report.GetErrorFraction(), 0.0001)
		checkAtMost(t, "the write outage", report.LongestWriteOutage, time.Second)
		checkAtMost(t, "the election count", report.ElectionCount, 0)
	}
	checkTailLatency(t, steady, before, 1.5)
	checkAtMost(t, "the number of failed scans", scans.FailedCount, 0)
	if steadyBytes == 0 {
		t.Error("the scans made no progress for 3 s")
	}
}

// Each node loses 15% of its CPU time in stops, whose periods differ. The latency of requests varies with their overlap.
func TestScansProgressWhileRequestsAreSlowForAnotherReason(t *testing.T) {
	const valueBytes, duration, minBytesPerSecond = 4 << 10, 4 * time.Second, 3 << 20
	c := startLimitedCluster(t, 3, 6, smallMachine)
	c.StartTraffic(TrafficConfig{ValueBytes: valueBytes, KeysPerCell: 256}).WriteAllKeys()
	for index, stopped := range c.Nodes {
		hardware := smallMachine
		hardware.CPU.StopPeriod = time.Duration(130+40*index) * time.Millisecond
		hardware.CPU.StopDuration = hardware.CPU.StopPeriod * 15 / 100
		stopped.SetHardware(hardware)
	}
	traffic := c.StartTraffic(TrafficConfig{Rate: 3000, ReadFraction: 0.5, ValueBytes: valueBytes})
	beforeWindow := runBaseline(c, 3*time.Second)
	scans := StartGreedyScans(c.Nodes[0])
	window := c.RunWindow(duration)
	scans.Stop()
	traffic.Stop()

	before, during := logWindow(t, "before", traffic, beforeWindow), logWindow(t, "scans", traffic, window)
	checkTailLatency(t, during, before, 1.5)
	bytesPerSecond := float64(scans.ScannedBytes) / duration.Seconds()
	t.Logf("the scans have read %.2f MiB/s", bytesPerSecond/(1<<20))
	if bytesPerSecond < minBytesPerSecond || scans.FailedCount > 0 {
		t.Errorf("the scans have the result %+v after %v; expected %d bytes/s", *scans, duration, minBytesPerSecond)
	}
}
