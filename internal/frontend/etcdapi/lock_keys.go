package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// An Unlock names only a key. With the key NAME/LEASE of package concurrency, a delayed copy of one would also release the
// next acquisition with that lease. The lock service therefore appends acquisitionMarker and a random number. The order of
// contenders depends only on their prefix and their create revisions, so both forms exclude each other.
const acquisitionMarker = ".acquisition-"

// contender is a lease that waits for a lock or an election, or owns it.
type contender struct {
	// prefix is NAME/, and leaseKey NAME/LEASE.
	prefix, leaseKey string
	lease            clientv3.LeaseID
	// uniqueKeys are those that this call has tried to create. Another call returns one only after adoptKey.
	uniqueKeys []string
}

func newContender(name []byte, lease clientv3.LeaseID) *contender {
	prefix := string(name) + "/"
	return &contender{prefix: prefix, leaseKey: fmt.Sprintf("%s%x", prefix, lease), lease: lease}
}

// ownsKey reports whether key has one of the two forms of c.
func (c *contender) ownsKey(key []byte) bool {
	return string(key) == c.leaseKey || bytes.HasPrefix(key, []byte(c.leaseKey+acquisitionMarker))
}

// listKeyReads returns the reads of both forms of the key of c.
func (c *contender) listKeyReads() []clientv3.Op {
	return []clientv3.Op{clientv3.OpGet(c.leaseKey), clientv3.OpGet(c.leaseKey+acquisitionMarker, clientv3.WithPrefix())}
}

// findOldestRow returns the row with the lowest create revision in the ranges of responses, or nil.
func findOldestRow(responses []*pb.ResponseOp) (oldest *mvccpb.KeyValue) {
	for _, response := range responses {
		for _, row := range response.GetResponseRange().GetKvs() {
			if oldest == nil || row.CreateRevision < oldest.CreateRevision {
				oldest = row
			}
		}
	}
	return oldest
}

// acquireLock is concurrency.Mutex.Lock, except that it deletes no key, and gives a new key a unique name.
func (c *contender) acquireLock(ctx context.Context, client *clientv3.Client) error {
	key := fmt.Sprintf("%s%s%016x", c.leaseKey, acquisitionMarker, rand.Uint64())
	c.uniqueKeys = append(c.uniqueKeys, key)
	response, err := client.Txn(ctx).If(
		clientv3.Compare(clientv3.CreateRevision(c.leaseKey), "=", 0),
		clientv3.Compare(clientv3.CreateRevision(c.leaseKey+acquisitionMarker).WithPrefix(), "=", 0),
	).Then(clientv3.OpPut(key, "", clientv3.WithLease(c.lease))).Else(c.listKeyReads()...).Commit()
	if err != nil {
		return err
	}
	createRevision := response.Header.Revision
	if !response.Succeeded {
		createRevision = findOldestRow(response.Responses).CreateRevision
	}
	for {
		options := append(clientv3.WithLastCreate(), clientv3.WithMaxCreateRev(createRevision-1), clientv3.WithKeysOnly())
		earlier, err := client.Get(ctx, c.prefix, options...)
		if err != nil || len(earlier.Kvs) == 0 {
			return err
		}
		if err := waitForDeletion(ctx, client, string(earlier.Kvs[0].Key), earlier.Header.Revision); err != nil {
			return err
		}
	}
}

// adoptKey raises the version of row above 1 if it is the unique key of another call, which then no longer withdraws it.
func (c *contender) adoptKey(ctx context.Context, store clientv3.KV, row *mvccpb.KeyValue) error {
	key := string(row.Key)
	if key == c.leaseKey || row.Version > 1 || slices.Contains(c.uniqueKeys, key) {
		return nil
	}
	response, err := store.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", row.CreateRevision)).
		Then(clientv3.OpPut(key, "", clientv3.WithIgnoreValue(), clientv3.WithIgnoreLease())).Commit()
	if err == nil && !response.Succeeded {
		return errSessionExpired
	}
	return err
}

var errLostWatch = errors.New("the watch of the earlier contender has ended")

// waitForDeletion returns nil once key, which exists at revision, has been deleted.
func waitForDeletion(ctx context.Context, client *clientv3.Client, key string, revision int64) error {
	watching, cancel := context.WithCancel(ctx)
	defer cancel()
	for response := range client.Watch(watching, key, clientv3.WithRev(revision), clientv3.WithFilterPut()) {
		if err := response.Err(); err != nil || len(response.Events) > 0 {
			return err
		}
	}
	return cmp.Or(ctx.Err(), errLostWatch)
}

// newUnlockTxn deletes key. For a client that builds NAME/LEASE itself, it also deletes the unique form of that.
func newUnlockTxn(key []byte) *pb.TxnRequest {
	uniqueKeys := keyspace.NewPrefixRange([]byte(string(key) + acquisitionMarker))
	request := new(pb.TxnRequest)
	for _, deletion := range []*pb.DeleteRangeRequest{{Key: key}, {Key: uniqueKeys.Start, RangeEnd: uniqueKeys.End}} {
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}})
	}
	return request
}
