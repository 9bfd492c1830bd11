package simulation

import (
	"fmt"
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

// No node serves foreground requests, so only the window keeps the pages below 1 MiB, with which they would exceed their timeout.
func TestRemoteReplaysOfIdleNodesShareNarrowLink(t *testing.T) {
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
		result := runReplays(gateway, prefix, start, watchCount, duration)
		s.require(len(result.failures) == 0 && result.changeCount >= 2*putCount,
			"%d watches have %d changes and the errors %v", watchCount, result.changeCount, result.failures)
	})
}
