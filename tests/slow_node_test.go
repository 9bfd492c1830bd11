package tests

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestDefaultClientLeavesSlowNodeAndReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{})
	const preferred, other, key = "r00-n2", "r00-n1", "key"
	_, err := c.client.Put(t.Context(), key, []byte("value"))
	requireNoError(t, err)
	endpoints := append(c.ListEndpoints(preferred), c.ListEndpoints(other)...)
	store, err := client.New(client.Config{Endpoints: endpoints, TLS: c.GetAdminFiles()})
	requireNoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 16 {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
				if _, err := store.Get(ctx, key); err != nil && ctx.Err() == nil {
					t.Errorf("a get failed: %v", err)
					return
				}
			}
		})
	}
	waitForReads := func(name string) {
		const series, expectedCount = `cutline_operation_duration_seconds_count{kind="read"}`, 4000
		initialCount := c.scrapeNode(name)[series]
		waitUntil(t, "node "+name+" serves the client", func() error {
			if readCount := c.scrapeNode(name)[series] - initialCount; readCount < expectedCount {
				return fmt.Errorf("it has served %v reads; expected %d", readCount, expectedCount)
			}
			return nil
		})
	}
	waitForReads(preferred)
	requireNoError(t, c.SetNodeDelay(preferred, 100*time.Millisecond))
	waitForReads(other)
	requireNoError(t, c.SetNodeDelay(preferred, 0))
	// The node regains no client within its backoff.
	time.Sleep(10 * time.Second)
	waitForReads(preferred)
}
