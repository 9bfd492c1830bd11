package main

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/tools/devcluster"
)

var differentialSeed = flag.Uint64("differential-seed", 1, "the seed of TestEtcdAPIMatchesEtcd")

// normalizeMessage returns message without the fields in which etcd servers differ from each other: the identities and the
// term in headers, and the leases of a keys_only range, which etcd omits from 3.7 on.
func normalizeMessage[Message proto.Message](message Message) Message {
	normalized := proto.CloneOf(message)
	_ = protorange.Range(normalized.ProtoReflect(), func(values protopath.Values) error {
		nested, isMessage := values.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage {
			return nil
		}
		switch typed := nested.Interface().(type) {
		case *pb.ResponseHeader:
			typed.ClusterId, typed.MemberId, typed.RaftTerm = 0, 0, 0
		case *mvccpb.KeyValue:
			if len(typed.Value) == 0 { // The generator writes no empty value.
				typed.Lease = 0
			}
		}
		return nil
	})
	return normalized
}

// requestGenerator draws requests on a few keys.
type requestGenerator struct {
	*rand.Rand
	// prefix starts the keys of the next request.
	prefix           string
	lastRevision     int64
	allowsCompaction bool
}

func (g *requestGenerator) drawKey() []byte { return fmt.Append([]byte(g.prefix), g.IntN(6)) }

// drawValue sometimes exceeds what the result of a write holds.
func (g *requestGenerator) drawValue() []byte {
	if g.IntN(16) == 0 {
		return bytes.Repeat([]byte("large"), 2000)
	}
	return fmt.Append(nil, g.IntN(4))
}

// drawRevision returns 0, or a recent revision, or the next one.
func (g *requestGenerator) drawRevision(oneIn int) int64 {
	if g.IntN(oneIn) != 0 || g.lastRevision < 2 {
		return 0
	}
	return max(1, g.lastRevision+1-g.Int64N(14))
}

func (g *requestGenerator) drawEnd() []byte {
	switch kind := g.IntN(20); {
	case kind < 10:
		return nil
	case kind < 11:
		return []byte{0}
	}
	return g.drawKey()
}

func (g *requestGenerator) drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: g.drawKey(), RangeEnd: g.drawEnd(), Limit: g.Int64N(4), KeysOnly: g.IntN(4) == 0, CountOnly: g.IntN(8) == 0,
		MinModRevision: g.drawRevision(8), MaxModRevision: g.drawRevision(8), MinCreateRevision: g.drawRevision(8), MaxCreateRevision: g.drawRevision(8),
	}
	request.SortOrder = pb.RangeRequest_SortOrder(g.IntN(3))
	request.SortTarget = pb.RangeRequest_SortTarget(g.IntN(5))
	return request
}

func (g *requestGenerator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.drawKey(), PrevKv: g.IntN(2) == 0, IgnoreValue: g.IntN(12) == 0, IgnoreLease: g.IntN(12) == 0}
	if !request.IgnoreValue {
		request.Value = g.drawValue()
	}
	if !request.IgnoreValue && !request.IgnoreLease && g.IntN(2) == 0 {
		request.Lease = permanentLease
	}
	return request
}

const (
	// permanentLease is never revoked. Transactions use only that, because releases of etcd differ in
	// which of two errors they report.
	permanentLease = 1
	leaseSeconds   = 3600
)

func (g *requestGenerator) drawLeaseRequest() proto.Message {
	id := []int64{2, 3, -4}[g.IntN(3)]
	switch kind := g.IntN(12); {
	case kind < 2:
		return &pb.LeaseGrantRequest{ID: id, TTL: leaseSeconds}
	case kind < 3:
		return &pb.LeaseRevokeRequest{ID: id}
	case kind < 4:
		return &pb.LeaseKeepAliveRequest{ID: id}
	case kind < 5:
		return &pb.LeaseLeasesRequest{}
	case kind < 6:
		return &pb.LeaseTimeToLiveRequest{ID: permanentLease, Keys: true}
	case kind < 7:
		return &pb.LeaseTimeToLiveRequest{ID: id, Keys: g.IntN(2) == 0}
	}
	return &pb.PutRequest{Key: g.drawKey(), Value: g.drawValue(), Lease: id, PrevKv: g.IntN(2) == 0}
}

func (g *requestGenerator) drawDelete() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawEnd(), PrevKv: g.IntN(2) == 0}
}

func (g *requestGenerator) drawTxn(depth int) *pb.TxnRequest {
	request := new(pb.TxnRequest)
	for range g.IntN(3) {
		compare := &pb.Compare{Key: g.drawKey(), RangeEnd: g.drawEnd(), Result: pb.Compare_CompareResult(g.IntN(4)), Target: pb.Compare_CompareTarget(g.IntN(5))}
		switch compare.Target {
		case pb.Compare_VERSION:
			compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(3)}
		case pb.Compare_CREATE:
			compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.drawRevision(2)}
		case pb.Compare_MOD:
			compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.drawRevision(2)}
		case pb.Compare_VALUE:
			compare.TargetUnion = &pb.Compare_Value{Value: g.drawValue()}
		default:
			compare.TargetUnion = &pb.Compare_Lease{Lease: g.Int64N(4)}
		}
		request.Compare = append(request.Compare, compare)
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range g.IntN(4) {
			operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}}
			switch kind := g.IntN(10); {
			case kind < 4:
				operation.Request = &pb.RequestOp_RequestPut{RequestPut: g.drawPut()}
			case kind < 5:
				operation.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: g.drawDelete()}
			case kind < 6 && depth < 2:
				operation.Request = &pb.RequestOp_RequestTxn{RequestTxn: g.drawTxn(depth + 1)}
			case kind < 7:
				operation.GetRequestRange().Revision = g.drawRevision(1)
			}
			*branch = append(*branch, operation)
		}
	}
	return request
}

// clearIgnoreOptions clears ignore_value and ignore_lease of each put whose key an earlier operation of its branch may delete,
// because etcd 3.7.4 panics at such a put. It returns deletedRanges with those of request.
func clearIgnoreOptions(request *pb.TxnRequest, deletedRanges []keyspace.Range) (allRanges []keyspace.Range) {
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		ranges := slices.Clone(deletedRanges)
		for _, operation := range branch {
			switch kind := operation.Request.(type) {
			case *pb.RequestOp_RequestTxn:
				ranges = clearIgnoreOptions(kind.RequestTxn, ranges)
			case *pb.RequestOp_RequestDeleteRange:
				ranges = append(ranges, namespace.ConvertRange(kind.RequestDeleteRange.Key, kind.RequestDeleteRange.RangeEnd))
			case *pb.RequestOp_RequestPut:
				if slices.ContainsFunc(ranges, func(keys keyspace.Range) bool { return keys.Contains(kind.RequestPut.Key) }) {
					kind.RequestPut.IgnoreValue = false
					kind.RequestPut.IgnoreLease = false
				}
			}
		}
		allRanges = append(allRanges, ranges...)
	}
	return allRanges
}

func (g *requestGenerator) drawRequest() proto.Message {
	g.prefix = fmt.Sprintf("g/%d/", 1+g.IntN(2))
	if g.allowsCompaction && g.IntN(40) == 0 {
		return &pb.CompactionRequest{Revision: g.drawRevision(1)}
	}
	switch kind := g.IntN(14); {
	case kind >= 10:
		return g.drawLeaseRequest()
	case kind < 2:
		return g.drawPut()
	case kind < 3:
		return g.drawDelete()
	case kind < 7:
		request := g.drawTxn(0)
		clearIgnoreOptions(request, nil)
		return request
	}
	request := g.drawRange()
	if request.Revision = g.drawRevision(3); g.IntN(3) == 0 {
		request.RangeEnd = []byte{0}
	}
	return request
}

type etcdResponse interface {
	proto.Message
	GetHeader() *pb.ResponseHeader
}

func sendRequest(t *testing.T, store *clientv3.Client, request proto.Message) (etcdResponse, error) {
	keys := pb.NewKVClient(store.ActiveConnection())
	switch typed := request.(type) {
	case *pb.RangeRequest:
		return keys.Range(t.Context(), typed)
	case *pb.PutRequest:
		return keys.Put(t.Context(), typed)
	case *pb.DeleteRangeRequest:
		return keys.DeleteRange(t.Context(), typed)
	case *pb.TxnRequest:
		return keys.Txn(t.Context(), typed)
	case *pb.CompactionRequest:
		return keys.Compact(t.Context(), typed)
	default:
		return sendLeaseRequest(t, pb.NewLeaseClient(store.ActiveConnection()), request)
	}
}

// sendLeaseRequest removes the remaining time from the response, and sorts its lists.
func sendLeaseRequest(t *testing.T, leases pb.LeaseClient, request proto.Message) (etcdResponse, error) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	switch typed := request.(type) {
	case *pb.LeaseGrantRequest:
		return leases.LeaseGrant(ctx, typed)
	case *pb.LeaseRevokeRequest:
		return leases.LeaseRevoke(ctx, typed)
	case *pb.LeaseKeepAliveRequest:
		stream := requireValue(leases.LeaseKeepAlive(ctx))
		requireNoError(t, stream.Send(typed))
		return stream.Recv()
	case *pb.LeaseTimeToLiveRequest:
		response := requireValue(leases.LeaseTimeToLive(ctx, typed))
		response.TTL = min(response.TTL, leaseSeconds/2)
		slices.SortFunc(response.Keys, slices.Compare)
		return response, nil
	default:
		response := requireValue(leases.LeaseLeases(ctx, request.(*pb.LeaseLeasesRequest)))
		slices.SortFunc(response.Leases, func(left, right *pb.LeaseStatus) int { return cmp.Compare(left.ID, right.ID) })
		return response, nil
	}
}

// readEvents returns the events of a watch from first on, through last.
func readEvents(t *testing.T, store *clientv3.Client, first, last int64) (events []*clientv3.Event) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for response := range store.Watch(ctx, "g/", clientv3.WithPrefix(), clientv3.WithRev(first), clientv3.WithPrevKV()) {
		requireNoError(t, response.Err())
		if events = append(events, response.Events...); events[len(events)-1].Kv.ModRevision >= last {
			break
		}
	}
	return events
}

// compareResponses sends requestCount requests of generator to both stores.
func compareResponses(t *testing.T, generator *requestGenerator, reference, subject *clientv3.Client, requestCount int) {
	for index := range requestCount {
		request := generator.drawRequest()
		expected, expectedErr := sendRequest(t, reference, request)
		actual, err := sendRequest(t, subject, request)
		if fmt.Sprint(err) != fmt.Sprint(expectedErr) {
			t.Fatalf("request %d, %T %.2000s, ended with %v; expected %v", index, request, fmt.Sprint(request), err, expectedErr)
		}
		generator.lastRevision = max(generator.lastRevision, expected.GetHeader().GetRevision())
		if err == nil && !proto.Equal(normalizeMessage(actual), normalizeMessage(expected)) {
			t.Fatalf("request %d, %T %v, returned\n%v\nexpected\n%v", index, request, request, actual, expected)
		}
	}
}

// Responses, errors, events and all their revisions must be equal.
func TestEtcdAPIMatchesEtcd(t *testing.T) {
	c := startCluster(t, devcluster.Config{})
	addresses := startEtcd(t, etcdPath, 1)
	reference, subject := connectEtcdClient(t, certificates.Files{}, addresses[0]), connectEtcdClient(t, certificates.Files{}, c.ListEndpoints()[0])

	generator := &requestGenerator{Rand: rand.New(rand.NewPCG(*differentialSeed, 1)), lastRevision: 1}
	// Earlier versions order the ties of a sort differently, and report another error of a transaction that has several.
	if version := requireValue(reference.Status(c.ctx, addresses[0])).Version; version < "3.6" {
		t.Fatalf("%s has version %s; expected 3.6 or later", etcdPath, version)
	}
	for _, store := range []*clientv3.Client{reference, subject} {
		requireValue(sendRequest(t, store, &pb.LeaseGrantRequest{ID: permanentLease, TTL: leaseSeconds}))
	}
	compareResponses(t, generator, reference, subject, 4200)
	expected, actual := readEvents(t, reference, 1, generator.lastRevision), readEvents(t, subject, 1, generator.lastRevision)
	if len(actual) != len(expected) || len(expected) < 500 {
		t.Fatalf("the watch has %d events; expected %d, and at least 500", len(actual), len(expected))
	}
	for index, event := range expected {
		if !proto.Equal(actual[index], event) {
			t.Fatalf("event %d is %v; expected %v", index, actual[index], event)
		}
	}
	generator.allowsCompaction = true
	compareResponses(t, generator, reference, subject, 2000)
}
