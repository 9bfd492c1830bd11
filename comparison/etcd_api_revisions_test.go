package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// connectToEachNode returns one etcd client for each node.
func (c *testCluster) connectToEachNode() (stores []*clientv3.Client) {
	for _, endpoint := range c.ListEndpoints() {
		stores = append(stores, connectEtcdClient(c.t, certificates.Files{}, endpoint))
	}
	return stores
}

// getCreatedHeader returns the header of the response that confirms a watch of key.
func getCreatedHeader(ctx context.Context, store *clientv3.Client, key string, start int64) *pb.ResponseHeader {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return (<-store.Watch(ctx, key, clientv3.WithRev(start), clientv3.WithCreatedNotify())).Header
}

// The key "z" is written through other nodes than that of the calls.
func TestEtcdAPIHeadersAreOrderedWithWritesThroughOtherNodes(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	ctx := c.ctx
	stores := c.connectToEachNode()
	reader := stores[1]
	oldRevision := requireValue(reader.Put(ctx, "a", "")).Header.Revision
	getHeader := func(key string, options ...clientv3.OpOption) *pb.ResponseHeader {
		return requireValue(reader.Get(ctx, key, options...)).Header
	}
	getTxnHeader := func(operations ...clientv3.Op) *pb.ResponseHeader {
		return requireValue(reader.Txn(ctx).Then(operations...).Commit()).Header
	}
	for name, sendCall := range map[string]func() *pb.ResponseHeader{
		"get":                   func() *pb.ResponseHeader { return getHeader("a") },
		"range":                 func() *pb.ResponseHeader { return getHeader("a", clientv3.WithPrefix()) },
		"get at a revision":     func() *pb.ResponseHeader { return getHeader("a", clientv3.WithRev(oldRevision)) },
		"read-only transaction": func() *pb.ResponseHeader { return getTxnHeader(clientv3.OpGet("a")) },
		"empty transaction":     func() *pb.ResponseHeader { return getTxnHeader() },
		"delete":                func() *pb.ResponseHeader { return getTxnHeader(clientv3.OpDelete("absent")) },
		"watch":                 func() *pb.ResponseHeader { return getCreatedHeader(ctx, reader, "a", 0) },
		"watch from a revision": func() *pb.ResponseHeader { return getCreatedHeader(ctx, reader, "a", oldRevision) },
	} {
		for range 20 {
			before := requireValue(stores[0].Put(ctx, "z", "")).Header.Revision
			revision := sendCall().GetRevision()
			after := requireValue(stores[2].Put(ctx, "z", "")).Header.Revision
			if revision != before || after != before+1 {
				t.Errorf("%s has revision %d between writes at %d and %d", name, revision, before, after)
				break
			}
			row := requireValue(stores[2].Get(ctx, "z", clientv3.WithRev(revision))).Kvs[0]
			if row.ModRevision != before {
				t.Fatalf("the row at the revision of %s is %v; expected revision %d", name, row, before)
			}
		}
	}
}

func TestEtcdAPIWatchWaitsForFutureStart(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	start := requireValue(c.etcd.Put(c.ctx, "a", "")).Header.Revision + 3
	events := c.etcd.Watch(c.ctx, "a", clientv3.WithRev(start))
	requireNoError(t, c.etcd.RequestProgress(c.ctx))
	for range 3 {
		requireValue(c.etcd.Put(c.ctx, "a", ""))
	}
	// A progress below the revision before the start would make the client resume too early.
	for response := range events {
		if len(response.Events) == 1 && response.Events[0].Kv.ModRevision == start {
			return
		}
		if !response.IsProgressNotify() || response.Header.Revision != start-1 {
			t.Fatalf("the watch from revision %d has the response %+v", start, response)
		}
	}
	t.Fatal("the watch has ended without an event")
}

// Clients get and put keys through all nodes, while their cell splits and nodes are
// killed. No header may be below one that was returned before its call, and a put must be above it.
func TestEtcdAPIHeadersNeverDecreaseDuringFaults(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	stores := c.connectToEachNode()
	loadCtx, stopLoad := context.WithCancel(c.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopLoad()
	var mutex sync.Mutex
	var highestRevision, callCount atomic.Int64
	for index := range 12 {
		random := rand.New(rand.NewPCG(1, uint64(index)))
		store := stores[index%len(stores)]
		clients.Go(func() {
			for loadCtx.Err() == nil && !t.Failed() {
				key := fmt.Sprint("k/", random.IntN(10))
				minRevision := highestRevision.Load()
				var header *pb.ResponseHeader
				if random.IntN(4) == 0 {
					response, _ := store.Put(loadCtx, key, "")
					header = (*pb.PutResponse)(response).GetHeader()
					minRevision++
				} else {
					response, _ := store.Get(loadCtx, key)
					header = (*pb.RangeResponse)(response).GetHeader()
				}
				if header == nil {
					continue // A call may fail while its node is down.
				}
				if header.Revision < minRevision {
					t.Errorf("a call on %q has revision %d; expected at least %d", key, header.Revision, minRevision)
				}
				mutex.Lock()
				highestRevision.Store(max(highestRevision.Load(), header.Revision))
				mutex.Unlock()
				callCount.Add(1)
			}
		})
	}
	waitForProgress := func() {
		firstCount := callCount.Load()
		requireNoError(t, waitUntil(c.ctx, func() bool { return t.Failed() || callCount.Load() > firstCount+500 }))
	}
	for index, node := range c.ListNodes() {
		waitForProgress()
		requireNoError(t, getError(c.native.SplitCell(c.ctx, fmt.Sprint(keyspace.NamespaceRoot, "a", index))))
		requireNoError(t, c.KillNode(node.Name))
		waitForProgress()
		requireNoError(t, c.RestartNode(node.Name))
	}
	waitForProgress()
}

// putRows writes rowCount keys that start with prefix.
func (c *testCluster) putRows(prefix string, rowCount, valueBytes int) {
	var writers errgroup.Group
	writers.SetLimit(max(1, min(256, (4<<20)/valueBytes)))
	value := strings.Repeat("v", valueBytes)
	for index := range rowCount {
		writers.Go(func() error { return getError(c.etcd.Put(c.ctx, fmt.Sprint(prefix, index), value)) })
	}
	requireNoError(c.t, writers.Wait())
}

// clientv3 resumes after the revision of the last event that it has delivered. A disconnection
// therefore loses events if and only if a delivered response ends within a revision.
func TestEtcdAPIWatchDeliversLargeRevisionAtomically(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	const rowCount = 25_000
	prefix := "g/1/" + strings.Repeat("k", 500)
	c.putRows(prefix, rowCount, 100)
	// All watches share one stream, so their responses must not interleave within a revision.
	startWatches := func(start int64) []clientv3.WatchChan {
		keys := clientv3.WithPrefix()
		return []clientv3.WatchChan{
			c.etcd.Watch(c.ctx, "g/1/", keys, clientv3.WithRev(start)),
			c.etcd.Watch(c.ctx, "g/", keys, clientv3.WithRev(start), clientv3.WithPrevKV()),
			c.etcd.Watch(c.ctx, "g/", keys, clientv3.WithRev(start), clientv3.WithFragment()),
		}
	}
	live := startWatches(0)
	deletion := requireValue(c.etcd.Delete(c.ctx, prefix, clientv3.WithPrefix()))
	if deletion.Deleted != rowCount {
		t.Errorf("the call has deleted %d keys; expected %d", deletion.Deleted, rowCount)
	}
	revision := deletion.Header.Revision
	for index, watch := range append(live, startWatches(revision)...) {
		response := <-watch
		keys := map[string]bool{}
		for _, event := range response.Events {
			keys[string(event.Kv.Key)] = true
		}
		if len(response.Events) != rowCount || len(keys) != rowCount || response.Header.GetRevision() < revision {
			t.Errorf("watch %d got %d events of %d keys at revision %d, and the error %v; expected %d at %d",
				index, len(response.Events), len(keys), response.Header.GetRevision(), response.Err(),
				rowCount, revision)
		}
	}
}

func TestEtcdAPIWatchFailsAtRevisionAboveBufferLimit(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	const rowCount = 260
	c.putRows("g/1/", rowCount, cutlinev1.MaxValueBytes)
	revision := requireValue(c.etcd.Delete(c.ctx, "g/1/", clientv3.WithPrefix())).Header.Revision
	requireValue(c.etcd.Put(c.ctx, "g/1/later", ""))
	startWatch := func(option clientv3.OpOption) clientv3.WatchChan {
		return c.etcd.Watch(c.ctx, "g/1/", clientv3.WithPrefix(), clientv3.WithRev(revision), clientv3.WithPrevKV(), option)
	}
	fragmented, other := startWatch(clientv3.WithFragment()), c.etcd.Watch(c.ctx, "g/1/later", clientv3.WithRev(revision))
	response := <-fragmented
	deletions, deletedKeys := response.Events, map[string]bool{}
	if len(deletions) == rowCount+1 && string(deletions[rowCount].Kv.Key) == "g/1/later" {
		deletions = deletions[:rowCount] // A response may also hold the next revision.
	}
	for _, event := range deletions {
		if event.Type == clientv3.EventTypeDelete && event.Kv.ModRevision == revision {
			deletedKeys[string(event.Kv.Key)] = true
		}
	}
	if len(deletions) != rowCount || len(deletedKeys) != rowCount {
		t.Fatalf("the watch with fragments got %d events that delete %d keys, and the error %v; expected %d",
			len(deletions), len(deletedKeys), response.Err(), rowCount)
	}
	for version := int64(1); version <= 2; version++ {
		if response := <-other; len(response.Events) != 1 || response.Events[0].Kv.Version != version {
			t.Fatalf("another watch of the stream got %v and the error %v; expected version %d", response.Events, response.Err(), version)
		}
		requireValue(c.etcd.Put(c.ctx, "g/1/later", ""))
	}
	if failure := <-startWatch(clientv3.WithPrevKV()); len(failure.Events) > 0 || status.Code(failure.Err()) != codes.ResourceExhausted {
		t.Fatalf("the watch got %d of %d events, and the error %v", len(failure.Events), rowCount, failure.Err())
	}
	// clientv3 reports the failure before it discards the stream, so a new watch of c.etcd could still join that.
	watcher := clientv3.NewWatcher(c.etcd)
	defer func() { _ = watcher.Close() }()
	resumed := watcher.Watch(c.ctx, "g/1/", clientv3.WithPrefix(), clientv3.WithRev(revision+1), clientv3.WithPrevKV())
	const putCount = 3
	for version := int64(1); version <= putCount; {
		response = <-resumed
		if len(response.Events) == 0 {
			t.Fatalf("the watch after the failure got the error %v; expected version %d", response.Err(), version)
		}
		for _, event := range response.Events {
			if string(event.Kv.Key) != "g/1/later" || event.Kv.Version != version {
				t.Fatalf("the watch after the failure got version %d of %q; expected version %d", event.Kv.Version, event.Kv.Key, version)
			}
			version++
		}
	}
}

func TestEtcdAPIWatchesShareBufferLimit(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	const rowCount, watchCount = 30, 12
	c.putRows("g/1/", rowCount, cutlinev1.MaxValueBytes)
	var watches []clientv3.WatchChan
	for range watchCount {
		watches = append(watches, c.etcd.Watch(c.ctx, "g/1/", clientv3.WithPrefix(), clientv3.WithPrevKV()))
	}
	requireValue(c.etcd.Delete(c.ctx, "g/1/", clientv3.WithPrefix()))
	for index, watch := range watches {
		if response := <-watch; len(response.Events) != rowCount {
			t.Errorf("watch %d got %d of %d events, and the error %v", index, len(response.Events), rowCount, response.Err())
		}
	}
}
