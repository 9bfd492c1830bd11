package etcdapi

import (
	"context"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// tiedBackend creates the key "q/1" of another session, in another cell, at the revision of the first write.
type tiedBackend struct {
	*fakeBackend
	rows []*cutlinev1.Row
}

func (b *tiedBackend) Execute(_ context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	revision := b.commitEntry(string(operation.Key), operation.AfterRevision)
	if b.rows == nil {
		b.rows = []*cutlinev1.Row{{Key: []byte("q/1"), CreateRevision: revision}}
	}
	b.rows = b.rows[:1]
	if request, _ := operation.DecodeTxn(); request.Success[0].GetPut() != nil {
		b.rows = append(b.rows, &cutlinev1.Row{Key: operation.Key, CreateRevision: revision})
	}
	response, err := (&cutlinev1.TxnResponse{Succeeded: true, Results: []*cutlinev1.TxnResult{{}}}).MarshalVT()
	return &cutlinev1.Result{Revision: revision, Row: &cutlinev1.Row{Value: response}}, err
}

func (b *tiedBackend) ReadPages(
	_ context.Context, keys keyspace.Range, _ int64, _ bool, handlePage func(*replica.Page) error,
) error {
	page := new(replica.Page)
	for _, row := range b.rows {
		if keys.Contains(row.Key) {
			page.Rows = append(page.Rows, row)
		}
	}
	return handlePage(page)
}

func TestSessionWithTiedCreateRevisionIsNotTheHolder(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		newRead := func(read *pb.RangeRequest) *pb.RequestOp {
			return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: read}}
		}
		key := []byte("q/2")
		readHolder := newRead(&pb.RangeRequest{
			Key: []byte(
				"q/",
			),
			RangeEnd:   []byte("q0"),
			SortTarget: pb.RangeRequest_CREATE,
			SortOrder:  pb.RangeRequest_ASCEND,
			Limit:      1,
		})
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Lease: 2}}}
		service := newService(&tiedBackend{fakeBackend: newFakeBackend(map[string]time.Duration{})})
		response, err := service.Txn(t.Context(), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_CREATE}},
			Success: []*pb.RequestOp{put, readHolder},
			Failure: []*pb.RequestOp{newRead(&pb.RangeRequest{Key: key}), readHolder},
		})
		if err != nil {
			t.Fatal(err)
		}
		// A mutex considers itself the holder if these revisions are equal.
		if holder := response.Responses[1].GetResponseRange().Kvs[0]; holder.CreateRevision >= response.Header.Revision {
			t.Fatalf("the holder is %v, and the session has revision %d", holder, response.Header.Revision)
		}
	})
}

func TestWriterOfRWMutexLeavesTiedRevision(t *testing.T) {
	runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
		backend := &tiedBackend{fakeBackend: newFakeBackend(map[string]time.Duration{})}
		key := []byte("q/write/1799416365145999000")
		response, err := newService(backend).Txn(t.Context(), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VERSION}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Lease: 2}}}},
		})
		if err != nil {
			t.Fatal(err)
		}
		// The writer waits only for keys below its revision.
		if other := backend.rows[0]; !response.Succeeded || other.CreateRevision >= response.Header.Revision {
			t.Fatalf("the other key is %v, and the writer got the response %v", other, response)
		}
	})
}
