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
}

func (*fakeBackend) IsSlowForClient(uint64) bool { return false }

func (f *fakeBackend) GetClusterTime() int64 { return fakeClusterTime }

func (f *fakeBackend) Execute(operations []*cutlinev1.Operation, done func(*cutlinev1.Result)) {
	for _, operation := range operations {
		finish := func(result *cutlinev1.Result) {
			borrowed := proto.CloneOf(result)
			borrowed.Id = operation.Id
			done(borrowed)
			poisonResult(borrowed)
		}
		if failure := operation.Validate(); failure != nil {
			finish(&cutlinev1.Result{Error: failure})
		} else if f.handleOperation != nil {
			f.handleOperation(operation, finish)
		}
		f.operationCount.Add(1)
	}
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

func (f *fakeBackend) Join(_ context.Context, identity *cutlinev1.NodeIdentity, _ int64) ([]byte, error) {
	return []byte(identity.Name), nil
}

type fakeScan struct{ pages []*replica.Page }

func (f *fakeScan) GetSnapshot() *cutlinev1.Snapshot {
	return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: 7}}
}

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
}

func startUninitializedServer(t *testing.T, backend *fakeBackend) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	checkSuccess(t, err)
	server := NewServer(backend, 4)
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
	return &fixture{Server: server, StoreClient: cutlinev1.NewStoreClient(channel), address: listener.Addr().String(), backend: backend, channel: channel}
}

func (f *fixture) initializeServer() *fixture {
	f.setBackend(&storeBackend{keys: f.backend, root: f.backend, openScan: func(_ *cutlinev1.ScanRequest, _ bool, done func(pageReader, error)) {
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
