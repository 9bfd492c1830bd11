package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/client/bulk"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

// importFixture is a cluster beside an etcd with 300 keys and three leases, of which the last has no key.
type importFixture struct {
	*testCluster
	source *clientv3.Client
	leases []clientv3.LeaseID
}

func startImportFixture(t *testing.T) *importFixture {
	f := &importFixture{testCluster: startCluster(t, devcluster.Config{})}
	f.source = connectEtcdClient(t, f.GetAdminFiles(), startEtcd(t, etcdPath, 1)...)
	for range 3 {
		f.leases = append(f.leases, requireValue(f.source.Grant(f.ctx, 600)).ID)
	}
	for batch := range 8 {
		var puts []clientv3.Op
		for index := 50 * batch; index < 50*(batch+1); index++ {
			lease := []clientv3.LeaseID{f.leases[0], f.leases[1], 0}[index%3]
			puts = append(puts, clientv3.OpPut(fmt.Sprint("k/", index%300), fmt.Sprint(index), clientv3.WithLease(lease)))
		}
		requireValue(f.source.Txn(f.ctx).Then(puts...).Commit())
	}
	requireValue(f.source.Put(f.ctx, "\x00", ""))
	requireValue(f.source.Put(f.ctx, "\xff", strings.Repeat("v", 1400<<10)))
	return f
}

func (f *importFixture) selectNamespace(name string) context.Context {
	return metadata.AppendToOutgoingContext(f.ctx, cutlinev1.NamespaceHeader, name)
}

func (f *importFixture) runImport(name string, source grpc.ClientConnInterface) error {
	return getError(bulk.ImportEtcd(f.ctx, f.native, name, source, bulk.ConversionOptions{}))
}

// requireSourceRows returns the revision of the source.
func (f *importFixture) requireSourceRows(name string) int64 {
	expected := requireValue(f.source.Get(f.ctx, "", clientv3.WithPrefix()))
	actual := requireValue(f.etcd.Get(f.selectNamespace(name), "", clientv3.WithPrefix()))
	isEqual := func(left, right *mvccpb.KeyValue) bool { return proto.Equal(left, right) }
	if !slices.EqualFunc(actual.Kvs, expected.Kvs, isEqual) || actual.Header.Revision <= expected.Header.Revision {
		f.t.Fatalf("the %d rows at revision %d differ from the %d of the source at revision %d",
			actual.Count, actual.Header.Revision, expected.Count, expected.Header.Revision)
	}
	return expected.Header.Revision
}

func TestEtcdImportKeepsRevisionsAndLeases(t *testing.T) {
	f := startImportFixture(t)
	command := exec.CommandContext(f.ctx, cutlinePath, "--endpoints", f.ListEndpoints()[0],
		"namespace", "create", "imported", "--from-etcd", f.source.Endpoints()[0])
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("the import failed with %v: %s", err, output)
	}
	ctx := f.selectNamespace("imported")
	response := <-f.etcd.Watch(ctx, "k/0", clientv3.WithRev(f.requireSourceRows("imported")))
	if !errors.Is(response.Err(), rpctypes.ErrCompacted) {
		t.Errorf("a watch from the revision of the source has the response %+v", response)
	}
	for _, id := range f.leases {
		actual := requireValue(f.etcd.TimeToLive(ctx, id, clientv3.WithAttachedKeys()))
		expected := requireValue(f.source.TimeToLive(f.ctx, id, clientv3.WithAttachedKeys()))
		if actual.GrantedTTL != expected.GrantedTTL || actual.TTL < expected.TTL || len(actual.Keys) != len(expected.Keys) {
			t.Errorf("the lease is %+v; expected %+v", actual, expected)
		}
	}
}

// interruptedSource fails after the copy of the keys.
type interruptedSource struct{ grpc.ClientConnInterface }

func (s interruptedSource) Invoke(ctx context.Context, method string, in, out any, options ...grpc.CallOption) error {
	if method == pb.Lease_LeaseLeases_FullMethodName {
		return rpctypes.ErrGRPCNoLeader
	}
	return s.ClientConnInterface.Invoke(ctx, method, in, out, options...)
}

func TestEtcdImportResumesUnlessItWouldLoseWrite(t *testing.T) {
	f := startImportFixture(t)
	requireError := func(name string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("the import of %s ended with %v; expected %v", name, err, expected)
		}
		_, err = f.etcd.Get(f.selectNamespace(name), "k/0")
		if isClosed := status.Code(err) == codes.FailedPrecondition; isClosed != (expected != nil) {
			t.Fatalf("a read of %s ended with %v", name, err)
		}
	}
	importAround := func(name string, expected error, change func()) {
		t.Helper()
		requireError(name, f.runImport(name, interruptedSource{f.source.ActiveConnection()}), client.ErrOutcomeUnknown)
		change()
		requireError(name, f.runImport(name, f.source.ActiveConnection()), expected)
	}
	importAround("put", client.ErrConditionFailed, func() { requireValue(f.source.Put(f.ctx, "k/1", "")) })
	importAround("delete", client.ErrConditionFailed, func() { requireValue(f.source.Delete(f.ctx, "k/0")) })
	importAround("revoke", nil, func() {
		requireValue(f.source.Revoke(f.ctx, f.leases[0]))
		// The default namespace has another cluster ID.
		requireError("revoke", f.runImport("revoke", f.etcd.ActiveConnection()), client.ErrConditionFailed)
	})
	f.requireSourceRows("revoke")
}

// hookedSource calls checkWatch before the watch that follows the copy of the leases.
type hookedSource struct {
	grpc.ClientConnInterface
	checkWatch func() error
}

func (s hookedSource) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if err := s.checkWatch(); err != nil {
		return nil, err
	}
	return s.ClientConnInterface.NewStream(ctx, description, method, options...)
}

func TestEtcdImportEndsLeasesThatEndAfterTheirCopy(t *testing.T) {
	f := startImportFixture(t)
	source := f.source.ActiveConnection()
	var leases []clientv3.LeaseID
	for index := range 4 {
		leases = append(leases, requireValue(f.source.Grant(f.ctx, 3600)).ID)
		if index > 0 {
			requireValue(f.source.Put(f.ctx, fmt.Sprint("lock/", index), "", clientv3.WithLease(leases[index])))
		}
	}
	if f.runImport("imported", interruptedSource{source}) == nil {
		t.Fatal("the first attempt has succeeded")
	}
	// An import watches only a source that has changed.
	requireValue(f.source.Revoke(f.ctx, leases[3]))
	if f.runImport("imported", hookedSource{source, func() error { return rpctypes.ErrGRPCNoLeader }}) == nil {
		t.Fatal("the second attempt has succeeded")
	}
	requireValue(f.source.Revoke(f.ctx, leases[0]))
	requireValue(f.source.Revoke(f.ctx, leases[1]))
	requireNoError(t, f.runImport("imported", source))
	for index, id := range leases {
		if remaining := requireValue(f.etcd.TimeToLive(f.selectNamespace("imported"), id)); (remaining.TTL > 0) != (index == 2) {
			t.Errorf("lease %d has the TTL %d", index, remaining.TTL)
		}
	}
	f.requireSourceRows("imported")
}

// A repetition keeps the first quota, so it can never succeed.
func TestEtcdImportAboveQuotaAsksForDeletion(t *testing.T) {
	f := startImportFixture(t)
	options := bulk.ConversionOptions{QuotaBytes: 1 << 20}
	_, err := bulk.ImportEtcd(f.ctx, f.native, "small", f.source.ActiveConnection(), options)
	if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "delete it before the next attempt") {
		t.Errorf("the import ended with %v; expected an invalid request, with the advice to delete the namespace", err)
	}
}
