package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The link is slower than the floor of the background rate, and the gateway serves foreground requests.
func TestRelayedScansCompleteOnNarrowLink(t *testing.T) {
	const putCount, valueBytes, scanCount, linkBytesPerSecond = 64, 4 << 10, 4, 128 << 10
	config := Config{RegionCount: 2, Retention: time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes, FlushBytes: 8 << 20}}
	runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
		s.StopLoad()
		owners, gateway := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0]
		prefix := formatKey(s.cell, "scanned")
		for index := range putCount {
			s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
		}
		target := Target{AsOf: s.requireAcknowledged(s.putKey(formatKey(s.cell, "end"), owners...)).Revision}
		localKey := formatKey(s.Initial.Cells[s.Initial.FindCellIndex([]byte("r00/"))], "read")
		runGet := func() {
			s.getKey(localKey, gateway)
			s.Scheduler.RunFor(10 * time.Millisecond)
		}
		for end := s.Scheduler.GetTime() + 6*time.Second; s.Scheduler.GetTime() < end; {
			runGet()
		}
		for _, owner := range owners {
			link := s.Network.GetLink(owner.Machine, gateway.Machine)
			defer s.Network.SetLink(owner.Machine, gateway.Machine, link)
			link.BytesPerSecond = linkBytesPerSecond
			s.Network.SetLink(owner.Machine, gateway.Machine, link)
		}
		var reads []*checker.SnapshotRead
		for range scanCount {
			options := ScanOptions{Target: target, Keys: keyspace.NewPrefixRange([]byte(prefix)), Replica: owners[0].Identity.Name}
			s.NewClient("scenario", gateway).Scan(options, func(read *checker.SnapshotRead) { reads = append(reads, read) })
		}
		for len(reads) < scanCount {
			runGet()
		}
		for _, read := range reads {
			s.require(read.Outcome == checker.OutcomeOK && len(read.Rows) == putCount, "a scan ended as %s with %d rows: %s", read.Outcome, len(read.Rows), read.Error)
		}
	})
}
