package simulation

import (
	"cmp"
	"testing"
	"time"
)

// checkAtMost fails the test, and lets it continue, if actual exceeds limit.
func checkAtMost[Number cmp.Ordered](t *testing.T, description string, actual, limit Number) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s is %v; expected at most %v", description, actual, limit)
	}
}

// checkTailLatency requires that the p99 of gets and of puts is within factor of that in baseline.
func checkTailLatency(t *testing.T, actual, baseline TrafficReport, factor float64) {
	t.Helper()
	if baseline.GetErrorFraction() > 0 {
		t.Fatalf("the baseline has errors: %v", baseline)
	}
	checkP99 := func(name string, actual, baseline Percentiles) {
		t.Helper()
		if float64(actual.P99) > factor*float64(baseline.P99) {
			t.Errorf("%s have %v; expected a p99 of at most %v times %v", name, actual, factor, baseline.P99)
		}
	}
	checkP99("puts", actual.Writes, baseline.Writes)
	checkP99("gets", actual.Reads, baseline.Reads)
}

// runBaseline lets the requests of its window finish, so that the fault which follows cannot slow them.
func runBaseline(c *Cluster, duration time.Duration) Window {
	window := c.RunWindow(duration)
	c.Scheduler.RunFor(250 * time.Millisecond)
	return window
}

func logWindow(t *testing.T, name string, traffic *Traffic, window Window) TrafficReport {
	t.Helper()
	report := traffic.SummarizeWindow(window)
	t.Logf("%s: %v", name, report)
	return report
}

func newTwoCoreMachine() Hardware {
	hardware := smallMachine
	hardware.CPU.CoreCount = 2
	return hardware
}

func countLedCells(c *Cluster, leader *Node) (cellCount int) {
	for _, cell := range c.ListCells() {
		if c.FindLeader(cell.ID) == leader {
			cellCount++
		}
	}
	return cellCount
}

func TestScansOfIdleClusterKeepTheirRate(t *testing.T) {
	// unthrottledBytesPerSecond is what this scenario measured without flow control.
	const unthrottledBytesPerSecond = 161 << 20
	c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
	scanned := c.StartTraffic(TrafficConfig{ValueBytes: 4 << 10, KeysPerCell: 512})
	scanned.WriteAllKeys()
	scans := StartGreedyScans(c.Nodes...)
	c.Scheduler.RunFor(time.Second)
	initialBytes := scans.ScannedBytes
	sumThrottledTime := func() (total time.Duration) {
		for _, member := range c.Nodes {
			total += member.GetRunning().Background.GetStatus().ThrottledTime
		}
		return total
	}
	initialThrottledTime := sumThrottledTime()
	// Even without any throttling, the rate of 3 s varies by more than the permitted loss.
	const duration = 8 * time.Second
	window := c.RunWindow(duration)
	checkAtMost(t, "the time in which the throttle delayed a page", sumThrottledTime()-initialThrottledTime, 0)
	bytesPerSecond := float64(scans.ScannedBytes-initialBytes) / duration.Seconds()
	t.Logf("%.1f MiB/s; scans: %+v", bytesPerSecond/(1<<20), *scans)
	checkAtMost(t, "the lost fraction of the scan rate", 1-bytesPerSecond/unthrottledBytesPerSecond, 0.1)
	checkAtMost(t, "the election count", window.ElectionCount, 0)
}

// checkOneSlowNodeOfSix requires that the region's p99 is within twice its earlier value 5 s after slowDown.
// The clients use only the healthy nodes, because the simulation has no redirects between gateways.
func checkOneSlowNodeOfSix(t *testing.T, slowDown func(*Node)) {
	c := startLimitedCluster(t, 6, 24, newTwoCoreMachine())
	slowed := c.Nodes[5]
	initialShare := countLedCells(c, slowed)
	if initialShare < 3 {
		t.Fatalf("the node leads %d of 24 cells; expected about a sixth", initialShare)
	}
	traffic := c.StartTraffic(TrafficConfig{Rate: 4000, ReadFraction: 0.75, Gateways: c.Nodes[:5]})
	beforeWindow := runBaseline(c, 2*time.Second)
	slowDown(slowed)
	reactionWindow := c.RunWindow(5 * time.Second)
	slowWindow := c.RunWindow(8 * time.Second)
	slowed.SetHardware(newTwoCoreMachine())
	c.ResetLinks()
	// A lower rate keeps the long wait cheap.
	traffic.SetRate(200)
	c.WaitUntil(2*time.Minute, "the node has regained its share of the leaderships", func() bool {
		return countLedCells(c, slowed) >= initialShare-1
	})
	traffic.Stop()

	before := logWindow(t, "before", traffic, beforeWindow)
	logWindow(t, "first 5 s", traffic, reactionWindow)
	slow := logWindow(t, "next 8 s", traffic, slowWindow)
	checkTailLatency(t, slow, before, 2)
	checkAtMost(t, "the error fraction", slow.GetErrorFraction(), 0.0001)
	checkAtMost(t, "the number of leader changes after 5 s", slow.TermCount, 0)
}

func TestOneSlowDiskOfSixKeepsTailLatency(t *testing.T) {
	checkOneSlowNodeOfSix(t, func(slowed *Node) {
		hardware := newTwoCoreMachine()
		hardware.Disk.SyncLatency = 100 * time.Millisecond
		slowed.SetHardware(hardware)
	})
}
