package tests

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The rate admits two values a second, so one turn of all watches takes longer than their timeout.
func TestBusyWatchesOfRateLimitedPrincipalSlowDown(t *testing.T) {
	t.Parallel()
	const watchCount, valueCount, valueBytes = 16, 2, 500_000
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	endpoints := c.ListEndpoints()[:1]
	writer, app := c.newPrincipal("writer", endpoints, "app/", "write"), c.newPrincipal("app", endpoints, "app/", "read")
	c.changeAccess("limit", "set", "app", "1024")
	startRevision := c.runWrite("put", "app/start", "value")
	for index := range valueCount {
		_, err := writer.Put(t.Context(), fmt.Sprint("app/data/", index), make([]byte, valueBytes))
		requireNoError(t, err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	results := make(chan error, watchCount)
	for range watchCount {
		store, err := client.New(client.Config{Endpoints: endpoints, TLS: app.files, Timeout: 5 * time.Second})
		requireNoError(t, err)
		t.Cleanup(func() { _ = store.Close() })
		go func() {
			changeCount := 0
			for update, err := range store.Watch(ctx, client.Prefix("app/data/"), client.WatchOptions{FromRevision: &startRevision}) {
				if changeCount += len(update.Changes); err != nil || changeCount >= valueCount {
					results <- err
					return
				}
			}
			results <- fmt.Errorf("a watch ended after %d of %d changes", changeCount, valueCount)
		}()
	}
	for range watchCount {
		requireNoError(t, <-results)
	}
}

func TestPartitionedFeedWaitsForRateLimit(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes = 8, 500_000
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	endpoints := c.ListEndpoints()[:1]
	writer, app := c.newPrincipal("writer", endpoints, "app/", "write"), c.newPrincipal("app", endpoints, "app/", "read")
	c.changeAccess("limit", "set", "app", "512")
	var lastKey string
	var lastRevision int64
	for index := range keyCount {
		var err error
		lastKey = fmt.Sprint("app/", index)
		lastRevision, err = writer.Put(t.Context(), lastKey, make([]byte, valueBytes))
		requireNoError(t, err)
	}
	last, err := writer.WaitForCut(t.Context(), lastKey, lastRevision)
	requireNoError(t, err)
	changeCount := 0
	options := client.ChangesOptions{FromCut: new(uint64), ToCut: &last.Number, Partition: client.Partition{Count: 1}}
	for update, err := range app.Changes(newContext(t, time.Minute), client.Prefix("app/"), options) {
		requireNoError(t, err)
		changeCount += len(update.Changes)
	}
	if changeCount != keyCount {
		t.Errorf("the feed has %d changes; expected %d", changeCount, keyCount)
	}
}
