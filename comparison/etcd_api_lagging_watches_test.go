package main

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/muralto/cutline/internal/control/provision"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

const timeAboveStallTimeout = 7 * time.Second

// startWatchAfterLongPartition watches keys of all regions through r00-n2, once r02 has been isolated for longer than the retention.
// See journal/bugs/watch-without-start-misses-lagging-range.md.
func startWatchAfterLongPartition(t *testing.T) (*testCluster, *clientv3.Client, clientv3.WatchChan) {
	c := startCluster(t, devcluster.Config{RegionCount: 3, Plan: provision.Plan{Retention: 25 * time.Second}})
	local := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r00-n2")...)
	remote := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r02")...)
	requireValue(local.Put(c.ctx, "r02/other", ""))
	requireValue(remote.Put(c.ctx, "r02/other", ""))
	requireNoError(t, c.Partition("r02"))
	// No cut has this write. It stands for a later one that a slow clock has put below the time of the other regions.
	requireValue(remote.Put(c.ctx, "r02/watched", "remote"))
	oldRevision := requireValue(local.Put(c.ctx, "r00/watched", "overwritten")).Header.Revision
	requireValue(local.Put(c.ctx, "r00/watched", "old"))
	requireNoError(t, waitUntil(c.ctx, func() bool {
		return errors.Is(getError(local.Get(c.ctx, "r00/watched", clientv3.WithRev(oldRevision))), rpctypes.ErrCompacted)
	}))
	return c, local, local.Watch(c.ctx, "r00/watched", clientv3.WithRange("r02/watched0"))
}

func TestEtcdWatchWithoutStartSurvivesPartitionLongerThanRetention(t *testing.T) {
	c, local, responses := startWatchAfterLongPartition(t)
	requireValue(local.Put(c.ctx, "r00/watched", "new"))
	time.Sleep(timeAboveStallTimeout)
	requireNoError(t, c.Heal())
	var values []string
	for response := range responses {
		requireNoError(t, response.Err())
		for _, event := range response.Events {
			if strings.HasSuffix(string(event.Kv.Key), "/watched") {
				values = append(values, string(event.Kv.Value))
			}
		}
		if slices.Contains(values, "new") {
			break
		}
	}
	if expected := []string{"remote", "new"}; !slices.Equal(values, expected) {
		t.Fatalf("the watch delivered the values %q; expected %q", values, expected)
	}
}

// The header of each watch is retained at its creation, and expires after several stalls.
func TestEtcdWatchesWithoutStartSurviveExpiryOfTheirHeader(t *testing.T) {
	const retention, partitionAge = 25 * time.Second, 15 * time.Second
	c := startCluster(t, devcluster.Config{RegionCount: 3, Plan: provision.Plan{Retention: retention}})
	local := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r00-n2")...)
	requireValue(local.Put(c.ctx, "r02/other", ""))
	requireNoError(t, c.Partition("r02"))
	oldRevision := requireValue(local.Put(c.ctx, "r00/other", "overwritten")).Header.Revision
	requireValue(local.Put(c.ctx, "r00/other", ""))
	time.Sleep(partitionAge)
	responses := local.Watch(c.ctx, "r00/watched", clientv3.WithRange("r02/watched0"))
	// The stalls of an ordinary watch on the same stream must not end that stream either.
	current := requireValue(local.Get(c.ctx, "r00/other")).Header.Revision
	local.Watch(c.ctx, "r02/unwritten", clientv3.WithRev(current))
	requireValue(local.Put(c.ctx, "r00/watched", "new"))
	requireNoError(t, waitUntil(c.ctx, func() bool {
		return errors.Is(getError(local.Get(c.ctx, "r00/other", clientv3.WithRev(oldRevision))), rpctypes.ErrCompacted)
	}))
	time.Sleep(timeAboveStallTimeout)
	requireNoError(t, c.Heal())
	if response := <-responses; len(response.Events) != 1 || string(response.Events[0].Kv.Value) != "new" {
		t.Fatalf("the watch has the response %+v and the error %v", response, response.Err())
	}
}

func TestKnownBugEtcdWatchWithoutStartResumesFromExpiredHeader(t *testing.T) {
	c, _, responses := startWatchAfterLongPartition(t)
	requireNoError(t, c.KillNode("r00-n2"))
	requireNoError(t, c.RestartNode("r00-n2"))
	if response := <-responses; !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Fatalf("the resumed watch has the response %+v, so the bug is fixed", response)
	}
}

func TestEtcdWatchWithoutCutIsRefusedAndBlocksNoOther(t *testing.T) {
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	rootReplicas := requireValue(c.native.GetStatus(c.ctx)).Root.Replicas
	var stoppedNames, runningNames []string
	for _, node := range c.ListNodes() {
		if isLocal := strings.HasPrefix(node.Name, "r02"); isLocal && slices.Contains(rootReplicas, node.Name) {
			stoppedNames = append(stoppedNames, node.Name)
		} else if isLocal {
			runningNames = append(runningNames, node.Name)
		}
	}
	if len(stoppedNames) > 1 {
		t.Fatalf("r02 has the root replicas %v; expected at most one", stoppedNames)
	}
	local := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints(runningNames...)...)
	requireValue(local.Put(c.ctx, "r02/other", ""))
	requireNoError(t, c.Partition("r02"))
	for _, name := range stoppedNames {
		requireNoError(t, c.KillNode(name))
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	if response := <-local.Watch(ctx, "r00/key"); response.Err() == nil || !strings.Contains(response.Err().Error(), "reaches no cut") {
		t.Fatalf("the watch of the remote key has the response %+v and the error %v", response, response.Err())
	}
	localEvents := local.Watch(ctx, "r02/key")
	requireValue(local.Put(ctx, "r02/key", ""))
	if response := <-localEvents; len(response.Events) != 1 {
		t.Fatalf("during the partition, the watch of a local key has the response %+v", response)
	}
}
