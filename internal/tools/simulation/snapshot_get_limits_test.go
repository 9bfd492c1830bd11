package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
)

func TestSnapshotGetsOfLostRegionExcludeNoOthers(t *testing.T) {
	// The count exceeds the limits of all client loops of a node.
	const lostGetCount = 20_000
	options := scenarioOptions{Config: Config{RegionCount: 3, Retention: time.Minute}, meanDelay: time.Second}
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		key := formatKey(s.FindCell([]byte("r01/")), "key")
		write := s.waitForPut(failoverTimeout, key, s.ListRegionNodes(1)...)
		target := Target{Cut: s.waitForContainingCut(write, s.Nodes[0]).Number}
		s.partitionNodes(s.ListRegionNodes(2)...)
		s.Scheduler.RunFor(2 * time.Second)
		reader := s.NewClient("reader", s.Nodes[0])
		for index := range lostGetCount {
			reader.GetAtSnapshot(target, []byte(formatKey(s.cell, index)), func(*checker.SnapshotRead) {})
			if index%1000 == 0 {
				s.Scheduler.RunFor(10 * time.Millisecond)
			}
		}
		s.Scheduler.RunFor(10 * time.Millisecond)
		read := Await(s.Cluster, func(done func(*checker.SnapshotRead)) { reader.GetAtSnapshot(target, []byte(key), done) })
		s.require(len(read.Rows) == 1, "the get in a healthy region returned %d rows and error %q", len(read.Rows), read.Error)
	})
}
