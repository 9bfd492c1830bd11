package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// replayResult sums up the updates of all watches of one session.
type replayResult struct {
	changeCount     int
	highestRevision int64
	failures        []error
}

// runReplays runs watchCount watches of prefix from fromRevision through gateway for duration.
func runReplays(gateway *Node, prefix string, fromRevision int64, watchCount int, duration time.Duration) replayResult {
	request, result := new(cutlinev1.WatchRequest), replayResult{highestRevision: fromRevision}
	for id := range uint64(watchCount) {
		request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: &cutlinev1.KeyRange{Prefix: []byte(prefix)}, FromRevision: &fromRevision})
	}
	session := gateway.GetRunning().Feeds.OpenSession()
	defer session.Close()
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
	gateway.cluster.Scheduler.RunFor(duration)
	return result
}

// The puts use about a quarter of the capacity of the cell. A throttled page has 16 KiB, and takes one pass over a delta file.
func TestKnownBugThrottledWatchStaysBehindWrites(t *testing.T) {
	const liveLag, throttledLag, duration = 4 * time.Second, 6 * time.Second, 4 * time.Second
	c := startLimitedCluster(t, 3, 1, smallMachine)
	traffic := c.StartTraffic(TrafficConfig{Rate: 650, ValueBytes: 4 << 10})
	c.Scheduler.RunFor(throttledLag)
	measureFinalLag := func(initialLag time.Duration) time.Duration {
		result := runReplays(c.Nodes[0], "", c.GetTrueTime()-initialLag.Microseconds(), 1, duration)
		if len(result.failures) > 0 || result.changeCount == 0 {
			t.Fatalf("the watch with the initial lag %v has %d changes and the errors %v", initialLag, result.changeCount, result.failures)
		}
		return time.Duration(c.GetTrueTime()-result.highestRevision) * time.Microsecond
	}
	checkAtMost(t, "the final lag of the control, which is not background work,", measureFinalLag(liveLag), time.Second)
	if lag := measureFinalLag(throttledLag); lag <= throttledLag {
		t.Errorf("the lag of the watch fell from %v to %v in %v, so the known bug is fixed", throttledLag, lag, duration)
	}
	traffic.Stop()
}

// No node serves foreground requests, so each page has 1 MiB whatever its window, and the queued pages exceed their timeout.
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
