package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/tools/checker"
)

// putBacklog returns the last of many writes, which span several cuts and pages.
func (s *scenario) putBacklog(gateways ...*Node) (last *checker.Operation) {
	for index := range 40 {
		last = s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, index), 8<<10, gateways...))
		s.Scheduler.RunFor(10 * time.Millisecond)
	}
	return last
}

func (s *scenario) requireDeliveryBeforeLostInterval(write *checker.Operation, reader *FeedReader) {
	reader.ResponseDelay = 20 * time.Millisecond
	s.WaitUntil(2*failoverTimeout, "the feed has ended", func() bool { return reader.HasEnded })
	s.require(strings.Contains(reader.Record.Error, "lost interval"), "feed %v has another end", reader.Record)
	s.require(hasDelivered(reader, write), "feed %v has omitted the write of %q", reader.Record, write.Key)
}

func TestFeedsDeliverEverythingBeforeLostRevisions(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		lostNodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(1)
		keys, start := keyspace.NewPrefixRange([]byte("r02/")), s.getLatestCut(survivors...)
		last := s.putBacklog(lostNodes...)
		s.Scheduler.RunFor(3 * time.Second)
		cutPower(lostNodes)
		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		s.Scheduler.RunFor(3 * time.Second)
		for _, record := range []checker.Feed{
			{Kind: checker.FeedChanges, FromCut: start.Number},
			{Kind: checker.FeedWatch, FromRevision: new(start.Watermark)},
			{Kind: checker.FeedOrderedWatch, FromRevision: new(start.Watermark)},
		} {
			s.requireDeliveryBeforeLostInterval(last, s.startFeed(record, keys, survivors...))
		}
	})
}

func TestChangesDeliverEverythingBeforeLostCuts(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		survivors := s.ListRegionNodes(2)
		record := checker.Feed{Kind: checker.FeedChanges, FromCut: s.getLatestCut(survivors...).Number}
		last := s.putBacklog(survivors...)
		s.waitForContainingCut(last, survivors...)
		s.Scheduler.RunFor(200 * time.Millisecond)
		cutPower(excludeNodes(s.Nodes, survivors...))
		s.RecoverGroups(newRootRecovery(), survivors...)
		s.requireDeliveryBeforeLostInterval(last, s.startFeed(record, getScenarioRange(s.cell), survivors...))
	})
}

func TestUnreachableCellDoesNotWithholdErrorOfWatch(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("r02", "r01")
		survivors := s.ListRegionNodes(1)
		record := checker.Feed{Kind: checker.FeedWatch, FromRevision: new(s.getLatestCut(survivors...).Watermark)}
		s.Scheduler.RunFor(3 * time.Second)
		cutPower(s.ListRegionNodes(2))
		s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
		s.Scheduler.RunFor(3 * time.Second)
		s.partitionNodes(survivors...)
		reader := s.startFeed(record, keyspace.NewPrefixRange([]byte("r0")), survivors...)
		s.WaitUntil(30*time.Second, "the watch has ended", func() bool { return reader.HasEnded })
		s.require(strings.Contains(reader.Record.Error, "lost interval"), "feed %v has another end", reader.Record)
	})
}
