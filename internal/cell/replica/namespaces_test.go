package replica

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

var namespaceTarget = &namespace.Target{
	Prefix: keyspace.BuildNamespacePrefix("r00", 1), QuotaBytes: 1 << 20, CreatedAt: 1,
}

func TestFlushBacklogRefusesNamespaceStepsBeforeOtherWrites(t *testing.T) {
	f := newFixture(t)
	step := (&namespace.Request{Kind: namespace.KindPurge}).BuildOperation(namespaceTarget)
	value := strings.Repeat("v", cutlinev1.MaxValueBytes)
	for f.replica.checkFlushBacklog(step) == nil {
		f.commitWrite(f.newPut("key", value))
	}
	if err := f.replica.checkWrite(f.newPut("key", value)); err != nil {
		t.Fatal(err)
	}
}

func TestApplyNotifiesListenerOfItsNamespace(t *testing.T) {
	f := newFixture(t)
	// The range of the default replica has no namespaces.
	f.replica.Close()
	manifest := checkpoint.Manifest{State: NewInitialState(directory.Cell{})}
	f.startReplica(checkpoint.Create(f.fs, storePath+"-namespaces", manifest))
	notificationCount := 0
	stopReplaced := f.manager.ListenToNamespace(namespaceTarget.Prefix, t.Fail)
	stop := f.manager.ListenToNamespace(namespaceTarget.Prefix, func() { notificationCount++ })
	stopReplaced()
	f.manager.ListenToNamespace(keyspace.BuildNamespacePrefix("r00", 2), t.Fail)
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("key")}}}
	request := &namespace.Request{Kind: namespace.KindTxn, Txn: &pb.TxnRequest{Success: []*pb.RequestOp{put}}}
	operation := request.BuildOperation(namespaceTarget)
	for range 2 {
		f.commitWrite(f.newWrite(operation.Type, string(operation.Key), string(operation.Value)))
		if notificationCount != 1 {
			t.Fatalf("the listener was called %d times; expected 1", notificationCount)
		}
		stop()
	}
}
