package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
)

var errUnavailable = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the cell has no leader")

func formatKey(index int) []byte { return fmt.Appendf(nil, "k/%04d", index) }

func putKeys(t *testing.T, service *Service, keyCount, valueBytes int) {
	t.Helper()
	value := make([]byte, valueBytes)
	for index := range keyCount {
		if _, err := service.Put(t.Context(), &pb.PutRequest{Key: formatKey(index), Value: value}); err != nil {
			t.Fatal(err)
		}
	}
}

func newWatchRequest(key []byte) *pb.WatchRequest {
	creation := &pb.WatchCreateRequest{Key: key, StartRevision: 1}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}
}

func TestOversizedPageEndsEarlyWithMore(t *testing.T) {
	const valueBytes = 1 << 20
	const keyCount = maxResponseBytes/valueBytes + 20
	service, _ := newFakeService(t)
	putKeys(t, service, keyCount, valueBytes)
	request := &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}
	if _, err := service.Range(t.Context(), request); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("the range without a limit ended with %v", err)
	}
	request.Limit = 10_000
	rowCount := 0
	for hasMore := true; hasMore; {
		page, err := service.Range(t.Context(), request)
		if err != nil || page.Count != int64(keyCount-rowCount) {
			t.Fatalf("the page after %d rows has the count %d and the error %v", rowCount, page.GetCount(), err)
		}
		for _, row := range page.Kvs {
			if string(row.Key) != string(formatKey(rowCount)) {
				t.Fatalf("row %d has the key %q", rowCount, row.Key)
			}
			rowCount++
		}
		request.Key = append(formatKey(rowCount-1), 0)
		hasMore = page.More
	}
	if heldBytes := service.heldBytes.GetHeldBytes(); rowCount != keyCount || heldBytes != 0 {
		t.Errorf("the pages have %d of %d rows, and leave heldBytes at %d", rowCount, keyCount, heldBytes)
	}
}

func TestErrorsStateWhetherCallHadEffect(t *testing.T) {
	service, backend := newFakeService(t)
	putKeys(t, service, 3, namespace.PageBytes)
	backend.intercept = func(kind namespace.Kind) error {
		if kind == namespace.KindScan {
			return errUnavailable
		}
		return nil
	}
	read := &pb.RangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}
	if _, err := service.Range(t.Context(), read); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("a range whose second page is unavailable ended with %v", err)
	}
	deletion := &pb.DeleteRangeRequest{Key: read.Key, RangeEnd: read.RangeEnd, PrevKv: true}
	if _, err := service.DeleteRange(t.Context(), deletion); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Errorf("a deletion whose previous rows are unavailable ended with %v", err)
	}
	if response, err := service.Range(t.Context(), read); err != nil || response.Count != 0 {
		t.Errorf("after the deletion, the range has the count %d and the error %v", response.GetCount(), err)
	}
}

func TestWatchEndsWithNoLeaderOnlyOnRequest(t *testing.T) {
	service, backend := newFakeService(t)
	backend.intercept = func(namespace.Kind) error { return errUnavailable }
	for value, expectsNoLeader := range map[string]bool{"": false, rpctypes.MetadataHasLeader: true} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpctypes.MetadataRequireLeaderKey, value))
		stream := &fakeWatchServer{ctx: ctx, requests: make(chan *pb.WatchRequest, 1)}
		stream.requests <- newWatchRequest([]byte("key"))
		err := service.Watch(stream)
		if status.Code(err) != codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCNoLeader) != expectsNoLeader {
			t.Errorf("with the metadata value %q, the stream ended with %v", value, err)
		}
	}
}

func TestCurrentWatchGetsOneResponseForEachRevision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, backend := newFakeService(t)
		// The tail reads all revisions at once.
		backend.intercept = func(kind namespace.Kind) error {
			if kind == namespace.KindReadEvents {
				time.Sleep(time.Millisecond)
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		stream := &fakeWatchServer{ctx: ctx, requests: make(chan *pb.WatchRequest, 1)}
		keys := &pb.DeleteRangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")}
		var responses []string
		stream.handleResponse = func(response *pb.WatchResponse) {
			responses = append(responses, fmt.Sprint(len(response.Events), "@", response.Header.Revision))
			if response.Created {
				putKeys(t, service, 2, 1)
				if _, err := service.DeleteRange(ctx, keys); err != nil {
					t.Fatal(err)
				}
			}
		}
		creation := &pb.WatchCreateRequest{Key: keys.Key, RangeEnd: keys.RangeEnd}
		stream.requests <- &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: creation}}
		const expected = "[0@1 1@2 1@3 2@4]"
		if err := service.Watch(stream); fmt.Sprint(responses) != expected {
			t.Fatalf("the stream ended with %v after the event counts and revisions %v; expected %s", err, responses, expected)
		}
	})
}

// After a failover, clientv3 sends each creation only after the response to the previous one.
func TestSequentiallyResumedWatchesShareReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			watchCount    = 1000
			roundTripTime = 100 * time.Microsecond
			readTime      = 10 * time.Millisecond
		)
		service, backend := newFakeService(t)
		putKeys(t, service, watchCount, 1)
		backend.intercept = func(kind namespace.Kind) error {
			if kind == namespace.KindReadEvents {
				time.Sleep(readTime)
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*watchCount*roundTripTime)
		defer cancel()
		stream := &fakeWatchServer{ctx: ctx, requests: make(chan *pb.WatchRequest, 1)}
		eventCount := 0
		stream.handleResponse = func(response *pb.WatchResponse) {
			eventCount += len(response.Events)
			if next := int(response.WatchId) + 1; response.Created && next < watchCount {
				time.AfterFunc(roundTripTime, func() { stream.requests <- newWatchRequest(formatKey(next)) })
			}
		}
		stream.requests <- newWatchRequest(formatKey(0))
		if err := service.Watch(stream); eventCount != watchCount {
			t.Fatalf("the stream ended with %v after %d events; expected %d", err, eventCount, watchCount)
		}
	})
}

func TestOverloadedCallSucceedsSoonAfterOverloadOrFailsAtTimeout(t *testing.T) {
	for overload, expected := range map[time.Duration]error{
		3 * time.Second: nil, time.Hour: rpctypes.ErrGRPCRequestTooManyRequests,
	} {
		synctest.Test(t, func(t *testing.T) {
			service, backend := newFakeService(t)
			startedAt := time.Now()
			backend.intercept = func(namespace.Kind) error {
				if time.Since(startedAt) < overload {
					return &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED}
				}
				return nil
			}
			_, err := service.Put(t.Context(), &pb.PutRequest{Key: formatKey(0)})
			excess := time.Since(startedAt) - min(overload, overloadTimeout)
			if !errors.Is(err, expected) || excess < 0 || excess > 250*time.Millisecond {
				t.Errorf("an overload of %v ended the put after %v with %v", overload, time.Since(startedAt), err)
			}
		})
	}
}

func TestNestedOperationsHaveCommonLimit(t *testing.T) {
	service, _ := newFakeService(t)
	for width, expected := range map[int]error{21: nil, 22: rpctypes.ErrGRPCTooManyOps} {
		request := &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{newGet("a")}, width)}
		for range 2 {
			request = &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}}, width)}
		}
		if _, err := service.Txn(t.Context(), request); !errors.Is(err, expected) {
			t.Errorf("a transaction of %d operations ended with %v", width*width*width, err)
		}
	}
}

func TestDeletionOnFullDisksReturnsValuesWithoutKeepingThem(t *testing.T) {
	const keyCount, valueBytes = 30, 100_000
	service, backend := newFakeService(t)
	backend.snapshots = map[int64]*fakeStore{}
	buildValue := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, valueBytes) }
	for index := range keyCount {
		if _, err := service.Put(t.Context(), &pb.PutRequest{Key: formatKey(index), Value: buildValue(index)}); err != nil {
			t.Fatal(err)
		}
	}
	backend.isDiskFull = true
	popped, err := service.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: formatKey(0), RangeEnd: formatKey(keyCount - 3), PrevKv: true})
	if err != nil || len(popped.PrevKvs) != keyCount-3 {
		t.Fatalf("the deletion with prev_kv has %d rows and the error %v", len(popped.GetPrevKvs()), err)
	}
	for index, row := range popped.PrevKvs {
		if !bytes.Equal(row.Value, buildValue(index)) {
			t.Errorf("key %q has a value of %d bytes that starts with %.8q", row.Key, len(row.Value), row.Value)
		}
	}
	deleted, err := service.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("k/"), RangeEnd: []byte("k0")})
	if err != nil || deleted.Deleted != 3 {
		t.Fatalf("the deletion of the others has the count %d and the error %v", deleted.GetDeleted(), err)
	}
	_, described, err := service.executeOnce(t.Context(), readLevel, nil, &namespace.Request{Kind: namespace.KindDescribe})
	if err != nil || described.HistoryBytes > valueBytes {
		t.Errorf("the namespace has the state %+v, and the error is %v", described, err)
	}
}

func TestDeletionOnFullDisksHasUnknownOutcomeWithoutNativeHistory(t *testing.T) {
	service, backend := newFakeService(t)
	putKeys(t, service, 1, 100_000)
	backend.isDiskFull, backend.snapshots = true, map[int64]*fakeStore{}
	if _, err := service.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: formatKey(0), PrevKv: true}); !errors.Is(err, rpctypes.ErrGRPCTimeout) {
		t.Errorf("the deletion ended with %v", err)
	}
}
