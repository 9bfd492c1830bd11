package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/storage/history"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The feeds alternate between polls and direct reads of the local replica.
func TestFeedsOfBusyCellPassSplit(t *testing.T) {
	config := Config{Tuning: node.Tuning{FlushBytes: 16 << 20, FlushInterval: time.Minute}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 3}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		readers := s.startEveryFeedKind(checker.Feed{}, s.cell.Range, leader)
		readers = append(readers, s.startEveryFeedKind(checker.Feed{}, s.cell.Range, followers[0])...)
		writer := s.NewClient("scenario", leader)
		isWriting := true
		var writeKeys func(index int)
		writeKeys = func(index int) {
			for _, half := range []string{"a", "z"} {
				writer.Put(formatKey(s.cell, fmt.Sprint(half, index)), func(*checker.Operation) {})
			}
			if isWriting {
				s.Scheduler.Schedule(300*time.Microsecond, func() { writeKeys(index + 1) })
			}
		}
		writeKeys(0)
		s.Scheduler.RunFor(50 * time.Millisecond)
		s.splitAt(formatKey(s.cell, "m"), leader)
		s.Scheduler.RunFor(50 * time.Millisecond)
		isWriting = false
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "a"), leader))
		query := history.ChangeQuery{Range: s.cell.Range, After: write.Revision - 1, MaxBytes: 1}
		page, isRead := leader.GetRunning().Replicas.ReadAppliedChanges(s.cell.ID, &query)
		s.require(!isRead, "a direct read claims position %d for keys that the cell has given away", page.Position)
		query.Range.End = []byte(formatKey(s.cell, "m"))
		page, isRead = leader.GetRunning().Replicas.ReadAppliedChanges(s.cell.ID, &query)
		s.require(isRead && page.CountEntries() == 1, "a direct read has %d changes, expected 1", page.CountEntries())
		s.waitForDelivery(time.Second, s.requireAcknowledged(s.putKey(formatKey(s.cell, "z"), leader)), readers...)
		s.stopFeeds(readers...)
	})
}
