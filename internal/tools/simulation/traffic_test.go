package simulation

import (
	"math"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// smallMachine is several times slower than one real core, so that saturating it takes few events.
var smallMachine = Hardware{
	CPU:                   environment.CPU{CoreCount: 1, TaskCost: 10 * time.Microsecond, BytesPerSecond: 50 << 20},
	Disk:                  environment.DiskSpeed{SyncLatency: 500 * time.Microsecond, BytesPerSecond: 100 << 20},
	NetworkBytesPerSecond: 25 << 20,
}

// limitedClusterSlots bounds the clusters that run at once, because full queues take gigabytes.
var limitedClusterSlots = make(chan struct{}, 3)

// startLimitedCluster returns one region with the sizes of a server, because queues of that size are
// what overload fills. Leaders have had the time to return to their preferred replicas.
func startLimitedCluster(t *testing.T, nodeCount, cellCount int, hardware Hardware) *Cluster {
	reserveClusterSlot(t)
	return newLimitedCluster(t, nodeCount, cellCount, hardware)
}

func reserveClusterSlot(t *testing.T) {
	t.Parallel()
	limitedClusterSlots <- struct{}{}
	t.Cleanup(func() { <-limitedClusterSlots })
}

// newLimitedCluster starts a further cluster in a test that has called startLimitedCluster.
func newLimitedCluster(t *testing.T, nodeCount, cellCount int, hardware Hardware) *Cluster {
	return newSeededLimitedCluster(t, *firstSeed, nodeCount, cellCount, hardware)
}

func newSeededLimitedCluster(t *testing.T, seed uint64, nodeCount, cellCount int, hardware Hardware) *Cluster {
	config := Config{Seed: seed, RegionCount: 1, NodesPerRegion: nodeCount, CellsPerRegion: cellCount}
	return newConfiguredLimitedCluster(t, config, hardware)
}

// newConfiguredLimitedCluster replaces config.Retention and config.Tuning.
func newConfiguredLimitedCluster(t *testing.T, config Config, hardware Hardware) *Cluster {
	config.Retention = time.Minute
	config.Tuning = node.Tuning{
		LogSegmentBytes: 8 << 20, LogTargetBytes: 1 << 30, RetainedLogBytes: 1 << 30,
		FlushBytes: 16 << 20, FlushInterval: time.Minute, PageBytes: cutlinev1.PageBytes,
	}
	if *isLogged {
		config.Log = t.Output()
	}
	c := StartCluster(t, config)
	c.Scheduler.RunFor(4 * time.Second)
	for _, limited := range c.Nodes {
		limited.SetHardware(hardware)
	}
	return c
}

// measureTraffic runs a new Traffic, and reports on duration after a warm-up.
func measureTraffic(c *Cluster, config TrafficConfig, duration time.Duration) TrafficReport {
	traffic := c.StartTraffic(config)
	c.Scheduler.RunFor(duration / 4)
	window := c.RunWindow(duration)
	traffic.Stop()
	return traffic.SummarizeWindow(window)
}

func TestTrafficBelowCapacityIsServedInFull(t *testing.T) {
	c := startLimitedCluster(t, 4, 4, smallMachine)
	const rate = 4000
	report := measureTraffic(c, TrafficConfig{Rate: rate, ReadFraction: 0.5}, time.Second)
	t.Log(report)
	if math.Abs(report.Goodput-rate) > 0.05*rate || report.GetErrorFraction() > 0 || report.TermCount > 0 {
		t.Fatalf("expected a goodput of %d/s without errors or new terms", rate)
	}
	if report.Reads.P50 < 2*clientLatency || report.Writes.P99 <= report.Writes.P50 ||
		report.Writes.Max > time.Second/20 {
		t.Fatal("expected latencies of a few round trips")
	}
}

func TestEachResourceBoundsCapacity(t *testing.T) {
	t.Parallel()
	const valueBytes, bytesPerSecond = 8 << 10, 4 << 20
	for name, test := range map[string]struct {
		hardware Hardware
		// copyCount is how often the resources of the three nodes together must handle each value.
		copyCount float64
	}{
		// Two of three values are forwarded, and each is replicated twice.
		"network": {Hardware{NetworkBytesPerSecond: bytesPerSecond}, 2 + 2.0/3},
		"disk":    {Hardware{Disk: environment.DiskSpeed{BytesPerSecond: bytesPerSecond}}, 3},
		"cpu":     {Hardware{CPU: environment.CPU{BytesPerSecond: bytesPerSecond}}, 2*(2+2.0/3) + 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLimitedCluster(t, 3, 6, test.hardware)
			report := measureTraffic(c, TrafficConfig{InFlightCount: 24, ValueBytes: valueBytes}, time.Second)
			limit := 3 * bytesPerSecond / (test.copyCount * valueBytes)
			if report.Goodput < 0.7*limit || report.Goodput > 1.05*limit {
				t.Fatalf("expected a goodput just below %.0f/s: %v", limit, report)
			}
		})
	}
}

func TestSlowSyncsDelayPutsOnly(t *testing.T) {
	const syncLatency = 100 * time.Millisecond
	c := startLimitedCluster(t, 3, 3, Hardware{Disk: environment.DiskSpeed{SyncLatency: syncLatency}})
	report := measureTraffic(c, TrafficConfig{Rate: 1000, ReadFraction: 0.5}, time.Second)
	if report.Writes.P99 < syncLatency/2 || report.Writes.P99 > 2*syncLatency || report.Reads.P50 > syncLatency/10 {
		t.Fatalf("expected that puts wait for a sync of %v, and gets do not: %v", syncLatency, report)
	}
}

func TestTrafficReportsOutageOfOneCellAndElections(t *testing.T) {
	c := startLimitedCluster(t, 3, 3, smallMachine)
	traffic := c.StartTraffic(TrafficConfig{Rate: 1000, Gateways: c.Nodes[:2]})
	victim := c.Nodes[2]
	ledGroupCount := 0
	for _, group := range c.ListGroups() {
		if c.FindLeader(group) == victim {
			ledGroupCount++
		}
	}
	victim.PowerLoss()
	failureWindow := c.RunWindow(2 * time.Second)
	victim.Start()
	returnWindow := c.RunWindow(6 * time.Second)
	traffic.Stop()

	failure := traffic.SummarizeWindow(failureWindow)
	if failure.ElectionCount != ledGroupCount || failure.LongestWriteOutage < 150*time.Millisecond {
		t.Errorf("expected %d elections after a silence of the leader: %v", ledGroupCount, failure)
	}
	if failure.LongestWriteOutage > 500*time.Millisecond {
		t.Errorf("expected a failover within 500 ms: %v", failure)
	}
	if returned := traffic.SummarizeWindow(returnWindow); returned.ElectionCount > 0 || returned.TermCount == 0 {
		t.Errorf("expected that leadership returns by a transfer, which is no election: %v", returned)
	}
}

func TestTrafficReportCountsFailures(t *testing.T) {
	t.Parallel()
	stalled, healthy := &trafficKey{cell: 1}, &trafficKey{cell: 2}
	traffic := &Traffic{isStopped: true, requests: []*trafficRequest{
		{key: healthy, isWrite: true, sentAt: 5, finishedAt: 11},
		{key: stalled, isWrite: true, sentAt: 10, finishedAt: 13, failure: ErrNotSent},
		{key: healthy, isWrite: true, sentAt: 11, finishedAt: 12},
		{key: healthy, isWrite: true, sentAt: 12, finishedAt: 14},
		{key: stalled, sentAt: 13, finishedAt: 25},
		{key: stalled, isWrite: true, sentAt: 14, finishedAt: 90, failure: ErrTimedOut},
		{key: stalled, isWrite: true, sentAt: 40, finishedAt: 50},
	}}
	window := Window{StartAt: 10, EndAt: 20}
	expected := TrafficReport{
		Window: window, SentCount: 5, RefusedCount: 1, UnknownCount: 1, LongestWriteOutage: 40,
		Goodput:  3 / time.Duration(10).Seconds(),
		Writes:   Percentiles{P50: 2, P99: InfiniteLatency, Max: InfiniteLatency},
		Reads:    Percentiles{P50: 12, P99: 12, Max: 12},
		Refusals: Percentiles{P50: 3, P99: 3, Max: 3},
	}
	if actual := traffic.SummarizeWindow(window); actual != expected {
		t.Fatalf("the report is %#v; expected %#v", actual, expected)
	}
}

func TestTrafficDetectsLostPut(t *testing.T) {
	c := startLimitedCluster(t, 3, 1, Hardware{})
	traffic := c.StartTraffic(TrafficConfig{})
	traffic.WriteAllKeys()
	s := &scenario{Cluster: c}
	s.requireAcknowledged(s.deleteKey(string(traffic.keys[3].name), c.Nodes...))
	requireFailure(t, c, "a get of", traffic.Stop)
}

func TestGreedyScansReadAllRows(t *testing.T) {
	c := startLimitedCluster(t, 4, 4, smallMachine)
	traffic := c.StartTraffic(TrafficConfig{ValueBytes: 8 << 10})
	traffic.WriteAllKeys()
	c.Scheduler.RunFor(time.Second)
	scans := StartGreedyScans(c.Nodes[0])
	c.WaitUntil(RecoveryTimeout, "two scans are complete", func() bool { return scans.CompletedCount >= 2 })
	scans.Stop()
	c.Scheduler.RunFor(2 * time.Second)
	var expectedBytes int64
	for _, key := range traffic.keys {
		expectedBytes += int64(scans.CompletedCount * (len(key.name) + 8<<10))
	}
	if scans.FailedCount > 0 || scans.ScannedBytes != expectedBytes {
		t.Fatalf("the scans are %+v; expected %d bytes and no failure", scans, expectedBytes)
	}
}
