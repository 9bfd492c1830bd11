package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// The ranges overlap but differ, so each watch reads every write itself. Together they would need more than the network interface.
func TestKnownBugManyOverlappingReplaysStayBehindOnBusyNode(t *testing.T) {
	const watchCount, initialLag, duration = 16, 6 * time.Second, 3 * time.Second
	c := startLimitedCluster(t, 4, 1, smallMachine)
	cell := c.Initial.Cells[0]
	traffic := c.StartTraffic(TrafficConfig{Rate: 650, ValueBytes: 4 << 10})
	c.Scheduler.RunFor(initialLag)
	gateway := excludeNodes(c.Nodes, c.ListReplicaNodes(cell.ID)...)[0]
	live := runReplays(gateway, "", c.GetTrueTime(), watchCount, duration)
	lagging := runReplays(gateway, "", c.GetTrueTime()-initialLag.Microseconds(), watchCount, duration)
	traffic.Stop()
	if len(live.failures)+len(lagging.failures) > 0 || lagging.changeCount == 0 {
		t.Fatalf("the live watches have the result %+v, and the lagging ones %+v", live, lagging)
	}
	if lagging.changeCount > live.changeCount {
		t.Errorf("the lagging watches have %d changes and the live ones %d, so the known bug is fixed", lagging.changeCount, live.changeCount)
	}
}

// The ranges differ, so the watches share no read. No node serves foreground requests, so
// each page has 1 MiB whatever its window, and the queued pages exceed their timeout.
func TestKnownBugConcurrentRemoteReplaysTimeOutOnNarrowLink(t *testing.T) {
	const putCount, valueBytes, watchCount, linkBytesPerSecond, duration = 128, 16 << 10, 12, 4_000_000 / 8, 15 * time.Second
	config := Config{RegionCount: 2, Retention: 5 * time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes, FlushBytes: 8 << 20}}
	runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
		s.StopLoad()
		owners, gateway, prefix := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0], formatKey(s.cell, "watched")
		start := s.requireAcknowledged(s.putKey(formatKey(s.cell, "start"), owners...)).Revision
		for index := range putCount {
			s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
		}
		s.Scheduler.RunFor(6 * time.Second)
		defer s.ResetLinks()
		for _, owner := range owners {
			link := s.Network.GetLink(owner.Machine, gateway.Machine)
			link.BytesPerSecond = linkBytesPerSecond
			s.Network.SetLink(owner.Machine, gateway.Machine, link)
		}
		control := runReplays(gateway, prefix, start, 1, duration)
		s.require(len(control.failures) == 0 && control.changeCount == putCount,
			"a single watch has %d of %d changes and the errors %v", control.changeCount, putCount, control.failures)
		failures := runReplays(gateway, prefix, start, watchCount, duration).failures
		s.require(len(failures) > 0, "none of %d watches failed in %v, so the known bug is fixed", watchCount, duration)
		for _, failure := range failures {
			s.require(strings.Contains(failure.Error(), "has made no progress"), "a watch failed with %q; expected a stall", failure)
		}
	})
}
