package etcdapi

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/directory"
)

func newPut(key string, value []byte, lease int64) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value, Lease: lease}}}
}

func newGet(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(key)}}}
}

func newDelete(key string) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte(key)}}}
}

func executeTxn(t *testing.T, service *Service, operations ...*pb.RequestOp) *pb.TxnResponse {
	t.Helper()
	response, err := service.Txn(t.Context(), &pb.TxnRequest{Success: operations})
	if err != nil {
		t.Fatal(err)
	}
	return response
}

// runBeforeRequest calls run before the request of kind with the zero-based requestIndex.
func (b *fakeBackend) runBeforeRequest(kind namespace.Kind, requestIndex int, run func()) {
	b.intercept = func(actual namespace.Kind) error {
		if actual == kind {
			if requestIndex--; requestIndex == -1 {
				run()
			}
		}
		return nil
	}
}

func TestTxnWithoutChangeReadsNoLaterWrite(t *testing.T) {
	service, backend := newFakeService(t)
	value := make([]byte, 10_000)
	putBoth := func() { executeTxn(t, service, newPut("a", value, 0), newPut("b", value, 0)) }
	putBoth()
	backend.runBeforeRequest(namespace.KindScan, 0, putBoth)
	response := executeTxn(t, service, newDelete("absent"), newGet("b"), newGet("a"))
	for _, read := range response.Responses[1:] {
		if row := read.GetResponseRange().Kvs[0]; row.ModRevision != response.Header.Revision {
			t.Errorf("key %s has revision %d; expected %d", row.Key, row.ModRevision, response.Header.Revision)
		}
	}
}

func TestKeysOfLeaseAreThoseOfOneRevision(t *testing.T) {
	const keyCount = 400
	for added, deleted := range map[string]string{"a": "z", "z": "a"} {
		service, backend := newFakeService(t)
		grantLease(t, service, 1)
		executeTxn(t, service, newPut(deleted, nil, 1))
		for index := range keyCount {
			executeTxn(t, service, newPut(fmt.Sprintf("k%3000d", index), nil, 1))
		}
		backend.runBeforeRequest(namespace.KindReadLease, 1, func() { executeTxn(t, service, newPut(added, nil, 1), newDelete(deleted)) })
		response, err := service.LeaseTimeToLive(t.Context(), &pb.LeaseTimeToLiveRequest{ID: 1, Keys: true})
		_, hasAdded := slices.BinarySearchFunc(response.GetKeys(), []byte(added), bytes.Compare)
		if err != nil || len(response.Keys) != keyCount+1 || !hasAdded {
			t.Errorf("the lease has %d keys, hasAdded is %v, and the error is %v", len(response.GetKeys()), hasAdded, err)
		}
	}
}

func TestDeletedNamespaceIsNotFoundOnlyWhileItsNameIsClosed(t *testing.T) {
	service, backend := newFakeService(t)
	if _, _, err := service.executeOnce(t.Context(), writeLevel, nil, &namespace.Request{Kind: namespace.KindDestroy}); err != nil {
		t.Fatal(err)
	}
	for isNameReused, expected := range map[bool]codes.Code{false: codes.NotFound, true: codes.Unavailable} {
		backend.isNameReused.Store(isNameReused)
		if _, err := service.Range(t.Context(), &pb.RangeRequest{Key: []byte("a")}); status.Code(err) != expected {
			t.Errorf("with isNameReused %v, the read ended with %v", isNameReused, err)
		}
	}
}

func TestMemberListFollowsVotersInsteadOfRule(t *testing.T) {
	service, backend := newFakeService(t)
	backend.cluster = &directory.Directory{
		Rules: []directory.Rule{{Region: "r01", ReplicaCount: 3}},
		Nodes: []directory.Node{{ID: 1, Name: "survivor", Region: "r00"}, {ID: 2, Name: "lost", Region: "r01"}},
		Cells: []directory.Cell{{Membership: directory.Membership{Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1)}}}},
	}
	response, err := service.MemberList(t.Context(), new(pb.MemberListRequest))
	if err != nil || len(response.Members) != 1 || response.Members[0].Name != "survivor" {
		t.Errorf("the members are %v, and the error is %v", response.GetMembers(), err)
	}
}

func TestListOfLeasesIsThatOfOneMoment(t *testing.T) {
	const lastID = 16<<10 + 10
	service, backend := newFakeService(t)
	for id := int64(2); id <= lastID; id++ {
		grantLease(t, service, id)
	}
	backend.snapshots = map[int64]*fakeStore{}
	service.backend = chargeHookBackend{backend, func() {
		service.backend = backend
		grantLease(t, service, 1)
		revokeLease(t, service, lastID)
	}}
	listed, err := service.LeaseLeases(t.Context(), new(pb.LeaseLeasesRequest))
	if err != nil || len(listed.Leases) != lastID-1 {
		t.Errorf("the list has %d leases and the error %v; expected %d", len(listed.GetLeases()), err, lastID-1)
	}
}

// chargeHookBackend calls afterResponse after each page.
type chargeHookBackend struct {
	*fakeBackend
	afterResponse func()
}

func (b chargeHookBackend) ChargeBytes(context.Context, int) { b.afterResponse() }

type fakeRangeStream struct {
	pb.KV_RangeStreamServer
	ctx  context.Context
	rows []string
}

func (s *fakeRangeStream) Context() context.Context { return s.ctx }

func (s *fakeRangeStream) Send(response *pb.RangeStreamResponse) error {
	for _, row := range response.RangeResponse.Kvs {
		s.rows = append(s.rows, fmt.Sprint(string(row.Key), "=", len(row.Value)))
	}
	return nil
}

func TestRangeStreamOutlastsCompaction(t *testing.T) {
	const expected = "[k/0000=600000 k/0001=600000 k/0002=600000 k/0003=600000 k/0004=600000]"
	service, backend := newFakeService(t)
	putKeys(t, service, 5, 600_000)
	revision := executeTxn(t, service, newPut("k/0002", nil, 0), newDelete("k/0003")).Header.Revision - 1
	backend.snapshots = map[int64]*fakeStore{}
	backend.runBeforeRequest(namespace.KindScan, 0, func() {
		executeTxn(t, service, newDelete("k/0001"), newPut("k/0004", nil, 0))
		floor := executeTxn(t, service, newPut("k/0005", nil, 0)).Header.Revision
		backend.store.revision += time.Minute.Microseconds()
		if _, err := service.Compact(t.Context(), &pb.CompactionRequest{Revision: floor, Physical: true}); err != nil {
			t.Fatal(err)
		}
	})
	stream := &fakeRangeStream{ctx: t.Context()}
	err := service.RangeStream(&pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0"), Revision: revision}, stream)
	if err != nil || fmt.Sprint(stream.rows) != expected {
		t.Errorf("the stream has the rows %v and the error %v; expected %s", stream.rows, err, expected)
	}
}
