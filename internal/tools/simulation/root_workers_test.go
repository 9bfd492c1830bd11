package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

func TestQueuedReadsOfCellsDoNotBlockRoot(t *testing.T) {
	t.Parallel()
	c := StartCluster(t, Config{Seed: 1})
	// These tasks occupy the read workers of the cells for minutes, as queued pages do.
	for _, loaded := range c.Nodes {
		loaded.GetProcess().SetExecutorDelay(node.ReadExecutor, 100*time.Millisecond)
		for range 10_000 {
			loaded.GetRunning().Replicas.MeasurePins(func(map[string]int64) {})
		}
	}
	if pendingNodes := setGrant(c, c.Nodes[0], cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE); len(pendingNodes) > 0 {
		c.Failf("nodes %v have not confirmed the grant", pendingNodes)
	}
	c.requireSuccess(Await(c, func(done func(error)) {
		c.Nodes[0].GetRunning().ListRules(cutlinev1.DefaultTimeout, func(_ *cutlinev1.ListRulesResponse, err error) { done(err) })
	}))
}
