package simulation

import (
	"testing"
	"time"
)

// About two seeds in three show it.
func TestKnownBugUniformOverloadMovesLeaders(t *testing.T) {
	reserveClusterSlot(t)
	const valueBytes, seedCount = 256 << 10, 40
	for seed := range uint64(seedCount) {
		c := newSeededLimitedCluster(t, seed+1, 3, 24, newMachineForValues(valueBytes))
		traffic := c.StartTraffic(TrafficConfig{Rate: 700, ValueBytes: valueBytes, KeysPerCell: 2})
		window := c.RunWindow(2 * time.Second)
		if traffic.Stop(); window.TermCount > window.ElectionCount {
			return
		}
	}
	t.Fatalf("no leadership was transferred in %d seeds, so the bug is fixed", seedCount)
}
