package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

const (
	// laggingFeedCount exceeds the 128 read slots of a node, so that reads are merged.
	laggingFeedCount  = 320
	laggingGroupCount = 16
)

func (s *scenario) formatGroupKey(groupIndex int, name any) string {
	return formatKey(s.cell, fmt.Sprintf("lag/%02d/%v", groupIndex, name))
}

// startLaggingFeeds starts feeds of every kind at once through gateway. Each has a random range of groups, and starts at one of cuts.
func (s *scenario) startLaggingFeeds(gateway *Node, cuts []*checker.CutObservation) (readers []*FeedReader) {
	for range laggingFeedCount {
		firstGroup, start := s.random.IntN(laggingGroupCount), chooseElement(s.random, cuts)
		record := &checker.Feed{
			Kind:  chooseElement(s.random, []checker.FeedKind{checker.FeedChanges, checker.FeedWatch, checker.FeedOrderedWatch}),
			Start: checker.ByteString(s.formatGroupKey(firstGroup, "")),
			End:   checker.ByteString(s.formatGroupKey(firstGroup+1+s.random.IntN(4), "")),
		}
		if record.Kind == checker.FeedChanges {
			record.FromCut = start.Number
		} else {
			record.FromRevision = new(start.Watermark)
			record.WithPrevious = s.random.IntN(3) == 0
		}
		if s.random.IntN(8) == 0 {
			record.Replica = chooseElement(s.random, s.ListReplicaNodes(s.cell.ID)).Identity.Name
		}
		reader := s.NewClient("scenario", gateway).StartFeed(record, func() {})
		reader.ResponseDelay = chooseElement(s.random, []time.Duration{0, 0, 20 * time.Millisecond, 100 * time.Millisecond})
		reader.ReopenPercent = chooseElement(s.random, []int{0, 0, 2, 30})
		readers = append(readers, reader)
	}
	return readers
}

// putGroupKeys makes putCount puts to random groups, and returns a cut from before each tenth put.
func (s *scenario) putGroupKeys(putCount int, gateways ...*Node) (cuts []*checker.CutObservation) {
	for index := range putCount {
		if index%10 == 0 {
			cuts = append(cuts, s.getLatestCut(gateways...))
		}
		s.putRandomValue(s.formatGroupKey(s.random.IntN(laggingGroupCount), s.random.IntN(4)), 1+s.random.IntN(2<<10), gateways...)
		s.Scheduler.RunFor(5 * time.Millisecond)
	}
	return cuts
}

// putLargeRevision writes one revision with keyCount values of 150 KiB.
func (s *scenario) putLargeRevision(groupIndex, keyCount int, gateways ...*Node) {
	var txn client.Txn
	for index := range keyCount {
		value := append(s.NewClient("scenario").newValue(), make([]byte, 150<<10)...)
		txn.Then = append(txn.Then, client.OpPut(s.formatGroupKey(groupIndex, fmt.Sprint("large", index)), value))
	}
	operation, err := txn.BuildOperation()
	s.requireSuccess(err)
	s.requireAcknowledged(s.executeOperation(operation, gateways...))
}

func newLaggingFeedOptions() scenarioOptions {
	tuning := node.Tuning{PageBytes: 8 << 10, FlushBytes: 256 << 10}
	return scenarioOptions{Config: Config{RegionCount: 3, Retention: 5 * time.Minute, HasRecoveries: true, Tuning: tuning}, meanDelay: 200 * time.Millisecond}
}

func TestManyLaggingFeedsPassSplitsRestartsAndLargeRevisions(t *testing.T) {
	runScenario(t, newLaggingFeedOptions(), func(s *scenario) {
		owners, prefix := s.ListReplicaNodes(s.cell.ID), formatKey(s.cell, "lag/")
		depth := uint32(strings.Count(prefix, "/") + 1)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", owners...).SetGroupDepth(prefix, depth, done) }))
		s.waitForGroupDepth(prefix, depth)
		cuts := s.putGroupKeys(100, owners...)
		// With their previous rows, the second versions of these keys exceed one response.
		s.putLargeRevision(5, 8, owners...)
		s.putLargeRevision(5, 8, owners...)
		s.putLargeRevision(11, 3, owners...)
		cuts = append(cuts, s.putGroupKeys(100, owners...)...)
		gateway := chooseElement(s.random, s.Nodes)
		readers := s.startLaggingFeeds(gateway, cuts)
		for _, groupIndex := range []int{8, 3, 12} {
			s.Scheduler.RunFor(chooseDuration(s.random, 0, 400*time.Millisecond))
			s.splitAt(s.formatGroupKey(groupIndex, ""), owners...)
			restartNodes(chooseElement(s.random, owners))
			s.putGroupKeys(20, owners...)
		}
		s.waitForHealth()
		var lastWrites []*checker.Operation
		for groupIndex := range laggingGroupCount {
			lastWrites = append(lastWrites, s.waitForPut(failoverTimeout, s.formatGroupKey(groupIndex, "last"), owners...))
		}
		for _, reader := range readers {
			index := slices.IndexFunc(lastWrites, func(write *checker.Operation) bool { return write.Key >= reader.Record.Start })
			s.waitForDelivery(RecoveryTimeout, lastWrites[index], reader)
		}
		s.stopFeeds(readers...)
	})
}

func TestManyLaggingFeedsEndAtLostInterval(t *testing.T) {
	runScenario(t, newLaggingFeedOptions(), func(s *scenario) {
		owners := s.ListRegionNodes(2)
		cuts := s.putGroupKeys(200, owners...)
		var keptWrites []*checker.Operation
		for groupIndex := range laggingGroupCount {
			keptWrites = append(keptWrites, s.requireAcknowledged(s.putKey(s.formatGroupKey(groupIndex, "kept"), owners...)))
		}
		s.Scheduler.RunFor(time.Second)
		readers := s.startLaggingFeeds(s.Nodes[0], cuts)
		s.loseWrite(s.formatGroupKey(4, "lost"))
		readers = append(readers, s.startLaggingFeeds(s.Nodes[0], cuts)...)
		// The feeds that start after the interval share merged reads with those that end at it.
		last := s.waitForPut(failoverTimeout, s.formatGroupKey(0, "first"), s.Nodes...)
		s.WaitUntil(RecoveryTimeout, "a cut follows the interval", func() bool { return s.getLatestCut(s.Nodes...).Watermark > last.Revision })
		laterReaders := s.startLaggingFeeds(s.Nodes[0], s.putGroupKeys(50, s.Nodes...)[2:])
		for _, reader := range readers {
			s.WaitUntil(RecoveryTimeout, fmt.Sprintf("feed %v has ended", reader.Record), func() bool { return reader.HasEnded })
			index := slices.IndexFunc(keptWrites, func(write *checker.Operation) bool { return write.Key >= reader.Record.Start })
			if reader.Record.Outcome != checker.OutcomeInvalid { // Its replica has left the cell.
				s.requireDeliveryBeforeLostInterval(keptWrites[index], reader)
			}
		}
		s.require(!slices.ContainsFunc(laterReaders, func(reader *FeedReader) bool { return reader.HasEnded }), "a feed that started after the interval has ended")
		s.stopFeeds(laterReaders...)
	})
}

// A fast watch has read the writes that a recovery then loses. A slow watch of the same range is still far before them.
func TestSlowWatchGetsNoLostWriteFromCachedPage(t *testing.T) {
	const keptCount, lostCount, valueBytes = 60, 20, 4 << 10
	runSeeds(t, newLaggingFeedOptions(), func(s *scenario) {
		s.StopLoad()
		owners, gateway, keys := s.ListRegionNodes(2), s.Nodes[0], keyspace.NewPrefixRange([]byte(formatKey(s.cell, "lag/")))
		record := checker.Feed{Kind: checker.FeedWatch, FromRevision: new(s.requireAcknowledged(s.putKey(formatKey(s.cell, "start"), owners...)).Revision)}
		var kept, lost *checker.Operation
		for index := range keptCount {
			kept = s.requireAcknowledged(s.putRandomValue(s.formatGroupKey(0, index), valueBytes, owners...))
		}
		s.Scheduler.RunFor(time.Second)
		startSurvivor := cutPower(owners[:1])
		s.waitForPut(failoverTimeout, formatKey(s.cell, "failover"), owners[1:]...)
		for index := range lostCount {
			lost = s.requireAcknowledged(s.putRandomValue(s.formatGroupKey(1, index), valueBytes, owners[1:]...))
		}
		slow := s.startFeed(record, keys, gateway)
		slow.ResponseDelay = 2 * time.Second
		s.waitForDelivery(time.Minute, lost, s.startFeed(record, keys, gateway))
		cutPower(owners[1:])
		startSurvivor()
		s.requireReportedLoss(s.RecoverGroups(newPrefixRecovery("r02"), gateway), lost)
		s.require(len(listChanges(slow)) < keptCount/2, "the slow watch has %d changes before the end of the recovery", len(listChanges(slow)))
		slow.ResponseDelay = 0
		s.WaitUntil(time.Minute, "the slow watch has ended", func() bool { return slow.HasEnded })
		s.requireDeliveryBeforeLostInterval(kept, slow)
		s.require(len(listChanges(slow)) == keptCount, "the slow watch has %d changes; expected the %d that were kept", len(listChanges(slow)), keptCount)
	})
}
