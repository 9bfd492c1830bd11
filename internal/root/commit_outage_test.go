package root

import (
	"testing"
	"time"
)

// See journal/bugs/cuts-expire-while-root-leader-cannot-commit.md.
func TestKnownBugCutsAgeWhileRootLeaderCannotCommit(t *testing.T) {
	c := startCluster(t)
	for position := range int64(3) {
		c.reportPosition(100 * (position + 1))
	}
	c.assertCut(selectNumber(1), codeOK, 1)
	blockApply := func(isBlocked bool) {
		for _, replica := range c.nodes[1:] {
			replica.isRemoved = isBlocked
		}
	}
	blockApply(true)
	c.scheduler.RunFor(2 * testRetention)
	blockApply(false)
	c.reportPosition(400)
	c.scheduler.RunFor(2 * time.Second)
	c.assertCut(selectNumber(1), codeExpired, 0)
}
