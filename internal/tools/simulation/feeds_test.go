package simulation

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/feed"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// startFeed starts a feed of keys with the other fields of record, and waits for its first response.
func (s *scenario) startFeed(record checker.Feed, keys keyspace.Range, gateways ...*Node) *FeedReader {
	record.Start, record.End = checker.ByteString(keys.Start), checker.ByteString(keys.End)
	reader := s.NewClient("scenario", gateways...).StartFeed(&record, func() {})
	s.stepUntil(failoverTimeout, "the feed has started", func() bool { return len(record.Batches) > 0 || reader.HasEnded })
	return reader
}

// stopFeeds ends readers, which puts them into the History.
func (s *scenario) stopFeeds(readers ...*FeedReader) {
	for _, reader := range readers {
		reader.Stop()
	}
	s.WaitUntil(2*feedReadTimeout, "the feeds have ended", func() bool {
		return !slices.ContainsFunc(readers, func(reader *FeedReader) bool { return !reader.HasEnded })
	})
}

func listChanges(reader *FeedReader) (changes []checker.Change) {
	for _, batch := range reader.Record.Batches {
		changes = append(changes, batch.Changes...)
	}
	return changes
}

func hasDelivered(reader *FeedReader, write *checker.Operation) bool {
	return slices.ContainsFunc(listChanges(reader), func(change checker.Change) bool { return change.Key == write.Key && change.Revision == write.Revision })
}

func (s *scenario) waitForDelivery(timeout time.Duration, write *checker.Operation, readers ...*FeedReader) {
	for _, reader := range readers {
		s.WaitUntil(timeout, fmt.Sprintf("feed %v has the write of %q", reader.Record, write.Key), func() bool { return hasDelivered(reader, write) })
	}
}

// startEveryFeedKind starts a change feed, a watch and an ordered watch with the other fields of record.
func (s *scenario) startEveryFeedKind(record checker.Feed, keys keyspace.Range, gateways ...*Node) (readers []*FeedReader) {
	for _, record.Kind = range []checker.FeedKind{checker.FeedChanges, checker.FeedWatch, checker.FeedOrderedWatch} {
		if record.FromCut = 0; record.Kind == checker.FeedChanges {
			record.FromCut = s.getLatestCut(gateways...).Number
		}
		readers = append(readers, s.startFeed(record, keys, gateways...))
	}
	return readers
}

func getFeedUsage(owner *Node) feed.Usage { return owner.GetRunning().Feeds.GetUsage() }

func TestStalledFeedsExpireAndHoldNothing(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention}, func(s *scenario) {
		gateway := s.Nodes[0]
		readers := s.startEveryFeedKind(checker.Feed{}, s.cell.Range, gateway)
		for _, reader := range readers {
			reader.ResponseDelay = 3 * feed.SlowConsumerTimeout
		}
		s.Scheduler.RunFor(2 * time.Second)
		s.waitForCollection(s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...)).Revision, s.Nodes...)
		s.WaitUntil(2*feed.SlowConsumerTimeout, "the node has dropped the feeds", func() bool {
			return getFeedUsage(gateway) == feed.Usage{SlowConsumerCount: len(readers)}
		})
		for _, reader := range readers {
			s.WaitUntil(RecoveryTimeout, "the feed has ended", func() bool { return reader.HasEnded })
			s.require(len(reader.Errors) > 0 && cutlinev1.FindError(reader.Errors[0]).Code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED &&
				reader.Record.Outcome == checker.OutcomeExpired, "feed %v was resumed after %v; expected OVERLOADED, then EXPIRED", reader.Record, reader.Errors)
		}
	})
}

func TestFeedsOfReplicaContinueAfterCheckpointCopy(t *testing.T) {
	config := Config{Retention: time.Minute, Tuning: node.Tuning{RetainedLogBytes: 4 << 10, FlushInterval: 300 * time.Millisecond}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 2}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		lagging := followers[0]
		readers := s.startEveryFeedKind(checker.Feed{Replica: lagging.Identity.Name}, s.cell.Range, lagging)
		moving := s.startFeed(checker.Feed{Kind: checker.FeedWatch}, s.cell.Range, followers[1])
		s.partitionNodes(lagging)
		var write *checker.Operation
		for range 60 {
			write = s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), 16<<10, leader))
			s.Scheduler.RunFor(100 * time.Millisecond)
		}
		// This watch resumes at a position that the lagging replica has not reached.
		s.waitForDelivery(time.Second, write, moving)
		moving.Record.Replica, moving.client.nodes, moving.ReopenPercent = lagging.Identity.Name, []*Node{lagging}, 100
		s.Scheduler.RunFor(2 * time.Second)
		s.require(!hasDelivered(readers[1], write), "the isolated replica has delivered a new write")
		s.Heal()
		s.waitForHealth()
		readers = append(readers, moving)
		s.waitForDelivery(RecoveryTimeout, s.waitForPut(failoverTimeout, formatKey(s.cell, "last"), s.Nodes...), readers...)
		s.require(s.countInstalledCheckpoints(lagging, s.cell.ID) > 0, "the replica has caught up without a checkpoint")
		s.stopFeeds(readers...)
	})
}

func TestWatchLeavesReplicaWithoutLeader(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		reader := s.startFeed(checker.Feed{Kind: checker.FeedWatch}, s.cell.Range, followers[0])
		s.blockLinks([]*Node{leader}, followers[:1])
		for range 10 {
			s.waitForDelivery(time.Second, s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), leader, followers[1]), reader)
		}
		s.require(len(reader.Errors) == 0, "the watch has failed: %v", reader.Errors)
		s.stopFeeds(reader)
	})
}

func TestWatchContinuesWithoutRoot(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 4, Retention: time.Minute}}, func(s *scenario) {
		local := s.ListRegionNodes(2)
		// This node has no replica of the cell, and so learns of its split from its peers.
		gateway := excludeNodes(local, s.ListReplicaNodes(s.cell.ID)...)[0]
		readers := s.startEveryFeedKind(checker.Feed{}, keyspace.Range{}, gateway)
		changes, wide, ordered := readers[0], readers[1], readers[2]
		s.partitionNodes(local...)
		s.Scheduler.RunFor(3 * time.Second)
		narrow := s.startFeed(checker.Feed{Kind: checker.FeedOrderedWatch}, s.cell.Range, gateway)
		s.splitAt(formatKey(s.cell, "m"), s.ListReplicaNodes(s.cell.ID)...)
		var write *checker.Operation
		for _, name := range []string{"a", "z"} {
			write = s.waitForPut(failoverTimeout, formatKey(s.cell, name), s.ListReplicaNodes(s.cell.ID)...)
			s.waitForDelivery(time.Second, write, narrow, wide)
		}
		progress := wide.Record.GetLastBatch()
		s.require(progress.IsLagging && progress.Revision < write.Revision, "the watch of all regions has the progress %+v", progress)
		s.require(!hasDelivered(changes, write) && !hasDelivered(ordered, write), "an ordered feed has overtaken the unreachable regions")
		s.Heal()
		s.waitForDelivery(RecoveryTimeout, write, changes, ordered)
		s.WaitUntil(RecoveryTimeout, "the watch is complete again", func() bool { return wide.Record.GetLastBatch().Revision >= write.Revision })
		s.stopFeeds(append(readers, narrow)...)
	})
}

func TestChangesAreIdenticalOnEveryReplica(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{CellsPerRegion: 3, Retention: time.Minute}, meanDelay: 10 * time.Millisecond}, func(s *scenario) {
		first := s.getLatestCut(s.Nodes...)
		live := s.startFeed(checker.Feed{Kind: checker.FeedChanges, FromCut: first.Number}, keyspace.Range{}, s.Nodes...)
		s.Scheduler.RunFor(2 * time.Second)
		s.splitAt(GetKeyPrefix(s.cell)+"00000/register-2", s.Nodes...)
		leader, _ := s.getRoles(s.cell.ID)
		restartNodes(leader)
		s.waitForHealth()
		s.waitForDelivery(RecoveryTimeout, s.waitForPut(failoverTimeout, formatKey(s.cell, "last"), s.Nodes...), live)
		s.stopFeeds(live)
		expected := listChanges(live)
		for index, member := range s.Nodes {
			reader := s.startFeed(checker.Feed{Kind: checker.FeedChanges, FromCut: first.Number, Replica: member.Identity.Name}, keyspace.Range{}, s.Nodes...)
			reader.ReopenPercent = 10 * index
			s.WaitUntil(time.Minute, "the feed has caught up", func() bool { return len(listChanges(reader)) >= len(expected) || reader.HasEnded })
			s.stopFeeds(reader)
			changes := listChanges(reader)
			s.require(len(changes) >= len(expected) && reflect.DeepEqual(changes[:len(expected)], expected), "the feed of %s differs from the live one", member.Identity.Name)
		}
	})
}

func TestChangesSkipCutsWithoutWrites(t *testing.T) {
	config := Config{CellsPerRegion: 2, Retention: time.Hour, Tuning: node.Tuning{ReportInterval: 5 * time.Millisecond, PageBytes: 64 << 10}}
	runScenario(t, scenarioOptions{Config: config, meanDelay: 10 * time.Millisecond}, func(s *scenario) {
		first := s.getLatestCut(s.Nodes...)
		var write *checker.Operation
		for range 2 {
			s.Scheduler.RunFor(12 * time.Second)
			write = s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
			// The checker needs both cuts to verify the cut of the change.
			s.waitForCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: s.waitForContainingCut(write, s.Nodes...).Number - 1}}, s.Nodes...)
		}
		reader := s.startFeed(checker.Feed{Kind: checker.FeedChanges, FromCut: first.Number}, getScenarioRange(s.cell), s.Nodes...)
		s.waitForDelivery(time.Second, write, reader)
		s.stopFeeds(reader)
		longestStep, previousCut := uint64(0), first.Number
		for _, batch := range reader.Record.Batches {
			longestStep, previousCut = max(longestStep, batch.CompletedCut-previousCut), batch.CompletedCut
		}
		s.require(longestStep > 1000 && len(listChanges(reader)) == 2, "the feed has %d changes, and at most %d cuts in a response", len(listChanges(reader)), longestStep)
	})
}

func TestOrderedWatchAdvancesIdleCells(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{CellsPerRegion: 3}}, func(s *scenario) {
		s.StopLoad()
		reader := s.startFeed(checker.Feed{Kind: checker.FeedOrderedWatch}, keyspace.Range{}, s.Nodes[0])
		for range 10 {
			s.Scheduler.RunFor(chooseDuration(s.random, 0, time.Second))
			s.waitForDelivery(2*pollInterval, s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...)), reader)
		}
		s.stopFeeds(reader)
	})
}

func TestFrequentProgressFollowsTimeOfNode(t *testing.T) {
	const maxLag = 1200 * time.Millisecond
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		s.StopLoad()
		var session *feed.Session
		var revision int64
		_, _ = awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(struct{}, error)) {
			session = running.Feeds.OpenSession()
			session.StartWatch(&cutlinev1.StartWatch{Ordered: true, FrequentProgress: true})
			var handleResponse func(*cutlinev1.WatchResponse, error)
			handleResponse = func(response *cutlinev1.WatchResponse, err error) {
				if err == nil {
					revision = response.Updates[0].Revision
					session.ReadNext(handleResponse)
				}
			}
			session.ReadNext(handleResponse)
			respond(struct{}{}, nil)
		})
		s.Scheduler.RunFor(2 * time.Second)
		for range 500 {
			s.Scheduler.RunFor(10 * time.Millisecond)
			lag := time.Duration(s.Nodes[0].GetRunning().Gateway.GetClusterTime()-revision) * time.Microsecond
			s.require(lag <= maxLag, "the revision of the watch is %v behind; expected at most %v", lag, maxLag)
		}
		session.Close()
	})
}

func TestUnreadWatchesDelayNoWriterAndNoWatch(t *testing.T) {
	const unreadCount, watchesPerStream, pageBytes = 2000, 100, 8 << 10
	runScenario(t, scenarioOptions{Config: Config{Tuning: node.Tuning{PageBytes: pageBytes, FlushBytes: 1 << 20}}}, func(s *scenario) {
		gateway, keys := s.Nodes[0], getScenarioRange(s.cell)
		_, _ = awaitRequest(s, gateway, func(running *node.Node, respond func(struct{}, error)) {
			for range unreadCount / watchesPerStream {
				session := running.Feeds.OpenSession()
				for id := range uint64(watchesPerStream) {
					session.StartWatch(&cutlinev1.StartWatch{Id: id, Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}})
				}
			}
			respond(struct{}{}, nil)
		})
		reader := s.startFeed(checker.Feed{Kind: checker.FeedWatch}, keys, gateway)
		peakBytes, writtenBytes := 0, 0
		for index := 0; getFeedUsage(gateway).SlowConsumerCount < unreadCount/watchesPerStream; index++ {
			s.require(index < 10_000, "the unread streams have not failed")
			write := s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, index), 1<<10, gateway))
			s.stepUntil(20*time.Millisecond, "the watch that is read has the write", func() bool { return reader.Record.GetLastBatch().Revision >= write.Revision })
			s.require(write.Return-write.Call < checker.Timestamp(20*time.Millisecond), "a write took %v", time.Duration(write.Return-write.Call))
			s.Scheduler.RunFor(10 * time.Millisecond)
			peakBytes, writtenBytes = max(peakBytes, getFeedUsage(gateway).QueueBytes), writtenBytes+1<<10
		}
		s.require(peakBytes > 0 && peakBytes <= unreadCount*2*pageBytes && writtenBytes > 20*pageBytes, "queues of %d bytes followed writes of %d bytes", peakBytes, writtenBytes)
		s.require(getFeedUsage(gateway).RangeCount == 1, "the usage is %+v after the unread streams have failed", getFeedUsage(gateway))
		s.stopFeeds(reader)
	})
}
