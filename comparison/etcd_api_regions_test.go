package main

import (
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/muralto/cutline/internal/tools/devcluster"
)

// The default namespace is in r00. Its clients there need no other region, and those elsewhere miss no event.
func TestEtcdNamespaceServesWhileItsRegionIsCutOff(t *testing.T) {
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	local := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r00")...)
	remote := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r02")...)
	first := requireValue(remote.Put(c.ctx, "other", "")).Header.Revision
	remoteEvents := remote.Watch(c.ctx, "key", clientv3.WithCreatedNotify())
	<-remoteEvents
	requireNoError(t, c.Partition("r00"))
	localEvents := local.Watch(c.ctx, "key")
	lease := requireValue(local.Grant(c.ctx, 600)).ID
	requireValue(local.KeepAliveOnce(c.ctx, lease))
	if revision := requireValue(local.Put(c.ctx, "key", "", clientv3.WithLease(lease))).Header.Revision; revision != first+1 {
		t.Fatalf("the put has revision %d; expected %d", revision, first+1)
	}
	if response := <-localEvents; len(response.Events) != 1 {
		t.Fatalf("during the partition, the local watch has the response %+v", response)
	}
	requireNoError(t, c.Heal())
	if response := <-remoteEvents; len(response.Events) != 1 || response.Events[0].Kv.ModRevision != first+1 {
		t.Fatalf("the remote watch has the response %+v; expected revision %d", response, first+1)
	}
}
