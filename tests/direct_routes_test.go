package tests

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// Each worker owns a counter, so it knows what every increment and get must return.
func TestFastClientBypassesGatewayAndSurvivesItsReplicaNode(t *testing.T) {
	t.Parallel()
	// The gateway and the victim are the two nodes of one zone.
	const gateway, victim, cellCount, workerCount = "r00-n0", "r00-n3", 12, 480
	var plan provision.Plan
	for index := 1; index < cellCount; index++ {
		plan.SplitKeys = append(plan.SplitKeys, fmt.Appendf(nil, "counter/%02d", index))
	}
	c := startCluster(t, devcluster.Config{NodesPerRegion: 6, Plan: plan})
	store, err := client.New(client.Config{
		Endpoints: c.ListEndpoints(gateway), FollowRedirects: true, TLS: c.GetAdminFiles(), Timeout: waitTimeout,
	})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	counts := make([]atomic.Int64, workerCount)
	for index := range counts {
		workers.Go(func() {
			key := fmt.Sprintf("counter/%02d/%d", index%cellCount, index)
			if err := runCounter(ctx, store, key, &counts[index]); !errors.Is(err, context.Canceled) {
				t.Errorf("%s: %v", key, err)
			}
		})
	}
	waitForDirectReads := func() {
		const series = `cutline_operation_duration_seconds_count{kind="read"}`
		initialCount := c.scrapeNode(victim)[series]
		c.waitForSeries(victim, series, func(count float64) bool { return count > initialCount+10*workerCount })
	}
	waitForAllWorkers := func() {
		initialCounts := make([]int64, workerCount)
		for index := range counts {
			initialCounts[index] = counts[index].Load()
		}
		waitUntil(t, "every worker has made progress", func() error {
			for index := range counts {
				if counts[index].Load() < initialCounts[index]+2 {
					return fmt.Errorf("worker %d is at %d", index, counts[index].Load())
				}
			}
			return nil
		})
	}

	waitForDirectReads()
	requireNoError(t, c.PauseNode(victim))
	waitForAllWorkers()
	requireNoError(t, c.ResumeNode(victim))
	waitForDirectReads()
	requireNoError(t, c.KillNode(victim))
	waitForAllWorkers()
}

// runCounter increments and reads key until a call fails or has a wrong result. count is the number of increments.
func runCounter(ctx context.Context, store *client.Client, key string, count *atomic.Int64) error {
	for {
		value, revision, err := store.Increment(ctx, key, 1)
		if err != nil {
			return err
		}
		if expected := count.Add(1); value != expected {
			return fmt.Errorf("increment %d has returned %d", expected, value)
		}
		row, err := store.Get(ctx, key)
		if err != nil {
			return err
		}
		if row.Revision != revision {
			return fmt.Errorf("a get has returned revision %d after the write at %d", row.Revision, revision)
		}
	}
}
