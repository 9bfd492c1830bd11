package simulation

import (
	"testing"
	"time"
)

// The closed loop saturates the leader of the hot cell, but its queue is too short to count as overload, so the cell gets
// no quota. The window starts after the 5 s that TestFlowControlIsolatesCell allows for a quota.
func TestKnownBugHotCellRaisesTailLatencyOfOtherCells(t *testing.T) {
	const minLatencyFactor = 10
	c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
	gateways := []*Node{c.FindLeader(c.Initial.Cells[0].ID)}
	others := c.StartTraffic(TrafficConfig{Rate: 500, Cells: c.Initial.Cells[1:], Gateways: gateways})
	beforeWindow := runBaseline(c, time.Second)
	hot := c.StartTraffic(TrafficConfig{InFlightCount: 64, ValueBytes: 8 << 10, KeysPerCell: 1, Cells: c.Initial.Cells[:1], Gateways: gateways})
	c.Scheduler.RunFor(5 * time.Second)
	window := c.RunWindow(time.Second)
	others.Stop()
	hot.Stop()
	before, during := logWindow(t, "others before", others, beforeWindow), logWindow(t, "others beside the hot cell", others, window)
	if before.GetErrorFraction() > 0 {
		t.Fatalf("the baseline has errors: %v", before)
	}
	if during.Writes.P99 <= minLatencyFactor*before.Writes.P99 {
		t.Fatalf("the p99 of puts to other cells changed from %v to %v, by a factor of at most %d; if the bug is fixed, require a bound",
			before.Writes.P99, during.Writes.P99, minLatencyFactor)
	}
}
