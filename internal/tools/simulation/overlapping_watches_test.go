package simulation

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// Many watches follow one key of a remote cell, and the last watch follows another key.
func TestOverlappingWatchesKeepUpWithRemoteCell(t *testing.T) {
	t.Parallel()
	const watchCount, batchCount, batchSize, maxDelay = 2048, 20, 20, time.Second
	for name, writtenKey := range map[string]string{"idle_key": "b", "busy_key": "a"} {
		t.Run(name, func(t *testing.T) {
			config := Config{RegionCount: 3, Retention: time.Minute, Tuning: node.Tuning{PageBytes: cutlinev1.PageBytes}}
			runSeeds(t, scenarioOptions{Config: config}, func(s *scenario) {
				s.StopLoad()
				owners, lastKey := s.ListReplicaNodes(s.cell.ID), formatKey(s.cell, "c")
				start := s.requireAcknowledged(s.putKey(lastKey, owners...)).Revision
				request := new(cutlinev1.WatchRequest)
				for id := range uint64(watchCount + 1) {
					keys := &cutlinev1.KeyRange{Prefix: []byte(formatKey(s.cell, "a"))}
					if id == watchCount {
						keys.Prefix = []byte(lastKey)
					}
					request.Start = append(request.Start, &cutlinev1.StartWatch{Id: id, Range: keys, FromRevision: &start})
				}
				session := excludeNodes(s.Nodes, owners...)[0].GetRunning().Feeds.OpenSession()
				defer session.Close()
				session.HandleRequest(request, func() {})
				changeCounts, revisions := make([]int, watchCount+1), make([]int64, watchCount+1)
				var readNext func()
				readNext = func() {
					session.ReadNext(func(response *cutlinev1.WatchResponse, err error) {
						for _, update := range response.GetUpdates() {
							for _, change := range update.Changes {
								s.require(change.Revision > revisions[update.Id], "watch %d has repeated revision %d", update.Id, change.Revision)
								changeCounts[update.Id], revisions[update.Id] = changeCounts[update.Id]+1, change.Revision
							}
						}
						if err == nil {
							readNext()
						}
					})
				}
				readNext()
				s.Scheduler.RunFor(3 * time.Second)
				writer, value := s.NewClient("writer", owners...), bytes.Repeat([]byte("v"), 1024)
				for range batchCount {
					for index := range batchSize {
						key := formatKey(s.cell, fmt.Sprint(writtenKey, index))
						put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: value}
						writer.prepareOperation(put)
						writer.startAttempt(put, 1, func(result *cutlinev1.Result) { s.require(result.Error == nil, "put: %v", result.Error) })
					}
					s.Scheduler.RunFor(50 * time.Millisecond)
				}
				s.requireAcknowledged(s.putKey(lastKey, owners...))
				s.Scheduler.RunFor(maxDelay)
				expectedCount := map[string]int{"a": batchCount * batchSize}[writtenKey]
				for id, count := range changeCounts[:watchCount] {
					s.require(count == expectedCount, "watch %d has %d changes after %v; expected %d", id, count, maxDelay, expectedCount)
				}
				s.require(changeCounts[watchCount] == 1, "the last watch has %d changes after %v; expected 1", changeCounts[watchCount], maxDelay)
			})
		})
	}
}
