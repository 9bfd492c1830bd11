package simulation

import (
	"testing"
	"time"
)

// The closed loop would saturate the link of its leader, but its queue is too short to count as overload.
func TestHotCellKeepsTailLatencyOfOtherCells(t *testing.T) {
	// The link of the leader carries 1,600 puts/s to two followers.
	const maxLatencyFactor, minHotGoodput = 7, 1100
	c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
	gateways := []*Node{c.FindLeader(c.Initial.Cells[0].ID)}
	others := c.StartTraffic(TrafficConfig{Rate: 500, Cells: c.Initial.Cells[1:], Gateways: gateways})
	beforeWindow := runBaseline(c, time.Second)
	hot := c.StartTraffic(TrafficConfig{InFlightCount: 64, ValueBytes: 8 << 10, KeysPerCell: 1, Cells: c.Initial.Cells[:1], Gateways: gateways})
	c.Scheduler.RunFor(time.Second)
	window := c.RunWindow(2 * time.Second)
	others.Stop()
	hot.Stop()
	before, during := logWindow(t, "others before", others, beforeWindow), logWindow(t, "others beside the hot cell", others, window)
	checkTailLatency(t, during, before, maxLatencyFactor)
	if report := logWindow(t, "the hot cell", hot, window); report.Goodput < minHotGoodput || report.GetErrorFraction() > 0 {
		t.Errorf("the hot cell has %v; expected %d puts/s and no error", report, minHotGoodput)
	}
}

// The rate is above what the cell serves at the low target that applies beside busy cells.
func TestHotCellLimitEndsWithItsOverload(t *testing.T) {
	const valueBytes, normalRate = 8 << 10, 1100
	c := startLimitedCluster(t, 6, 12, newTwoCoreMachine())
	others := c.StartTraffic(TrafficConfig{Rate: 750, ValueBytes: valueBytes, Cells: c.Initial.Cells[1:]})
	hot := c.StartTraffic(TrafficConfig{Rate: normalRate, ValueBytes: valueBytes, KeysPerCell: 1, Cells: c.Initial.Cells[:1]})
	beforeWindow := runBaseline(c, time.Second)
	hot.SetRate(5000)
	c.Scheduler.RunFor(3 * time.Second)
	hot.SetRate(normalRate)
	c.Scheduler.RunFor(13 * time.Second)
	afterWindow := c.RunWindow(time.Second)
	others.Stop()
	hot.Stop()
	after := logWindow(t, "after the burst", hot, afterWindow)
	checkTailLatency(t, after, logWindow(t, "before the burst", hot, beforeWindow), 3)
	if after.GetErrorFraction() > 0 {
		t.Errorf("the cell has %v after the burst; expected no error", after)
	}
}
