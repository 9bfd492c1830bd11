package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestIdleDeclaredCellAdvancesMoreOftenBesideWrites(t *testing.T) {
	runContentionScenario(t, Config{CellsPerRegion: 24}, func(s *scenario, keys []string) {
		cluster := s.GetDirectory()
		idleCell := cluster.Cells[cluster.FindCellIndex([]byte(keys[0]))].ID
		countAdvances := func(writtenKeys []string) int {
			positions := map[int64]bool{}
			for range 200 {
				for _, key := range writtenKeys {
					put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, key)
					startUnrecorded(s.Nodes[0], put, time.Second, func(*cutlinev1.Result) {})
				}
				s.Scheduler.RunFor(5 * time.Millisecond)
				positions[s.Nodes[0].GetRunning().Replicas.GetPosition(idleCell)] = true
			}
			return len(positions) - 1
		}
		idleCount, busyCount := countAdvances(nil), countAdvances(keys[1:])
		s.require(idleCount <= 11 && busyCount >= 17,
			"in 1 s, the cell advances %d times alone and %d times beside writes; expected 10 and 20", idleCount, busyCount)
	})
}
