package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// Both regions serve foreground requests, so both nodes throttle the watch. The floor of that rate is 512 KiB/s.
func TestRemoteWatchCatchesUpAboveFloorRate(t *testing.T) {
	checkRemoteCatchUp(t, 4<<10, 6*time.Second)
}

// At 256 KiB per round trip of 70 ms, the 24 MiB take over 6.7 s.
func TestRemoteWatchCatchesUpAboveInitialWindow(t *testing.T) {
	checkRemoteCatchUp(t, 32<<10, 5*time.Second)
}

func checkRemoteCatchUp(t *testing.T, valueBytes int, maxDuration time.Duration) {
	const putCount = 768
	config := Config{RegionCount: 2, Retention: time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes, FlushBytes: 8 << 20}}
	runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
		s.StopLoad()
		owners, gateway := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0]
		prefix := formatKey(s.cell, "watched")
		start := s.requireAcknowledged(s.putKey(formatKey(s.cell, "start"), owners...)).Revision
		for index := range putCount {
			s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
		}
		localKeys := map[*Node]string{gateway: formatKey(s.Initial.Cells[s.Initial.FindCellIndex([]byte("r00/"))], "read")}
		for _, owner := range owners {
			localKeys[owner] = formatKey(s.cell, "read")
		}
		runGets := func() {
			for _, reader := range append(owners, gateway) {
				s.getKey(localKeys[reader], reader)
			}
			s.Scheduler.RunFor(10 * time.Millisecond)
		}
		for end := s.Scheduler.GetTime() + 6*time.Second; s.Scheduler.GetTime() < end; {
			runGets()
		}
		session, changeCount := gateway.GetRunning().Feeds.OpenSession(), 0
		defer session.Close()
		watch := &cutlinev1.StartWatch{Range: &cutlinev1.KeyRange{Prefix: []byte(prefix)}, FromRevision: &start}
		session.HandleRequest(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{watch}}, func() {})
		var countChanges func(*cutlinev1.WatchResponse, error)
		countChanges = func(response *cutlinev1.WatchResponse, err error) {
			for _, update := range response.GetUpdates() {
				changeCount += len(update.Changes)
			}
			if err == nil {
				session.ReadNext(countChanges)
			}
		}
		session.ReadNext(countChanges)
		for end := s.Scheduler.GetTime() + maxDuration; changeCount < putCount; runGets() {
			s.require(s.Scheduler.GetTime() < end, "the watch has %d of %d changes after %v", changeCount, putCount, maxDuration)
		}
	})
}

// Only the replicas serve foreground requests, so they alone shrink the pages. The link is slower than their rate.
func TestRemoteReplaysLeaveNoQueueOnNarrowLink(t *testing.T) {
	const putCount, valueBytes, watchCount, linkBytesPerSecond, maxSilence = 128, 4 << 10, 24, 256 << 10, 4 * time.Second
	config := Config{RegionCount: 2, Retention: 5 * time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes, FlushBytes: 8 << 20}}
	runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
		s.StopLoad()
		owners, gateway, prefix := s.ListReplicaNodes(s.cell.ID), s.ListRegionNodes(0)[0], formatKey(s.cell, "watched")
		start := s.requireAcknowledged(s.putKey(formatKey(s.cell, "start"), owners...)).Revision
		for index := range putCount {
			s.putRandomValue(fmt.Sprint(prefix, index), valueBytes, owners[0])
		}
		runGetsFor := func(duration time.Duration) {
			for end := s.Scheduler.GetTime() + duration; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(10 * time.Millisecond) {
				for _, owner := range owners {
					s.getKey(formatKey(s.cell, "read"), owner)
				}
			}
		}
		runGetsFor(6 * time.Second)
		for _, owner := range owners {
			link := s.Network.GetLink(owner.Machine, gateway.Machine)
			defer s.Network.SetLink(owner.Machine, gateway.Machine, link)
			link.BytesPerSecond = linkBytesPerSecond
			s.Network.SetLink(owner.Machine, gateway.Machine, link)
		}
		request, changeCounts := new(cutlinev1.WatchRequest), make([]int, watchCount)
		for id := range uint64(watchCount) {
			// Watches with equal ranges would share their reads, and the link would carry only one replay.
			keys := &cutlinev1.KeyRange{Start: []byte(prefix), End: fmt.Appendf(nil, "%s~%d", prefix, id)}
			request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: keys, FromRevision: &start})
		}
		session := gateway.GetRunning().Feeds.OpenSession()
		defer session.Close()
		session.HandleRequest(request, func() {})
		var countChanges func(*cutlinev1.WatchResponse, error)
		countChanges = func(response *cutlinev1.WatchResponse, err error) {
			for _, update := range response.GetUpdates() {
				changeCounts[update.Id] += len(update.Changes)
			}
			if err == nil {
				session.ReadNext(countChanges)
			}
		}
		session.ReadNext(countChanges)
		for range 3 {
			previousCounts := slices.Clone(changeCounts)
			runGetsFor(maxSilence)
			for id, count := range changeCounts {
				s.require(count > previousCounts[id] || count == putCount, "watch %d has stayed at %d changes for %v", id, count, maxSilence)
			}
		}
	})
}
