package root

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestNothingAgesWithoutRootLeader(t *testing.T) {
	c := startCluster(t)
	for position := range int64(3) {
		c.reportPosition(100 * (position + 1))
	}
	c.createPin("audit", 2, 5000, codeOK)
	c.scheduler.RunFor(time.Second)
	c.setLeader(0)
	c.scheduler.RunFor(2 * testRetention)
	c.setLeader(2)
	c.reportPosition(400)
	c.scheduler.RunFor(2 * time.Second)
	first := &cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: 1}}
	c.assertCut(first, codeOK, 1)
	runCall(c, codeOK, func(done func(*cutlinev1.Pin, error)) { c.client.GetPin("audit", testTimeout, done) })
	c.scheduler.RunFor(testRetention)
	c.assertCut(first, codeExpired, 0)
}

// stoppedClock has a constant cluster time.
type stoppedClock struct {
	*testNode
	now int64
}

func (c stoppedClock) GetClusterTime() (int64, bool) { return c.now, true }

func TestIsolatedNodeWithSlowClockRefusesOldCut(t *testing.T) {
	c := startCluster(t)
	c.client.config.Clock = stoppedClock{testNode: c.nodes[1], now: c.getTime()}
	c.reportPosition(c.getTime())
	request := &cutlinev1.GetCutRequest{RequireCurrent: true}
	c.assertCut(request, codeOK, 1)
	c.nodes[1].isIsolated = true
	c.scheduler.RunFor(2 * time.Second)
	c.assertCut(request, codeUnavailable, 0)
}
