package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// See journal/bugs/watch-without-start-misses-lagging-range.md.
func TestWatchWithoutStartHasWritesOfLaggingRange(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		replicas := s.ListReplicaNodes(s.cell.ID)
		ahead := s.ListRegionNodes((replicas[0].RegionIndex + 1) % 3)
		s.moveRegionTime(time.Hour, ahead)
		// The restarted root replica of that region receives a cut.
		s.Scheduler.RunFor(5 * time.Second)
		s.partitionNodes(ahead...)
		start := ahead[0].running.Gateway.GetClusterTime()
		reader := s.startFeed(checker.Feed{Kind: checker.FeedWatch}, keyspace.Range{}, ahead[0])
		resuming := s.startFeed(checker.Feed{Kind: checker.FeedWatch}, keyspace.Range{}, ahead...)
		// During the partition, this watch continues from its token after each update.
		resuming.ReopenPercent = 100
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), replicas...)
		s.Scheduler.RunFor(3 * time.Second)
		resuming.ReopenPercent = 0
		s.Heal()
		s.waitForDelivery(10*time.Second, write, reader, resuming)
		for _, record := range []*checker.Feed{reader.Record, resuming.Record} {
			s.require(record.Batches[0].IsLagging, "the first update names no lagging range: %+v", record.Batches[0])
			// The reachable ranges lack their writes up to start, so a scan at a lower revision would leave a gap.
			s.require(!slices.ContainsFunc(record.Batches, func(batch checker.FeedBatch) bool {
				return batch.Revision != 0 && batch.Revision < start
			}), "a revision below the start %d was announced: %+v", start, record.Batches)
		}
	})
}

func TestWatchWithoutStartAnnouncesRevisionOnceLaggingRangeReturns(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		replicas := s.ListReplicaNodes(s.cell.ID)
		isolated := s.ListRegionNodes((replicas[0].RegionIndex + 1) % 3)
		s.waitForHealth()
		s.partitionNodes(isolated...)
		reader := s.startFeed(checker.Feed{Kind: checker.FeedWatch}, keyspace.Range{}, isolated[0])
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), replicas...)
		s.Heal()
		s.WaitUntil(10*time.Second, "the watch has passed the write", func() bool {
			return reader.Record.GetLastBatch().Revision >= write.Revision
		})
		s.require(hasDelivered(reader, write) && len(reader.Errors) == 0, "the write is missing, or the watch had the errors %v", reader.Errors)
		s.stopFeeds(reader)
	})
}

func TestWatchWithoutStartIsRefusedWithoutCut(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		ahead := s.ListRegionNodes((s.ListReplicaNodes(s.cell.ID)[0].RegionIndex + 1) % 3)
		s.moveRegionTime(time.Hour, ahead)
		s.partitionNodes(ahead...)
		reader := s.NewClient("scenario", ahead[0]).StartFeed(&checker.Feed{Kind: checker.FeedWatch}, func() {})
		s.Scheduler.RunFor(10 * time.Second)
		s.require(len(reader.Record.Batches) == 0 && len(reader.Errors) > 0 && checker.ClassifyError(reader.Errors[0]) == checker.OutcomeRefused,
			"the watch has the updates %+v and the errors %v", reader.Record.Batches, reader.Errors)
		s.Heal()
		s.WaitUntil(10*time.Second, "the watch has started", func() bool { return len(reader.Record.Batches) > 0 })
	})
}
