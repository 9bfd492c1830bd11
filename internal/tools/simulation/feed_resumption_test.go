package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestManyRemoteWatchesResumeTogether(t *testing.T) {
	// The Go client leaves a node after 4 s without progress.
	const watchCount, maxDelay = 30_000, 3 * time.Second
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, Retention: time.Minute}, seedCount: 1}, func(s *scenario) {
		owners := s.ListReplicaNodes(s.cell.ID)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, fmt.Sprintf("%05d", watchCount-1)), owners...))
		s.Scheduler.RunFor(10 * time.Second)
		request := new(cutlinev1.WatchRequest)
		for id := range uint64(watchCount) {
			keys := &cutlinev1.KeyRange{Prefix: []byte(formatKey(s.cell, fmt.Sprintf("%05d", id)))}
			request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: keys, FromRevision: new(write.Revision - 1)})
		}
		session := excludeNodes(s.Nodes, owners...)[0].GetRunning().Feeds.OpenSession()
		defer session.Close()
		session.HandleRequest(request, func() {})
		advancedIDs, changeCount := map[uint64]bool{}, 0
		for startedAt := s.Scheduler.GetTime(); len(advancedIDs) < watchCount; {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) {
				session.ReadNext(func(response *cutlinev1.WatchResponse, err error) {
					for _, update := range response.GetUpdates() {
						changeCount += len(update.Changes)
						if update.Revision >= write.Revision {
							advancedIDs[update.Id] = true
						}
					}
					done(err)
				})
			}))
			s.require(s.Scheduler.GetTime()-startedAt < maxDelay, "%d of %d watches have progressed within %v", len(advancedIDs), watchCount, maxDelay)
		}
		s.require(changeCount == 1, "the watches have delivered %d changes; expected 1", changeCount)
	})
}

func TestResumedWatchesDelayNoWatchAtHigherPosition(t *testing.T) {
	const watchCount, backlogPageCount, maxDelay = 400, 100, 2 * time.Second
	const establishedID, recentID = watchCount, watchCount + 1
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, Retention: time.Minute}, seedCount: 1}, func(s *scenario) {
		owners := s.ListReplicaNodes(s.cell.ID)
		newStart := func(id uint64, name string, fromRevision *int64) *cutlinev1.StartWatch {
			return &cutlinev1.StartWatch{Id: id, Range: &cutlinev1.KeyRange{Prefix: []byte(formatKey(s.cell, name))}, FromRevision: fromRevision}
		}
		session := excludeNodes(s.Nodes, owners...)[0].GetRunning().Feeds.OpenSession()
		defer session.Close()
		session.HandleRequest(&cutlinev1.WatchRequest{Start: []*cutlinev1.StartWatch{newStart(establishedID, "watched", nil)}}, func() {})
		var revisions []int64
		for range backlogPageCount {
			write := s.putRandomValue(formatKey(s.cell, "00300-unwatched"), 16<<10, owners...)
			revisions = append(revisions, s.requireAcknowledged(write).Revision)
		}
		s.Scheduler.RunFor(time.Second)
		request := new(cutlinev1.WatchRequest)
		for id := range uint64(watchCount) {
			request.Start = append(request.Start, newStart(id, fmt.Sprintf("%05d-idle", id), &revisions[0]))
		}
		request.Start = append(request.Start, newStart(recentID, "watched", &revisions[backlogPageCount-1]))
		session.HandleRequest(request, func() {})
		s.Scheduler.RunFor(300 * time.Millisecond)
		s.requireAcknowledged(s.putKey(formatKey(s.cell, "watched"), owners...))
		changeCounts := map[uint64]int{}
		for startedAt := s.Scheduler.GetTime(); changeCounts[establishedID] != 1 || changeCounts[recentID] != 1; {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) {
				session.ReadNext(func(response *cutlinev1.WatchResponse, err error) {
					for _, update := range response.GetUpdates() {
						changeCounts[update.Id] += len(update.Changes)
					}
					done(err)
				})
			}))
			s.require(s.Scheduler.GetTime()-startedAt < maxDelay, "after %v, the established watch has %d changes and the recent one %d; expected 1 each",
				maxDelay, changeCounts[establishedID], changeCounts[recentID])
		}
	})
}

// These watches are too far behind to share a tail, and the last ones wait for longer than the Go client does.
func TestWatchesReportTheirWaitForReadSlots(t *testing.T) {
	const watchCount, clientStallTimeout = 12_000, 4 * time.Second
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3, Retention: time.Minute}, seedCount: 1}, func(s *scenario) {
		owners := s.ListReplicaNodes(s.cell.ID)
		start := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), owners...)).Revision
		s.Scheduler.RunFor(20 * time.Second)
		request := new(cutlinev1.WatchRequest)
		startedAt, activeAt := s.Scheduler.GetTime(), map[uint64]time.Duration{}
		for id := range uint64(watchCount) {
			keys := &cutlinev1.KeyRange{Prefix: []byte(formatKey(s.cell, fmt.Sprintf("%05d", id)))}
			request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: keys, FromRevision: &start})
			activeAt[id] = startedAt
		}
		session := excludeNodes(s.Nodes, owners...)[0].GetRunning().Feeds.OpenSession()
		defer session.Close()
		session.HandleRequest(request, func() {})
		for longestStall := time.Duration(0); len(activeAt) > 0; {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) {
				session.ReadNext(func(response *cutlinev1.WatchResponse, err error) {
					for _, update := range response.GetUpdates() {
						if previous, isBehind := activeAt[update.Id]; isBehind {
							longestStall = max(longestStall, s.Scheduler.GetTime()-previous)
							if update.Revision > start {
								delete(activeAt, update.Id)
							} else if update.Queued {
								activeAt[update.Id] = s.Scheduler.GetTime()
							}
						}
					}
					done(err)
				})
			}))
			s.require(longestStall < clientStallTimeout, "a watch has reported neither progress nor a wait for %v", longestStall)
		}
		s.require(s.Scheduler.GetTime()-startedAt > clientStallTimeout, "no watch had to wait for %v", clientStallTimeout)
	})
}

func TestSlowStreamReportsWatchesThatWaitForTheirTurn(t *testing.T) {
	const watchCount = 16
	runScenario(t, scenarioOptions{Config: Config{Retention: time.Minute}, seedCount: 1}, func(s *scenario) {
		request := new(cutlinev1.WatchRequest)
		start := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...)).Revision
		for range 64 {
			s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "key"), 16<<10, s.Nodes...))
		}
		for id := range uint64(watchCount) {
			keys := &cutlinev1.KeyRange{Prefix: []byte(formatKey(s.cell, "key"))}
			request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: keys, FromRevision: &start})
		}
		session := s.Nodes[0].GetRunning().Feeds.OpenSession()
		defer session.Close()
		session.HandleRequest(request, func() {})
		for range 4 {
			s.Scheduler.RunFor(time.Second)
			response := Await(s.Cluster, func(done func(*cutlinev1.WatchResponse)) {
				session.ReadNext(func(response *cutlinev1.WatchResponse, _ error) { done(response.CloneVT()) })
			})
			s.require(len(response.GetUpdates()) < watchCount && response.GetBacklogged(),
				"a response has %d updates, and backlogged is %v", len(response.GetUpdates()), response.GetBacklogged())
		}
	})
}
