package main

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

func TestEtcdAPIResponseDetails(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	for name, check := range map[string]func(*testing.T, *testCluster){
		"txn headers": checkTxnHeaders, "large prev_kv": checkLargePreviousRows, "cancellation": checkCancellationHeader,
		"ended lease": checkEndedLease, "STM": checkSTM,
	} {
		t.Run(name, func(t *testing.T) { check(t, c) })
	}
}

func checkTxnHeaders(t *testing.T, c *testCluster) {
	requireValue(c.etcd.Put(c.ctx, "mode", "old"))
	get := clientv3.OpGet("mode")
	response := requireValue(c.etcd.Txn(c.ctx).Then(get, clientv3.OpPut("mode", "new"), get).Commit())
	for _, index := range []int{0, 2} {
		rows := response.Responses[index].GetResponseRange()
		reread := requireValue(c.etcd.Get(c.ctx, "mode", clientv3.WithRev(rows.Header.Revision)))
		if reread.Kvs[0].ModRevision != rows.Kvs[0].ModRevision {
			t.Errorf("operation %d returned %v, and its header revision has %v", index, rows.Kvs, reread.Kvs)
		}
	}
}

func checkLargePreviousRows(t *testing.T, c *testCluster) {
	const rowCount, valueBytes = 300, 8000
	c.putRows("g/3/", rowCount, valueBytes)
	response, err := c.etcd.Delete(c.ctx, "g/3/", clientv3.WithPrefix(), clientv3.WithPrevKV())
	requireNoError(t, err)
	if response.Deleted != rowCount || len(response.PrevKvs) != rowCount || len(response.PrevKvs[0].Value) != valueBytes {
		t.Errorf("the call deleted %d rows and returned %d; expected %d with values", response.Deleted, len(response.PrevKvs), rowCount)
	}
}

// openWatchStream returns a stream whose watch 0 is created.
func openWatchStream(ctx context.Context, t *testing.T, store *clientv3.Client, key string) pb.Watch_WatchClient {
	stream := requireValue(pb.NewWatchClient(store.ActiveConnection()).Watch(ctx))
	creation := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}
	requireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: creation}))
	requireNoError(t, getError(stream.Recv()))
	return stream
}

func checkCancellationHeader(t *testing.T, c *testCluster) {
	stream := openWatchStream(c.ctx, t, c.etcd, "watched")
	revision := requireValue(c.etcd.Put(c.ctx, "other", "")).Header.Revision
	cancellation := &pb.WatchRequest_CancelRequest{CancelRequest: new(pb.WatchCancelRequest)}
	requireNoError(t, stream.Send(&pb.WatchRequest{RequestUnion: cancellation}))
	if canceled := requireValue(stream.Recv()); !canceled.Canceled || canceled.Header.Revision < revision {
		t.Errorf("the response is %v; expected a cancellation at revision %d or later", canceled, revision)
	}
}

func checkEndedLease(t *testing.T, c *testCluster) {
	id := requireValue(c.etcd.Grant(c.ctx, 600)).ID
	for batchIndex := range 40 {
		var puts []clientv3.Op
		for index := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("g/4%02d/%02d", batchIndex, index), "", clientv3.WithLease(id)))
		}
		requireValue(c.etcd.Txn(c.ctx).Then(puts...).Commit())
	}
	revoked := make(chan error, 1)
	go func() { revoked <- getError(c.etcd.Revoke(c.ctx, id)) }()
	for ttl := int64(0); ttl != -1; {
		ttl = requireValue(c.etcd.TimeToLive(c.ctx, id)).TTL
	}
	if rows := requireValue(c.etcd.Get(c.ctx, "g/439/99")).Kvs; len(rows) > 0 {
		t.Errorf("the row %v exists after its lease has had the TTL -1", rows)
	}
	requireNoError(t, <-revoked)
}

func checkSTM(t *testing.T, c *testCluster) {
	requireValue(c.etcd.Txn(c.ctx).Then(clientv3.OpPut("g/1/a", "a"), clientv3.OpPut("g/1/b", "b")).Commit())
	requireNoError(t, getError(concurrency.NewSTM(c.etcd, func(stm concurrency.STM) error {
		stm.Put("g/1/a", stm.Get("g/1/a")+stm.Get("g/1/b"))
		return nil
	})))
	if row := requireValue(c.etcd.Get(c.ctx, "g/1/a")).Kvs[0]; string(row.Value) != "ab" {
		t.Errorf("the transaction wrote %v; expected the value ab", row)
	}
}

func TestEtcdAPIDelaysAdmittedWorkAtRateLimit(t *testing.T) {
	c := startCluster(t, devcluster.Config{UsesTLS: true})
	const rowCount = 1500
	c.putRows("app/", rowCount, 2048)
	c.putRows("large", 1, cutlinev1.MaxValueBytes)
	identity, authority := certificates.Identity{Role: certificates.RoleClient, Name: "app"}, devcluster.GetAuthority(c.directory)
	requireValue(authority.Issue(identity, nil, time.Hour))
	requireValue(c.native.SetGrant(c.ctx, identity.Name, "", cutlinev1.AccessLevel_ACCESS_LEVEL_READ))
	requireValue(c.native.SetRateLimit(c.ctx, identity.Name, 500))
	// Each node has a token bucket of its own.
	connectToNode := func(index int) *clientv3.Client {
		return connectEtcdClient(t, authority.GetFiles(identity), c.ListEndpoints()[index])
	}
	if response, err := connectToNode(0).Get(c.ctx, "app/", clientv3.WithPrefix(), clientv3.WithLimit(1)); err != nil || response.Count != rowCount {
		t.Errorf("the range with limit 1 has a wrong count, or the error %v", err)
	}
	store := connectToNode(1)
	requireValue(store.Get(c.ctx, "large", clientv3.WithPrefix()))
	openWatchStream(c.ctx, t, store, "app/")
}

func TestEtcdAPIRefusesCallsThatRequireLeaderOnIsolatedNode(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	channel := c.connectToEachNode()[0].ActiveConnection()
	keys, leases := pb.NewKVClient(channel), pb.NewLeaseClient(channel)
	requireValue(keys.Put(c.ctx, &pb.PutRequest{Key: []byte("key")}))
	leaseID := requireValue(leases.LeaseGrant(c.ctx, &pb.LeaseGrantRequest{TTL: 600})).ID
	for _, node := range c.ListNodes()[1:] {
		requireNoError(t, c.KillNode(node.Name))
	}
	const callTimeout = 10 * time.Second
	for _, sendCall := range []func(context.Context) error{
		func(ctx context.Context) error {
			return getError(keys.Range(ctx, &pb.RangeRequest{Key: []byte("key")}))
		},
		func(ctx context.Context) error { return getError(keys.Put(ctx, &pb.PutRequest{Key: []byte("key")})) },
		func(ctx context.Context) error {
			return getError(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 600}))
		},
		func(ctx context.Context) error {
			return getError(leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: leaseID + 1, TTL: 600}))
		},
		func(ctx context.Context) error { return getError(leases.LeaseLeases(ctx, new(pb.LeaseLeasesRequest))) },
		func(ctx context.Context) error {
			stream := requireValue(leases.LeaseKeepAlive(ctx))
			requireNoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: leaseID}))
			return getError(stream.Recv())
		},
	} {
		// A call from before the detection of the failures waits for its timeout.
		requireNoError(t, waitUntil(c.ctx, func() bool {
			ctx, cancel := context.WithTimeout(clientv3.WithRequireLeader(t.Context()), callTimeout)
			defer cancel()
			startTime := time.Now()
			return errors.Is(sendCall(ctx), rpctypes.ErrGRPCNoLeader) && time.Since(startTime) < callTimeout/2
		}))
	}
}
