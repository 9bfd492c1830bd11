package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The stall is shorter than the silence after which a peer counts as down.
const shortStallDuration = 150 * time.Millisecond

func TestForwardedGetsLeaveStalledLeader(t *testing.T) {
	c := startLimitedCluster(t, 4, 1, Hardware{})
	cellID := c.Initial.Cells[0].ID
	gateways := excludeNodes(c.Nodes, c.ListReplicaNodes(cellID)...)
	traffic := c.StartTraffic(TrafficConfig{Rate: 2000, ReadFraction: 0.9, KeysPerCell: 16, Gateways: gateways})
	var windows []Window
	for range 5 {
		c.Scheduler.RunFor(2 * time.Second)
		leader := c.FindLeader(cellID)
		leader.GetProcess().Pause()
		windows = append(windows, c.RunWindow(shortStallDuration))
		leader.GetProcess().Resume()
	}
	traffic.Stop()
	for _, window := range windows {
		report := logWindow(t, "stall", traffic, window)
		checkAtMost(t, "the p99 of gets", report.Reads.P99, shortStallDuration/5)
		checkAtMost(t, "the share of errors", report.GetErrorFraction(), 0)
	}
}

// The stalled node executes the increments that it has received after their hedges have finished.
func TestHedgedIncrementsTakeEffectOnceAndDoNotWait(t *testing.T) {
	c := startLimitedCluster(t, 3, 1, Hardware{})
	cell := c.Initial.Cells[0]
	leader := c.FindLeader(cell.ID)
	followers := excludeNodes(c.Nodes, leader)
	caller := c.NewGoClient("client", clientLatency, followers...)
	key := []byte(formatKey(cell, "counter"))
	var submittedCount, acknowledgedCount int64
	var maxLatency time.Duration
	runIncrements := func(duration time.Duration) {
		for end := c.Scheduler.GetTime() + duration; c.Scheduler.GetTime() < end; c.Scheduler.RunFor(2 * time.Millisecond) {
			submittedCount++
			startTime := c.Scheduler.GetTime()
			increment := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: key, Delta: 1}
			caller.Execute(fmt.Sprint("caller-", submittedCount), increment, func(record *checker.Operation) {
				maxLatency = max(maxLatency, c.Scheduler.GetTime()-startTime)
				acknowledgedCount = max(acknowledgedCount, record.Counter)
			})
		}
	}
	for range 3 {
		runIncrements(2 * time.Second)
		followers[0].GetProcess().Pause()
		runIncrements(shortStallDuration)
		followers[0].GetProcess().Resume()
	}
	runIncrements(time.Second)
	c.Scheduler.RunFor(time.Second)
	checkAtMost(t, "the longest increment", maxLatency, shortStallDuration/3)
	if acknowledgedCount != submittedCount {
		t.Errorf("the counter is %d after %d increments", acknowledgedCount, submittedCount)
	}
}
