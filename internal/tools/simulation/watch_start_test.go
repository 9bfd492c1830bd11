package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// See journal/bugs/watch-without-start-misses-lagging-range.md.
func TestKnownBugWatchWithoutStartMissesLaggingRange(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		replicas := s.ListReplicaNodes(s.cell.ID)
		ahead := s.ListRegionNodes((replicas[0].RegionIndex + 1) % 3)
		s.moveRegionTime(time.Hour, ahead)
		s.partitionNodes(ahead...)
		reader := s.startFeed(checker.Feed{Kind: checker.FeedWatch}, keyspace.Range{}, ahead[0])
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), replicas...)
		s.Heal()
		s.Scheduler.RunFor(10 * time.Second)
		s.require(!reader.HasEnded && !hasDelivered(reader, write), "the watch has failed or has the write, so the bug is fixed")
	})
}
