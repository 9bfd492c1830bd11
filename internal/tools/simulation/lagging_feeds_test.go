package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/storage/history"
	"github.com/muralto/cutline/internal/tools/checker"
)

// replayResult sums up the updates of all watches of one session.
type replayResult struct {
	changeCount     int
	highestRevision int64
	failures        []error
}

// runReplays is startReplays for duration.
func runReplays(gateway *Node, prefix string, fromRevision int64, watchCount int, duration time.Duration) replayResult {
	result, stopReplays := startReplays(gateway, prefix, fromRevision, watchCount)
	defer stopReplays()
	gateway.cluster.Scheduler.RunFor(duration)
	return *result
}

// startReplays starts watchCount watches of prefix from fromRevision through gateway. Their ranges have different ends.
func startReplays(gateway *Node, prefix string, fromRevision int64, watchCount int) (_ *replayResult, stopReplays func()) {
	request, result := new(cutlinev1.WatchRequest), &replayResult{highestRevision: fromRevision}
	for id := range uint64(watchCount) {
		keys := &cutlinev1.KeyRange{Start: []byte(prefix), End: fmt.Appendf(nil, "%s~%d", prefix, id)}
		request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: keys, FromRevision: &fromRevision})
	}
	session := gateway.GetRunning().Feeds.OpenSession()
	session.HandleRequest(request, func() {})
	var recordResponse func(*cutlinev1.WatchResponse, error)
	recordResponse = func(response *cutlinev1.WatchResponse, err error) {
		if err != nil {
			result.failures = append(result.failures, err)
			return
		}
		for _, update := range response.Updates {
			result.changeCount += len(update.Changes)
			result.highestRevision = max(result.highestRevision, update.Revision)
			if update.Error != nil {
				result.failures = append(result.failures, update.Error)
			}
		}
		session.ReadNext(recordResponse)
	}
	session.ReadNext(recordResponse)
	return result, session.Close
}

// The puts use about a quarter of the capacity of the cell.
func TestThrottledWatchCatchesUpWithWrites(t *testing.T) {
	const initialLag, duration = 6 * time.Second, 4 * time.Second
	c := startLimitedCluster(t, 3, 1, smallMachine)
	traffic := c.StartTraffic(TrafficConfig{Rate: 650, ValueBytes: 4 << 10})
	c.Scheduler.RunFor(initialLag)
	result := runReplays(c.Nodes[0], "", c.GetTrueTime()-initialLag.Microseconds(), 1, duration)
	if len(result.failures) > 0 || result.changeCount == 0 {
		t.Fatalf("the watch has %d changes and the errors %v", result.changeCount, result.failures)
	}
	checkAtMost(t, "the final lag", time.Duration(c.GetTrueTime()-result.highestRevision)*time.Microsecond, time.Second)
	traffic.Stop()
}

// The watchers start at different revisions, and read at different rates. Each must get exactly its suffix of the writes.
func TestLaggingWatchersShareTheirReads(t *testing.T) {
	const putCount, valueBytes, maxReadFactor, readSlotCount = 512, 4 << 10, 8, 128
	config := Config{Retention: 5 * time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes, FlushBytes: 1 << 20}}
	// With 400 watchers, the read slots are taken and reads are merged.
	for _, watcherCount := range []int{40, 400} {
		t.Run(fmt.Sprint(watcherCount), func(t *testing.T) {
			runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
				s.StopLoad()
				prefix, gateway := formatKey(s.cell, "watched"), s.Nodes[0].GetRunning()
				var revisions []int64
				for index := range putCount {
					write := s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, s.Nodes...)
					revisions = append(revisions, s.requireAcknowledged(write).Revision)
				}
				s.Scheduler.RunFor(6 * time.Second)
				initialBytes := gateway.Background.GetStatus().TotalBytes
				received := make([][]int64, watcherCount)
				for index := range watcherCount {
					session := gateway.Feeds.OpenSession()
					defer session.Close()
					keys := &cutlinev1.KeyRange{Prefix: []byte(prefix)}
					session.StartWatch(&cutlinev1.StartWatch{Range: keys, FromRevision: &revisions[index]})
					var recordResponse func(*cutlinev1.WatchResponse, error)
					recordResponse = func(response *cutlinev1.WatchResponse, err error) {
						for _, update := range response.GetUpdates() {
							for _, change := range update.Changes {
								received[index] = append(received[index], change.Revision)
							}
						}
						if err == nil {
							s.Scheduler.Schedule(time.Duration(index%20)*10*time.Millisecond, func() { session.ReadNext(recordResponse) })
						}
					}
					session.ReadNext(recordResponse)
				}
				s.Scheduler.RunFor(5 * time.Second)
				for index := range received {
					s.require(slices.Equal(received[index], revisions[index+1:]),
						"watcher %d has %d changes; expected the last %d writes in order", index, len(received[index]), putCount-index-1)
				}
				readBytes := gateway.Background.GetStatus().TotalBytes - initialBytes
				// The first page of each read slot has a position of its own.
				maxBytes := min(watcherCount, readSlotCount)*history.SmallPageBytes + maxReadFactor*putCount*valueBytes
				s.require(readBytes <= int64(maxBytes), "the node has read %d bytes for %d bytes of writes", readBytes, putCount*valueBytes)
			})
		})
	}
}

// The remote replays are overdue too, and always have a read in progress.
func TestRemoteReplaysLeaveOverdueReadsToRegionalWatch(t *testing.T) {
	const putCount, valueBytes, remoteWatchCount = 512, 4 << 10, 6
	config := Config{RegionCount: 2, Retention: 5 * time.Minute, Tuning: node.Tuning{PageBytes: 8 << 10, FlushBytes: 8 << 20}}
	runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
		s.StopLoad()
		gateway := s.ListRegionNodes(0)[0]
		regionalCell := s.Initial.Cells[slices.IndexFunc(s.Initial.Cells, func(cell directory.Cell) bool { return cell.Region == formatRegion(0) })]
		start := s.GetTrueTime()
		var last *checker.Operation
		for index := range putCount {
			s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, index), valueBytes, s.ListReplicaNodes(s.cell.ID)...))
			last = s.requireAcknowledged(s.putRandomValue(formatKey(regionalCell, index), valueBytes, gateway))
		}
		s.Scheduler.RunFor(6 * time.Second)
		for _, owner := range s.ListRegionNodes(1) {
			link := s.Network.GetLink(owner.Machine, gateway.Machine)
			link.Latency += 300 * time.Millisecond
			s.Network.SetLink(owner.Machine, gateway.Machine, link)
		}
		_, stopReplays := startReplays(gateway, formatKey(s.cell, ""), start, remoteWatchCount)
		defer stopReplays()
		s.Scheduler.RunFor(3 * time.Second)
		initialBytes := gateway.GetRunning().Background.GetStatus().TotalBytes
		reader := s.startFeed(checker.Feed{Kind: checker.FeedWatch, FromRevision: &start}, getScenarioRange(regionalCell), gateway)
		reader.ResponseDelay = 10 * time.Millisecond // The watch stays behind its pace.
		s.waitForDelivery(time.Minute, last, reader)
		throttledBytes := gateway.GetRunning().Background.GetStatus().TotalBytes - initialBytes
		s.require(throttledBytes < putCount*valueBytes, "%d bytes were throttled; expected less than the regional watch has read", throttledBytes)
	})
}

// Two watches of one cell are 9 s behind, and must outpace its writes, while puts and gets use 70% of the capacity.
func TestFlowControlOfOverdueReplays(t *testing.T) {
	const duration = 4 * time.Second
	c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
	config := TrafficConfig{InFlightCount: 512, ReadFraction: 0.5, ValueBytes: 4 << 10}
	capacity := measureTraffic(c, config, time.Second)
	config.InFlightCount = 0
	config.Rate = 0.7 * capacity.Goodput
	start := c.GetTrueTime()
	traffic := c.StartTraffic(config)
	c.Scheduler.RunFor(7 * time.Second)
	beforeWindow := runBaseline(c, 2*time.Second)
	prefix := GetKeyPrefix(c.Initial.Cells[1])
	var results []*replayResult
	for _, gateway := range c.Nodes[:2] {
		result, stopReplays := startReplays(gateway, prefix, start, 1)
		defer stopReplays()
		results = append(results, result)
	}
	replayWindow := c.RunWindow(duration)
	for _, result := range results {
		advance := time.Duration(result.highestRevision-start) * time.Microsecond
		t.Logf("a replay has advanced by %v", advance)
		if len(result.failures) > 0 || advance <= duration {
			t.Errorf("a replay has advanced by %v in %v, with the errors %v", advance, duration, result.failures)
		}
	}
	traffic.Stop()
	before, during := logWindow(t, "before", traffic, beforeWindow), logWindow(t, "replays", traffic, replayWindow)
	checkAtMost(t, "the error fraction", during.GetErrorFraction(), 0.0001)
	checkTailLatency(t, during, before, 1.5)
}

// The cell has written faster than the floor of the background rate.
func TestFeedOverMinuteBehindCatchesUpOnBusyNode(t *testing.T) {
	const initialLag, duration = 70 * time.Second, 4 * time.Second
	c := startLimitedCluster(t, 3, 1, smallMachine)
	rule := &cutlinev1.SetRuleRequest{RetentionMs: new(uint64(time.Hour.Milliseconds()))}
	if err := Await(c, func(done func(error)) { c.NewClient("operator", c.Nodes[0]).changeRule(rule, done) }); err != nil {
		t.Fatal(err)
	}
	start := c.GetTrueTime()
	traffic := c.StartTraffic(TrafficConfig{Rate: 500, ValueBytes: 4 << 10})
	c.Scheduler.RunFor(2 * duration)
	traffic.SetRate(20)
	c.Scheduler.RunFor(initialLag - 2*duration)
	defer startOverflows(c)()
	c.Scheduler.RunFor(time.Second)
	replay := runReplays(c.Nodes[0], "", start, 1, duration)
	traffic.Stop()
	if len(replay.failures) > 0 || replay.changeCount == 0 {
		t.Fatalf("the watch has the result %+v", replay)
	}
	if progress := time.Duration(replay.highestRevision-start) * time.Microsecond; progress < 3*duration {
		t.Errorf("the watch has read the writes of %v in %v; expected three times as much", progress, duration)
	}
}

// The node of the watches has a replica without the older history, so it reads from peers whose throttles are at their floor.
func TestReplayThroughIncompleteReplicaKeepsItsPace(t *testing.T) {
	const watchCount, duration = 4, 4 * time.Second // The puts after s.old take over 10 s.
	runDeferredScenario(t, func(s *deferredScenario) {
		s.followers[0].Destroy()
		target := s.addIncompleteVoter(s.followers[0])
		defer startOverflows(s.Cluster)()
		s.Scheduler.RunFor(30 * time.Second)
		s.require(target.lacksHistory(s.cell.ID), "%s has the whole history", target.Identity.Name)
		replay := runReplays(target, formatKey(s.cell, ""), s.old.AsOf, watchCount, duration)
		s.require(len(replay.failures) == 0 && replay.changeCount == watchCount*(deferredPutCount/2-1),
			"the watches have the result %+v after %v", replay, duration)
	})
}

// Each page takes as long as a pass over a file on a slow disk. If the first pages of all cells were requested at once, the
// last would take 5 s.
func TestReplayOfManyCellsOnSlowNodeDoesNotFail(t *testing.T) {
	const cellCount, pageDuration = 64, 150 * time.Millisecond
	c := startLimitedCluster(t, 3, cellCount, Hardware{})
	traffic := c.StartTraffic(TrafficConfig{Rate: 500, ValueBytes: 16 << 10})
	c.Scheduler.RunFor(2 * time.Second)
	traffic.Stop()
	c.Scheduler.RunFor(6 * time.Second)
	gateway := c.Nodes[0]
	gateway.GetProcess().SetExecutorDelay(node.ReadExecutor, pageDuration)
	gateway.GetProcess().SetExecutorDelay(node.FeedExecutor, pageDuration)
	changes := gateway.GetRunning().Feeds.OpenChanges(&cutlinev1.ChangesRequest{Range: new(cutlinev1.KeyRange), FromCut: new(uint64(0))})
	defer changes.Close()
	for changeCount, end := 0, c.GetTrueTime()+time.Minute.Microseconds(); changeCount < 2*cellCount; {
		var response *cutlinev1.ChangesResponse
		err := Await(c, func(done func(error)) {
			changes.ReadNext(func(next *cutlinev1.ChangesResponse, err error) {
				response = next
				done(err)
			})
		})
		if err != nil || c.GetTrueTime() > end {
			t.Fatalf("the feed has %d changes, and the error %v", changeCount, err)
		}
		for _, part := range response.Cuts {
			changeCount += len(part.Changes)
		}
	}
}
