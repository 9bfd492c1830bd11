package tests

import (
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestOwnerMayFenceReadOnlyTxn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	lock, err := c.client.AcquireLock(t.Context(), "lock", nil, time.Hour)
	requireNoError(t, err)
	read := client.Txn{Then: []client.Op{client.OpGet("key")}}
	_, err = c.client.Txn(t.Context(), read, client.WithFence(lock.Token))
	requireNoError(t, err)
	requireNoError(t, lock.Close(t.Context()))
	_, err = c.client.Txn(t.Context(), read, client.WithFence(lock.Token))
	requireErrorClass(t, "a read of the former holder", err, client.ErrConditionFailed)
}
