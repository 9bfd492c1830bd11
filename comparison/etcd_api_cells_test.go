package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// Cells whose revisions have different residues cannot assign the same one.
func TestEtcdTransactionsOfNearbyCellsShareNoRevision(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	// A new cell has its class once its leader has received the directory with the split.
	requireNoError(t, waitUntil(c.ctx, func() bool {
		keysByClass := map[int64]string{}
		for range 20 {
			for _, key := range []string{"a", "h", "z"} {
				for _, operation := range []clientv3.Op{clientv3.OpPut(key, ""), clientv3.OpDelete(key)} {
					response := requireValue(c.etcd.Txn(c.ctx).Then(operation).Commit())
					class := response.Header.Revision % directory.RevisionClassCount
					if other, isUsed := keysByClass[class]; isUsed && other != key {
						return false
					}
					keysByClass[class] = key
				}
			}
		}
		return true
	}))
}

// The slots of the first 75 cells have periods that divide slotPeriod.
func TestEtcdLeasedPutsOfDistantCellsShareNoRevision(t *testing.T) {
	const cellCount, putsPerCell, slotPeriod = directory.RevisionClassCount + 2, 20, 512
	c := startCluster(t, devcluster.Config{})
	lease := requireValue(c.etcd.Grant(c.ctx, 600))
	keysByResidue := map[int64]string{}
	for index := range cellCount {
		key := fmt.Sprintf("lock/%02d", index)
		requireNoError(t, getError(c.native.SplitCell(c.ctx, key)))
		for range putsPerCell {
			residue := requireValue(c.etcd.Put(c.ctx, key, "", clientv3.WithLease(lease.ID))).Header.Revision % slotPeriod
			if other, isUsed := keysByResidue[residue]; isUsed && other != key {
				t.Fatalf("puts of %q and %q have the residue %d modulo %d", key, other, residue, slotPeriod)
			}
			keysByResidue[residue] = key
		}
	}
}

func TestEtcdWatchOfUnreachableCellStartsAtItsLastCutAndBlocksNoOther(t *testing.T) {
	c := startCluster(t, devcluster.Config{RegionCount: 3})
	local := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r00")...)
	remote := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r02")...)
	requireValue(local.Put(c.ctx, "r02/other", ""))
	requireValue(remote.Put(c.ctx, "r02/other", ""))
	requireNoError(t, c.Partition("r02"))
	// No cut has this write. It stands for a later one that a slow clock has put below the time of the other regions.
	expected := requireValue(remote.Put(c.ctx, "r02/key", "")).Header.Revision
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	remoteEvents := local.Watch(ctx, "r02/key")
	localEvents := local.Watch(ctx, "r00/key")
	requireValue(local.Put(c.ctx, "r00/key", ""))
	if response := <-localEvents; len(response.Events) != 1 {
		t.Fatalf("during the partition, the watch of a local key has the response %+v", response)
	}
	requireNoError(t, c.Heal())
	if response := <-remoteEvents; len(response.Events) != 1 || response.Events[0].Kv.ModRevision != expected {
		t.Fatalf("the watch of the remote key has the response %+v; expected revision %d", response, expected)
	}
}

func TestEtcdWatchesResumeWithoutRoundTripToOtherRegions(t *testing.T) {
	const watchCount, minRoundTrip = 300, 70 * time.Millisecond
	c := startCluster(t, devcluster.Config{RegionCount: 2})
	local := connectEtcdClient(t, c.GetAdminFiles(), c.ListEndpoints("r00")[0])
	revision := requireValue(local.Put(c.ctx, "r00/key", "")).Header.Revision
	startTime := time.Now()
	var last clientv3.WatchChan
	for range watchCount {
		last = local.Watch(c.ctx, "r00/key", clientv3.WithRev(revision))
	}
	if response := <-last; len(response.Events) != 1 || time.Since(startTime) >= watchCount*minRoundTrip {
		t.Fatalf("after %v, the last of %d watches has the response %+v", time.Since(startTime), watchCount, response)
	}
}
