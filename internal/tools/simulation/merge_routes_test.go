package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

// A node without a replica misses a merge and many later ones, and returns while the root is unreachable (I8). In every
// second seed, a new cell starts at the first key of the absorbed one.
func TestReturningNodeRoutesAbsorbedKeysWithoutRoot(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 4}, seedCount: 2, meanDelay: time.Second}
	options.Retention = time.Minute
	runScenario(t, options, func(s *scenario) {
		const laterMergeCount = 17
		boundary, writes := s.splitWithWrites()
		region := s.ListRegionNodes(2)
		members := slices.Concat(s.ListReplicaNodes(s.cell.ID), s.ListReplicaNodes(s.FindCell([]byte(boundary)).ID))
		gateway := excludeNodes(region, members...)[0]
		s.Scheduler.RunFor(3 * time.Second)
		gateway.Kill()
		s.mergeAt(boundary, members...)
		for range laterMergeCount {
			s.splitAt(formatKey(s.cell, "c"), members...)
			s.mergeAt(formatKey(s.cell, "c"), members...)
		}
		if s.config.Seed%2 == 0 {
			s.splitAt(boundary, members...)
		}
		s.partitionNodes(region...)
		// The local replica of the root must not supply the directory either.
		s.blockLinks([]*Node{gateway}, excludeNodes(s.ListReplicaNodes(rootID), gateway))
		gateway.Start()
		s.waitForValues(writes, gateway)
		reader := s.NewClient("reader", gateway)
		scan := ScanOptions{Target: Target{AsOf: writes[1].Revision}, Keys: getScenarioRange(s.cell)}
		read := Await(s.Cluster, func(done func(*checker.SnapshotRead)) { reader.Scan(scan, done) })
		s.require(read.Outcome == checker.OutcomeOK, "the scan ended as %s: %s", read.Outcome, read.Error)
		s.splitAt(boundary, gateway)
	})
}
