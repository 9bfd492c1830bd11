package simulation

import (
	"testing"
	"time"
)

// measureRefusalsAfterStall returns the p99 of refusals at ten times the capacity, in the second after all disks have
// stalled for stallDuration.
func measureRefusalsAfterStall(t *testing.T, seed uint64, stallDuration time.Duration) time.Duration {
	// The capacity is about 8,500 puts/s.
	const valueBytes, normalRate, overloadRate = 128, 2800, 85_000
	c := newSeededLimitedCluster(t, seed, 3, 24, newMachineForValues(valueBytes))
	traffic := c.StartTraffic(TrafficConfig{Rate: normalRate, ValueBytes: valueBytes, KeysPerCell: 2})
	c.Scheduler.RunFor(time.Second)
	traffic.SetRate(overloadRate)
	c.Scheduler.RunFor(time.Second)
	for _, stalled := range c.Nodes {
		stalled.SetDiskStalled(stallDuration > 0)
	}
	c.Scheduler.RunFor(stallDuration)
	for _, stalled := range c.Nodes {
		stalled.SetDiskStalled(false)
	}
	window := c.RunWindow(time.Second)
	traffic.Stop()
	return logWindow(t, "after a stall of "+stallDuration.String(), traffic, window).Refusals.P99
}

// A large batch of results raises the limit of the queue, and refusals then wait behind the admissions that fill it.
// TestFlowControlUnderOverload has such batches by chance. A stall causes one, and shows the bug in five seeds of six.
func TestKnownBugRefusalsAreLateAfterBatchOfResults(t *testing.T) {
	reserveClusterSlot(t)
	const seedCount, stallDuration, maxRefusalLatency = 20, 300 * time.Millisecond, 50 * time.Millisecond
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		// The run without a stall is the control.
		if measureRefusalsAfterStall(t, seed, stallDuration) > maxRefusalLatency &&
			measureRefusalsAfterStall(t, seed, 0) <= maxRefusalLatency {
			return
		}
	}
	t.Fatalf("no stall raised the p99 of refusals above %v in %d seeds; if the bug is fixed, require that bound", maxRefusalLatency, seedCount)
}
