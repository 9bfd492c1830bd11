package simulation

import (
	"fmt"
	"testing"
)

// The other voters have the entry that ends joint consensus, but not its commit index.
func TestCellSurvivesLeaderLossAfterReplacement(t *testing.T) {
	t.Parallel()
	options := spareZoneOptions
	options.seedCount = 2
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runScenario(t, options, func(s *scenario) {
				const lastStep = 3
				leader, others := s.startReplacement(s.cell.ID, lastStep)
				leader.PowerLoss()
				if isRestarted {
					// The restart discards the commit index that is in flight.
					restartNodes(others...)
				}
				s.waitForPut(failoverTimeout, formatKey(s.cell, "key"), others...)
			})
		})
	}
}
