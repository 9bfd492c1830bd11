package tests

import (
	"testing"
	"time"

	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestAcquisitionFencesHolderOfDeletedLock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Config{RegionCount: 2, UsesTLS: true})
	ctx := t.Context()
	first, err := c.client.AcquireLock(ctx, "r01/lock", nil, time.Hour)
	requireNoError(t, err)
	_, err = c.client.Put(ctx, "r00/fenced", nil, client.WithFence(first.Token))
	requireNoError(t, err)
	c.runCommand("delete", "--prefix", "r01/").requireExitCode(t, 0)
	second, err := c.client.AcquireLock(ctx, "r01/lock", nil, time.Hour)
	requireNoError(t, err)
	_, err = c.client.Put(ctx, "r00/fenced", nil, client.WithFence(first.Token))
	requireErrorClass(t, "a write of the former holder", err, client.ErrConditionFailed)
	_, err = c.client.Put(ctx, "r00/fenced", nil, client.WithFence(second.Token))
	requireNoError(t, err)
}
