package grpcapi

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/frontend/stream"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	fakeClusterTime = 1_000_000
	// longTimeout is never reached by a test that passes.
	longTimeout = 30 * time.Second
)

// fakeBackend implements all backends. It leaves a request unanswered by default.
type fakeBackend struct {
	keyBackend
	RootBackend
	// handleOperation receives each valid operation, and calls done now or later.
	handleOperation func(operation *cutlinev1.Operation, done func(*cutlinev1.Result))
	// pages are returned by a scan, which then fails as expired.
	pages          []*replica.Page
	operationCount atomic.Int64
	cutRequests    chan time.Duration
	frontEnds      []*fakeFrontEnd
}

func (*fakeBackend) IsSlowForClient(uint64) bool { return false }

func (*fakeBackend) GetLineage() *cutlinev1.Lineage { return nil }

func (*fakeBackend) GetTransitDelay() time.Duration { return 0 }

func (f *fakeBackend) GetClusterTime() int64 { return fakeClusterTime }

func (f *fakeBackend) ExecuteAs(_ uint32, operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	f.Execute(operations, done)
}

func (f *fakeBackend) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	for _, operation := range operations {
		f.startOperation(operation, func(result *cutlinev1.Result) { lendResult(operation.Id, result, done) })
	}
}

func (f *fakeBackend) startOperation(operation *cutlinev1.Operation, finish func(*cutlinev1.Result)) {
	if failure := operation.Validate(); failure != nil {
		finish(&cutlinev1.Result{Error: failure})
	} else if f.handleOperation != nil {
		f.handleOperation(operation, finish)
	}
	f.operationCount.Add(1)
}

// lendResult calls done with a copy of result that has id, and is valid only during the call.
func lendResult(id uint64, result *cutlinev1.Result, done func(*cutlinev1.Result)) {
	borrowed := proto.CloneOf(result)
	borrowed.Id = id
	done(borrowed)
	poisonResult(borrowed)
}

// fakeFrontEnd passes the operations of one loop to a fakeBackend, and returns their results to that loop.
type fakeFrontEnd struct {
	backend        *fakeBackend
	loop           executor.Loop
	operationCount atomic.Int64
}

func (*fakeFrontEnd) BeginBatch([]*cutlinev1.Operation) {}

func (f *fakeFrontEnd) StartOperation(operation *cutlinev1.Operation, caller gateway.Caller) {
	f.operationCount.Add(1)
	cloned := proto.CloneOf(operation)
	done := func(result *cutlinev1.Result) { caller.Receiver.FinishOperation(caller.Tag, result) }
	f.backend.startOperation(cloned, func(result *cutlinev1.Result) {
		f.loop.Post(func() { lendResult(cloned.Id, result, done) })
	})
}

// startStreams returns a stream server with two loops.
func (f *fakeBackend) startStreams(t *testing.T, memory *flow.NodeMemory) *stream.Server {
	executors := new(executor.Goroutines)
	t.Cleanup(executors.Stop)
	return stream.NewServer(stream.Config{
		Loops: []executor.Loop{executors.NewLoop("first"), executors.NewLoop("second")},
		GetFrontEnd: func(loop executor.Loop) stream.FrontEnd {
			created := &fakeFrontEnd{backend: f, loop: loop}
			f.frontEnds = append(f.frontEnds, created)
			return created
		},
		Status:     f,
		Memory:     memory,
		ClusterID:  fakeClusterID,
		GetElapsed: func() time.Duration { return 0 },
	})
}

// poisonResult overwrites result and the memory that it references.
func poisonResult(result *cutlinev1.Result) {
	for _, row := range append(result.Rows, result.Row) {
		if row != nil {
			clear(row.Key)
			clear(row.Value)
			row.Reset()
		}
	}
	if result.Error != nil {
		result.Error.Reset()
	}
	clear(result.Rows)
	clear(result.NextKey)
	result.Reset()
}

func (f *fakeBackend) GetCut(_ *cutlinev1.GetCutRequest, timeout time.Duration, _ func(*cutlinev1.Cut, error)) {
	f.cutRequests <- timeout
}

func (f *fakeBackend) ListCuts(from uint64, _ *cutlinev1.KeyRange, _ time.Duration, done func([]*cutlinev1.Cut, error)) {
	done([]*cutlinev1.Cut{{Number: from}, {Number: from + 1}}, nil)
}

func (f *fakeBackend) DescribeNode() *cutlinev1.DescribeNodeResponse {
	return &cutlinev1.DescribeNodeResponse{ClusterId: "cluster"}
}

func (f *fakeBackend) Bootstrap([]byte) error { return errors.New("disk failure") }

func (f *fakeBackend) ExchangeAddresses(addresses []byte) ([]byte, error) { return addresses, nil }

func (f *fakeBackend) Join(_ context.Context, request *cutlinev1.JoinRequest, _ int64) ([]byte, error) {
	return []byte(request.Identity.Name), nil
}

type fakeScan struct{ pages []*replica.Page }

func (f *fakeScan) GetSnapshot() *cutlinev1.Snapshot {
	return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: 7}}
}

func (f *fakeScan) GetHighestPosition() int64 { return 0 }

func (f *fakeScan) GetHeldBytes() int { return 0 }

func (f *fakeScan) ReadNext(done func(*replica.Page, error)) {
	if len(f.pages) == 0 {
		done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "scripted"))
		return
	}
	page := f.pages[0]
	f.pages = f.pages[1:]
	done(page, nil)
}

// fixture is a server with a client that has the default codec and size limits.
type fixture struct {
	*Server
	cutlinev1.StoreClient
	address string
	backend *fakeBackend
	channel *grpc.ClientConn
	streams *stream.Server
}

func startUninitializedServer(t *testing.T, backend *fakeBackend) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkSuccess(t, err)
	server := NewServer(backend, 4)
	streams := backend.startStreams(t, server.memory)
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	channel, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), grpc.WithStaticStreamWindowSize(1<<20))
	checkSuccess(t, err)
	t.Cleanup(func() {
		checkSuccess(t, channel.Close())
		server.Stop(0)
		checkSuccess(t, <-served)
	})
	return &fixture{Server: server, StoreClient: cutlinev1.NewStoreClient(channel), address: listener.Addr().String(), backend: backend, channel: channel, streams: streams}
}

func (f *fixture) initializeServer() *fixture {
	f.setBackend(&storeBackend{clusterID: fakeClusterID, keys: f.backend, root: f.backend, streams: f.streams, openScan: func(_ *cutlinev1.ScanRequest, _ bool, done func(pageReader, error)) {
		done(&fakeScan{pages: f.backend.pages}, nil)
	}})
	return f
}

func startServer(t *testing.T, backend *fakeBackend) *fixture {
	return startUninitializedServer(t, backend).initializeServer()
}

var largeValue = make([]byte, cutlinev1.MaxValueBytes)

// returnLargeRows answers a get with a value of the maximum size, and a write with revision 5.
func returnLargeRows(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
	if operation.Type.IsWrite() {
		done(&cutlinev1.Result{Revision: 5})
	} else {
		done(&cutlinev1.Result{Row: &cutlinev1.Row{Value: largeValue}})
	}
}

// buildBatch returns count operations of operationType with the IDs 0 to count-1.
func buildBatch(operationType cutlinev1.OperationType, count int) *cutlinev1.BatchRequest {
	request := &cutlinev1.BatchRequest{}
	for index := range count {
		request.Operations = append(request.Operations, &cutlinev1.Operation{Id: uint64(index), Type: operationType, Key: []byte("key")})
	}
	return request
}

func checkSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkCode(t *testing.T, err error, expected cutlinev1.ErrorCode) {
	t.Helper()
	if cutlinev1.FindError(err).GetCode() != expected {
		t.Fatalf("error is %v; expected %v", err, expected)
	}
}

func (*fakeBackend) CheckPinHistory(_ *cutlinev1.CreatePinRequest, _ time.Duration, done func(error)) {
	done(nil)
}

// fakeClusterID keeps the Go client from querying a fake node as one of an earlier release.
const fakeClusterID = "cluster"
