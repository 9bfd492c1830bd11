package tests

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"github.com/muralto/cutline/client"
)

const (
	clientStateName = "client-state.json"
	fixtureLeaseTTL = 87600 * time.Hour
)

// clientState is what the clients of a fixture hold and the command line cannot show. Fixtures have it since v0.3.
type clientState struct {
	Tokens []fixtureToken
	// HasNamespace is set if the etcd rows are in the default namespace. Those of v0.3 are native rows.
	HasNamespace bool `json:",omitempty"`
	// EtcdRows is the result of an etcd Range of /registry/.
	EtcdRows []*mvccpb.KeyValue
	// EtcdLeaseKeys holds the keys of each etcd lease.
	EtcdLeaseKeys map[int64][]string
}

type fixtureToken struct {
	Description string
	Lease       int64
	Revision    int64
	Key         string
	IsValid     bool
}

func (f fixtureToken) getToken() client.FencingToken {
	return client.FencingToken{Lease: client.LeaseID(f.Lease), Revision: f.Revision, Key: f.Key}
}

// readClientState returns nil for a fixture without one.
func readClientState(t *testing.T, directory string) *clientState {
	content, err := os.ReadFile(filepath.Join(directory, clientStateName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	requireNoError(t, err)
	state := new(clientState)
	requireNoError(t, json.Unmarshal(content, state))
	return state
}

func (c *testCluster) dialAsAdministrator() *grpc.ClientConn {
	transport := grpc.WithTransportCredentials(credentials.NewTLS(loadClientConfig(c.t, c.GetAdminFiles())))
	channel, err := grpc.NewClient(c.ListEndpoints()[0], transport, grpc.WithNoProxy())
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = channel.Close() })
	return channel
}

func (c *testCluster) listEtcdRows() (rows []*mvccpb.KeyValue) {
	store := etcdpb.NewKVClient(c.dialAsAdministrator())
	waitUntil(c.t, "an etcd Range succeeds", func() error {
		response, err := store.Range(newContext(c.t, waitTimeout), &etcdpb.RangeRequest{Key: []byte("/registry/"), RangeEnd: []byte("/registry0")})
		rows = response.GetKvs()
		return err
	})
	return rows
}

// requireClientState checks the etcd rows and leases, and then writes with each token.
func (c *testCluster) requireClientState(expected *clientState) {
	if !expected.HasNamespace {
		c.openAsAdministrator("").requireRefusal(codes.FailedPrecondition, "cutline namespace create default --from-prefix PREFIX")
		c.runNamespaceCommand("create", "default", "--from-prefix", "/registry/", "--timeout", waitTimeout.String())
	}
	isEqual := func(left, right *mvccpb.KeyValue) bool { return proto.Equal(left, right) }
	if rows := c.listEtcdRows(); !slices.EqualFunc(rows, expected.EtcdRows, isEqual) {
		c.t.Fatalf("the etcd rows are %v; expected %v", rows, expected.EtcdRows)
	}
	leases := etcdpb.NewLeaseClient(c.dialAsAdministrator())
	for id, keys := range expected.EtcdLeaseKeys {
		response, err := leases.LeaseTimeToLive(newContext(c.t, waitTimeout), &etcdpb.LeaseTimeToLiveRequest{ID: id, Keys: true})
		requireNoError(c.t, err)
		requireEqual(c.t, fmt.Sprint("the keys of etcd lease ", id), fmt.Sprintf("%s", response.Keys), fmt.Sprint(keys))
	}
	for _, token := range expected.Tokens {
		_, err := c.client.Put(c.t.Context(), "tenant/8/fenced", nil, client.WithFence(token.getToken()))
		if token.IsValid && err != nil || !token.IsValid && !errors.Is(err, client.ErrConditionFailed) {
			c.t.Errorf("a put with the token %+v has the error %v", token, err)
		}
	}
}

// writeFixtureLocks acquires locks under prefix, and adds their tokens to state.
func (c *testCluster) writeFixtureLocks(state *clientState, prefix string) {
	ctx := c.t.Context()
	grantLease := func() client.LeaseID {
		lease, err := c.client.GrantLease(ctx, fixtureLeaseTTL)
		requireNoError(c.t, err)
		return lease.ID
	}
	acquireKey := func(description string, id client.LeaseID, key string, isValid bool) client.FencingToken {
		revision, err := c.client.Put(ctx, key, []byte(description), client.IfAbsent(), client.WithLease(id))
		requireNoError(c.t, err)
		token := fixtureToken{Description: description, Lease: int64(id), Revision: revision, Key: key, IsValid: isValid}
		state.Tokens = append(state.Tokens, token)
		return token.getToken()
	}
	writeFenced := func(token client.FencingToken) {
		for _, key := range []string{prefix + "data", "r01/" + prefix + "data"} {
			_, err := c.client.Put(ctx, key, []byte(token.Key), client.WithFence(token))
			requireNoError(c.t, err)
		}
	}
	deleteKey := func(key string) { c.runFixtureCommands("delete " + key) }

	writeFenced(acquireKey("the only lock of its lease", grantLease(), prefix+"single", true))
	acquireKey("the only lock of its lease, with an unused token", grantLease(), prefix+"unused", true)

	holder := grantLease()
	writeFenced(acquireKey("the first of several locks", holder, prefix+"first", true))
	writeFenced(acquireKey("a further lock, verified", holder, prefix+"verified", true))
	writeFenced(acquireKey("a further lock in another cell, verified", holder, "r01/"+prefix+"verified", true))
	acquireKey("a further lock, with an unused token", holder, prefix+"unverified", true)
	writeFenced(acquireKey("a further lock, verified and then taken over", holder, prefix+"taken", false))
	deleteKey(prefix + "taken")
	writeFenced(acquireKey("the successor of a takeover", grantLease(), prefix+"taken", true))

	holder = grantLease()
	writeFenced(acquireKey("a lock before its loss and reacquisition", holder, prefix+"reacquired", false))
	deleteKey(prefix + "reacquired")
	writeFenced(acquireKey("the holder between two acquisitions of another lease", grantLease(), prefix+"reacquired", false))
	deleteKey(prefix + "reacquired")
	writeFenced(acquireKey("a reacquired lock", holder, prefix+"reacquired", true))

	// A test that takes this key over must see its token become invalid.
	writeFenced(acquireKey("a deleted lock without a successor", grantLease(), prefix+"deleted", true))
	deleteKey(prefix + "deleted")
}

// writeFixtureRegistry writes as kube-apiserver does, with one lease that has chosenLeaseID and one with an assigned ID.
func (c *testCluster) writeFixtureRegistry(state *clientState, name string, chosenLeaseID int64) {
	channel, ctx := c.dialAsAdministrator(), newContext(c.t, waitTimeout)
	store := etcdpb.NewKVClient(channel)
	commitIfRevision := func(key string, revision int64, operation *etcdpb.RequestOp) int64 {
		response, err := store.Txn(ctx, &etcdpb.TxnRequest{
			Compare: []*etcdpb.Compare{{Key: []byte(key), Target: etcdpb.Compare_MOD, TargetUnion: &etcdpb.Compare_ModRevision{ModRevision: revision}}},
			Success: []*etcdpb.RequestOp{operation},
			Failure: []*etcdpb.RequestOp{{Request: &etcdpb.RequestOp_RequestRange{RequestRange: &etcdpb.RangeRequest{Key: []byte(key)}}}},
		})
		requireNoError(c.t, err)
		requireEqual(c.t, "whether the etcd Txn on "+key+" succeeded", response.Succeeded, true)
		return response.Header.Revision
	}
	putIfRevision := func(key string, revision, leaseID int64) int64 {
		put := &etcdpb.PutRequest{Key: []byte(key), Value: fmt.Appendf(nil, "%s after %d", name, revision), Lease: leaseID}
		return commitIfRevision(key, revision, &etcdpb.RequestOp{Request: &etcdpb.RequestOp_RequestPut{RequestPut: put}})
	}
	updatedKey, deletedKey := "/registry/pods/"+name+"/updated", "/registry/pods/"+name+"/deleted"
	putIfRevision(updatedKey, putIfRevision(updatedKey, 0, 0), 0)
	deletion := &etcdpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdpb.DeleteRangeRequest{Key: []byte(deletedKey)}}
	commitIfRevision(deletedKey, putIfRevision(deletedKey, 0, 0), &etcdpb.RequestOp{Request: deletion})
	_, err := store.Put(ctx, &etcdpb.PutRequest{Key: []byte("/registry/health/" + name), Value: []byte(name)})
	requireNoError(c.t, err)

	for kind, id := range map[string]int64{"events": 0, "masterleases": chosenLeaseID} {
		grant, err := etcdpb.NewLeaseClient(channel).LeaseGrant(ctx, &etcdpb.LeaseGrantRequest{ID: id, TTL: int64(fixtureLeaseTTL.Seconds())})
		requireNoError(c.t, err)
		for index := range 2 {
			key := fmt.Sprintf("/registry/%s/%s/%d", kind, name, index)
			putIfRevision(key, 0, grant.ID)
			state.EtcdLeaseKeys[grant.ID] = append(state.EtcdLeaseKeys[grant.ID], key)
		}
	}
}
