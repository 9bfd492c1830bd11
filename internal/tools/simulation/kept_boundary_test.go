package simulation

import (
	"bytes"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/node"
)

func TestSplitAtAutomaticBoundaryHasOneAuditRecord(t *testing.T) {
	tuning := node.Tuning{Splits: replica.SplitPolicy{MaxCellBytes: 256 << 10, Window: 100 * time.Millisecond}}
	runSeeds(t, scenarioOptions{seedCount: 2, Config: Config{Tuning: tuning}}, func(s *scenario) {
		const keyCount = 40
		for number := range keyCount {
			s.requireAcknowledged(s.putRandomValue(s.formatNumberedKey(number), 10_000, s.Nodes...))
		}
		lastKey := []byte(s.formatNumberedKey(keyCount - 1))
		s.WaitUntil(RecoveryTimeout, "the cell has split", func() bool { return s.FindCell(lastKey).ID != s.cell.ID })
		boundary := s.FindCell(lastKey).Range.Start
		s.splitAt(string(boundary), s.Nodes...)
		// The power loss precedes the report, so only the log of the cell has the author.
		for _, victim := range s.Nodes {
			victim.PowerLoss()
		}
		restartNodes(s.Nodes...)
		s.waitForHealth()
		for attemptNumber := range 2 {
			s.Scheduler.RunFor(2 * time.Second)
			records := s.ListAuditRecords(cutlinev1.AuditCellSplit, s.Nodes...)
			s.require(len(records) == 1 && records[0].Principal == "admin" && bytes.Equal(records[0].Target, boundary),
				"after %d repetitions, the split at %q has the records %v; expected one of admin", attemptNumber, boundary, records)
			s.splitAt(string(boundary), s.Nodes...)
		}
	})
}
