package tests

import (
	"testing"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestWatchPassesThreeIsolatedEndpoints(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 3, NoDelay: true})
	ctx := newContext(t, waitTimeout)
	isPartitioned := false
	// The first three endpoints are those of region r00, and the timeout is the default.
	reader, err := client.New(client.Config{Endpoints: c.ListEndpoints(), TLS: c.GetAdminFiles()})
	requireNoError(t, err)
	t.Cleanup(func() { _ = reader.Close() })
	for update, err := range reader.Watch(ctx, client.Prefix("r01/"), client.WatchOptions{}) {
		requireNoError(t, err)
		if len(update.Changes) > 0 {
			requireEqual(t, "the changed key", update.Changes[0].Key, "r01/key")
			return
		}
		if !isPartitioned {
			isPartitioned = true
			requireNoError(t, c.Partition("r00"))
			_, err = c.newClient("r01").Put(ctx, "r01/key", []byte("value"))
			requireNoError(t, err)
		}
	}
	t.Fatal("the watch ended without the write and without an error")
}
