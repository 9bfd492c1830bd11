package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// Both regions serve foreground requests, so both nodes throttle the watch. The floor of that rate is 512 KiB/s.
func TestRemoteWatchCatchesUpAboveFloorRate(t *testing.T) {
	const putCount, valueBytes, maxDuration = 768, 4 << 10, 6 * time.Second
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
