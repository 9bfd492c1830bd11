package tests

import (
	"errors"
	"strings"
	"testing"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The history of one key reaches the memory budget long before the quota of its namespace, and no client compacts it.
func TestHistoryOfNamespaceYieldsToMemoryBudget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{ServerArguments: []string{"--memory-budget", "64MiB"}})
	store := c.openAsAdministrator("")
	value := strings.Repeat("v", 1<<20)
	for range 100 {
		request := &etcdpb.PutRequest{Key: []byte("key"), Value: []byte(value)}
		waitUntil(t, "the put succeeds", func() error {
			_, err := store.Put(newContext(t, waitTimeout), request)
			if !errors.Is(err, rpctypes.ErrGRPCNoSpace) {
				requireNoError(t, err)
			}
			return err
		})
	}
	rows := store.listRows()
	requireEqual(t, "the number of keys", len(rows), 1)
	requireEqual(t, "the version", rows[0].Version, 100)
}
