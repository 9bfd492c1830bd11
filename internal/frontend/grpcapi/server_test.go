package grpcapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/record"
)

const (
	typeGet = cutlinev1.OperationType_OPERATION_TYPE_GET
	typePut = cutlinev1.OperationType_OPERATION_TYPE_PUT
)

func TestHealthFollowsLifecycle(t *testing.T) {
	f := startUninitializedServer(t, &fakeBackend{handleOperation: returnLargeRows})
	checkHealth := func(expected healthv1.HealthCheckResponse_ServingStatus) {
		t.Helper()
		response, err := healthv1.NewHealthClient(f.channel).Check(t.Context(), &healthv1.HealthCheckRequest{})
		if response.GetStatus() != expected {
			t.Fatalf("health is %v, error is %v; expected %v", response, err, expected)
		}
	}
	request := &cutlinev1.PutRequest{Key: []byte("key")}
	checkHealth(healthv1.HealthCheckResponse_NOT_SERVING)
	_, err := f.Put(t.Context(), request)
	checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
	f.initializeServer()
	checkHealth(healthv1.HealthCheckResponse_SERVING)
	f.Drain()
	checkHealth(healthv1.HealthCheckResponse_NOT_SERVING)
	_, err = f.Put(t.Context(), request)
	checkSuccess(t, err)
}

func TestUninitializedNodeServesClusterAndReflection(t *testing.T) {
	f := startUninitializedServer(t, &fakeBackend{})
	cluster := cutlinev1.NewClusterClient(f.channel)
	if node, err := cluster.DescribeNode(t.Context(), &cutlinev1.DescribeNodeRequest{}); node.GetClusterId() != "cluster" {
		t.Fatalf("node is %v, error is %v", node, err)
	}
	_, err := cluster.Bootstrap(t.Context(), &cutlinev1.BootstrapRequest{})
	checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_INTERNAL)
	_, err = cluster.Join(t.Context(), &cutlinev1.JoinRequest{})
	checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_INVALID)

	stream, err := reflectionv1.NewServerReflectionClient(f.channel).ServerReflectionInfo(t.Context())
	checkSuccess(t, err)
	checkSuccess(t, stream.Send(&reflectionv1.ServerReflectionRequest{
		MessageRequest: &reflectionv1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "cutline.v1.Store"}}))
	if response, err := stream.Recv(); response.GetFileDescriptorResponse() == nil {
		t.Fatalf("response is %v, error is %v", response, err)
	}
}

func TestUnaryCallsBecomeOperations(t *testing.T) {
	operations := make(chan *cutlinev1.Operation, 1)
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		operations <- operation
		done(&cutlinev1.Result{Revision: 3, Counter: -2, NextKey: []byte("next")})
	}})
	checkCall := func(expected *cutlinev1.Operation, expectedResponse proto.Message) func(proto.Message, error) {
		return func(response proto.Message, err error) {
			t.Helper()
			checkSuccess(t, err)
			expected.TimeoutMs = uint32(cutlinev1.DefaultTimeout.Milliseconds())
			if actual := <-operations; !proto.Equal(actual, expected) || !proto.Equal(response, expectedResponse) {
				t.Fatalf("operation is %v, response is %v", actual, response)
			}
		}
	}
	ctx, key, bound, id := t.Context(), []byte("a/"), proto.Int64(0), make([]byte, cutlinev1.RequestIDBytes)
	options := &cutlinev1.WriteOptions{AfterRevision: 1, RequestId: id, Deadline: 2}
	checkCall(
		&cutlinev1.Operation{Type: typePut, Key: key, Value: key, IfRevision: bound, AfterRevision: 1, RequestId: id, Deadline: 2},
		&cutlinev1.WriteResponse{Revision: 3},
	)(f.Put(ctx, &cutlinev1.PutRequest{Key: key, Value: key, IfRevision: bound, Options: options}))
	checkCall(
		&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: key, IfRevision: bound},
		&cutlinev1.WriteResponse{Revision: 3},
	)(f.Delete(ctx, &cutlinev1.DeleteRequest{Key: key, IfRevision: bound}))
	checkCall(
		&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: key, Delta: -2, Max: bound},
		&cutlinev1.IncrementResponse{Value: -2, Revision: 3},
	)(f.Increment(ctx, &cutlinev1.IncrementRequest{Key: key, Delta: -2, Max: bound}))
	checkCall(
		&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte("a/m"), End: []byte("a0"), Limit: 4},
		&cutlinev1.ListResponse{NextKey: []byte("next"), Revision: 3},
	)(f.List(ctx, &cutlinev1.ListRequest{Range: &cutlinev1.KeyRange{Prefix: key, Start: []byte("a/m")}, Limit: 4}))
}

func TestOversizedValueErrorNamesSizeAndLimit(t *testing.T) {
	f := startServer(t, &fakeBackend{})
	for _, size := range []int{5 << 20, 20 << 20} {
		_, err := f.Put(t.Context(), &cutlinev1.PutRequest{Key: []byte("key"), Value: make([]byte, size)})
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_INVALID)
		if message := err.Error(); !strings.Contains(message, strconv.Itoa(size)) || !strings.Contains(message, "1048576") {
			t.Errorf("error is %q", message)
		}
	}
}

func TestOversizedBatchHasNoEffect(t *testing.T) {
	f := startServer(t, &fakeBackend{})
	large := buildBatch(typePut, 5)
	for _, operation := range large.Operations {
		operation.Value = largeValue
	}
	for _, request := range []*cutlinev1.BatchRequest{large, buildBatch(typePut, 4097), buildBatch(typePut, 70000)} {
		if _, err := f.Batch(t.Context(), request); err == nil || !strings.Contains(err.Error(), "the limit is") {
			t.Errorf("error is %v", err)
		}
	}
	if count := f.backend.operationCount.Load(); count != 0 {
		t.Fatalf("%d operations were executed", count)
	}
}

func TestOversizedBatchResponseKeepsWriteOutcomes(t *testing.T) {
	conflict := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "%s", strings.Repeat("€", 2000))
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		if operation.IfRevision != nil {
			done(&cutlinev1.Result{Error: conflict})
		} else {
			go returnLargeRows(operation, done)
		}
	}})
	request := buildBatch(typeGet, 3000)
	for index, operation := range request.Operations {
		operation.Id = uint64(index % 3)
		if operation.Id > 0 {
			operation.Type = typePut
		}
		if operation.Id == 2 {
			operation.IfRevision = proto.Int64(1)
		}
	}
	response, err := f.Batch(t.Context(), request)
	checkSuccess(t, err)
	for index, result := range response.Results {
		isExpected := []bool{
			result.Row != nil || result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
			result.Error == nil && result.Revision == 5,
			result.Error.GetCode() == conflict.Code,
		}[index%3]
		if !isExpected || result.Id != uint64(index%3) {
			t.Fatalf("result %d is %v", index, result)
		}
	}
	if response, err := f.Batch(t.Context(), &cutlinev1.BatchRequest{}); response.GetClusterTime() != fakeClusterTime {
		t.Fatalf("an empty batch returns %v, %v", response, err)
	}
}

func TestScanAndDigestStreamPages(t *testing.T) {
	var first, second, total record.Digest
	first.AddRow([]byte("a"), nil, 1)
	second.AddRow([]byte("b"), nil, 2)
	total.AddRow([]byte("a"), nil, 1)
	total.AddRow([]byte("b"), nil, 2)
	pages := []*replica.Page{{Digest: first, RowCount: 1, NextKey: []byte("b")}, {Digest: second, RowCount: 1}}

	digests, err := startServer(t, &fakeBackend{pages: pages}).Digest(t.Context(), &cutlinev1.ScanRequest{})
	checkSuccess(t, err)
	_, err = digests.Recv()
	checkSuccess(t, err)
	if last, err := digests.Recv(); last.GetRowCount() != 2 || !bytes.Equal(last.Digest, total.GetBytes()) {
		t.Fatalf("last response is %v, error is %v", last, err)
	}
	if _, err = digests.Recv(); !errors.Is(err, io.EOF) {
		t.Fatalf("error is %v; expected io.EOF", err)
	}

	scan, err := startServer(t, &fakeBackend{pages: pages[:1]}).Scan(t.Context(), &cutlinev1.ScanRequest{})
	checkSuccess(t, err)
	if page, err := scan.Recv(); string(page.GetNextKey()) != "b" || page.Snapshot.GetCut() != 7 {
		t.Fatalf("page is %v, error is %v", page, err)
	}
	_, err = scan.Recv()
	checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_EXPIRED)
}

func TestWatchCutsSendsConsecutiveCuts(t *testing.T) {
	stream, err := startServer(t, &fakeBackend{}).WatchCuts(t.Context(), &cutlinev1.WatchCutsRequest{From: 5})
	checkSuccess(t, err)
	for expected := uint64(5); expected < 10; expected++ {
		if next, err := stream.Recv(); next.GetNumber() != expected {
			t.Fatalf("cut is %v, error is %v; expected %d", next, err, expected)
		}
	}
}

func TestStopRefusesWaitingRead(t *testing.T) {
	f := startServer(t, &fakeBackend{cutRequests: make(chan time.Duration)})
	ctx, cancel := context.WithTimeout(t.Context(), longTimeout)
	defer cancel()
	go func() {
		if timeout := <-f.backend.cutRequests; timeout > longTimeout-maxDeadlineMargin || timeout < longTimeout/2 {
			t.Errorf("the backend has a timeout of %v", timeout)
		}
		f.Stop(longTimeout)
	}()
	_, err := f.GetCut(ctx, &cutlinev1.GetCutRequest{})
	checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE)
}
