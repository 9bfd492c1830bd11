package root

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestFarFutureCutIsRefusedWithoutWaiting(t *testing.T) {
	const number = 999_999_999_999
	c := startCluster(t)
	c.reportPosition(c.getTime())
	startedAt := c.scheduler.GetTime()
	c.assertCut(&cutlinev1.GetCutRequest{Selector: &cutlinev1.GetCutRequest_Number{Number: number}}, codeInvalid, 0)
	c.createPin("future", number, 0, codeInvalid)
	runCall(c, codeInvalid, func(done func([]*cutlinev1.Cut, error)) {
		c.client.ListCuts(number, nil, testTimeout, done)
	})
	if duration := c.scheduler.GetTime() - startedAt; duration >= maxWait {
		t.Errorf("three refusals took %v of simulated time; expected less than %v", duration, maxWait)
	}
}

func TestOldestRetainedCutIsFoundByItsWrites(t *testing.T) {
	c := startCluster(t)
	for number := range int64(5) {
		c.reportPosition(10 * (number + 1))
		// Each cut gets its own file.
		c.scheduler.RunFor(time.Second)
	}
	c.scheduler.RunFor(2 * testRetention)
	c.assertCut(selectNumber(4), codeExpired, 0)
	c.assertCut(selectContaining("a", 41), codeOK, 5)
	c.assertCut(selectContaining("a", 40), codeExpired, 0)
}
