package root

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestNothingAgesWhileRootLeaderCannotCommit(t *testing.T) {
	for _, hasReports := range []bool{false, true} {
		t.Run(fmt.Sprint("hasReports=", hasReports), func(t *testing.T) {
			c := startCluster(t)
			for position := range int64(3) {
				c.reportPosition(100 * (position + 1))
			}
			c.createPin("audit", 2, 7000, codeOK)
			blockApply := func(isBlocked bool) {
				for _, replica := range c.nodes[1:] {
					replica.isRemoved = isBlocked
				}
			}
			assertPin := func(expected cutlinev1.ErrorCode) {
				runCall(c, expected, func(done func(*cutlinev1.Pin, error)) { c.client.GetPin("audit", testTimeout, done) })
			}
			blockApply(true)
			for step := range int64(2 * testRetention / time.Second) {
				if c.scheduler.RunFor(time.Second); hasReports {
					c.reportPosition(400 + step)
				}
			}
			blockApply(false)
			c.reportPosition(500)
			c.scheduler.RunFor(2 * time.Second)
			assertPin(codeOK)
			c.assertCut(selectNumber(1), codeOK, 1)
			c.scheduler.RunFor(testRetention)
			c.assertCut(selectNumber(1), codeExpired, 0)
			assertPin(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND)
		})
	}
}
