package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

const (
	// fakeClusterTime is decades from the wall clock, and does not advance.
	fakeClusterTime = 1_000_000_000_000
	// longTimeout is never reached by a test that passes.
	longTimeout = 30 * time.Second
)

// fakeNode is a Store server whose behavior a test scripts. Set its functions before start.
type fakeNode struct {
	// placement, leases, access, feed and cluster are optional.
	placement cutlinev1.PlacementServer
	leases    cutlinev1.LeasesServer
	access    cutlinev1.AccessServer
	feed      cutlinev1.FeedServer
	cluster   cutlinev1.ClusterServer
	cutlinev1.UnimplementedStoreServer
	cutlinev1.UnimplementedBulkServer
	// handleOperation returns the result, or nil to leave the operation unanswered.
	handleOperation func(operation *cutlinev1.Operation) *cutlinev1.Result
	handleScan      func(*cutlinev1.ScanRequest, grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error
	handleDigest    func(*cutlinev1.ScanRequest, grpc.ServerStreamingServer[cutlinev1.DigestResponse]) error
	handleWatch     func(*cutlinev1.WatchCutsRequest, grpc.ServerStreamingServer[cutlinev1.Cut]) error
	handleGetCut    func(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error)
	handleRenewPin  func(*cutlinev1.RenewPinRequest) (*cutlinev1.Pin, error)
	handleCreatePin func(*cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error)

	handleGet         func(context.Context) (*cutlinev1.GetResponse, error)
	handleTxn         func(context.Context) (*cutlinev1.TxnResponse, error)
	handleLocateCells func() (*cutlinev1.LocateCellsResponse, error)

	serverOptions []grpc.ServerOption

	listener                        net.Listener
	address                         string
	server                          *grpc.Server
	running                         context.Context
	cancel                          context.CancelFunc
	isSilent, isDraining, hasNoTime atomic.Bool
	isSlow                          atomic.Bool
	// lineage is sent in every response, unless it is nil.
	lineage atomic.Pointer[cutlinev1.Lineage]
	// addedTime advances fakeClusterTime.
	addedTime atomic.Int64
	// omitsClusterID makes the stream behave like that of release 0.2.
	omitsClusterID bool
	// clusterID replaces fakeClusterID.
	clusterID string
	region    string
	// isUnrecorded keeps attempts empty.
	isUnrecorded bool
	batchCount   atomic.Int64

	mutex    sync.Mutex
	attempts []*cutlinev1.Operation
	routes   []*cutlinev1.KeyRoute
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startNode(t testing.TB, node *fakeNode) *fakeNode {
	listener := listenOnLoopback(t)
	node.listener, node.address = listener, listener.Addr().String()
	node.server = grpc.NewServer(append(node.serverOptions, grpc.ForceServerCodecV2(cutlinev1.Codec{}))...)
	cutlinev1.RegisterStoreServer(node.server, node)
	cutlinev1.RegisterBulkServer(node.server, node)
	if node.placement != nil {
		cutlinev1.RegisterPlacementServer(node.server, node.placement)
	}
	if node.leases != nil {
		cutlinev1.RegisterLeasesServer(node.server, node.leases)
	}
	if node.access != nil {
		cutlinev1.RegisterAccessServer(node.server, node.access)
	}
	if node.cluster != nil {
		cutlinev1.RegisterClusterServer(node.server, node.cluster)
	}
	if node.feed != nil {
		cutlinev1.RegisterFeedServer(node.server, node.feed)
	}
	node.running, node.cancel = context.WithCancel(context.Background())
	go func() { _ = node.server.Serve(frames.SplitListener(listener, node.serveFrames)) }()
	t.Cleanup(node.closeServer)
	return node
}

// closeServer closes the listener and all connections.
func (f *fakeNode) closeServer() {
	f.cancel()
	f.server.Stop()
	_ = f.listener.Close() // The server may not have received it yet.
}

// stopServer is closeServer for a node that clients still dial. It binds its port until the process ends, so that
// the node of a parallel test cannot get it.
func (f *fakeNode) stopServer() {
	f.closeServer()
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0); err == nil {
		syscall.CloseOnExec(descriptor)
		// A failure leaves the port as free as it is without this socket.
		_ = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
		_ = syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: f.listener.Addr().(*net.TCPAddr).Port})
	}
}

func (f *fakeNode) serveFrames(connection net.Conn) {
	context.AfterFunc(f.running, func() { _ = connection.Close() })
	_ = f.serveStream(func(handleMessage func([]byte) error) error {
		return frames.NewRequestParser(handleMessage).ReadAll(connection)
	}, func(message []byte) error {
		frame := append(frames.StartMessage(nil), message...)
		frames.FinishMessage(frame)
		_, err := connection.Write(frame)
		return err
	})
}

func (f *fakeNode) Stream(stream cutlinev1.Store_StreamServer) error {
	return f.serveStream(
		func(handleMessage func([]byte) error) error { return cutlinev1.ReceiveMessages(stream, handleMessage) },
		func(message []byte) error { return stream.SendMsg(cutlinev1.EncodedMessage(message)) })
}

func (f *fakeNode) serveStream(readRequests func(func([]byte) error) error, sendResponse func([]byte) error) error {
	hasSentClusterID := f.omitsClusterID
	handleRequest := func(message []byte) error {
		request := new(cutlinev1.BatchRequest)
		if request.UnmarshalVT(message) != nil || len(request.Operations) > cutlinev1.MaxBatchOperations || len(message) > cutlinev1.MaxBatchBytes {
			panic("the batch is malformed or exceeds a limit")
		}
		if !f.isUnrecorded {
			f.mutex.Lock()
			f.attempts = append(f.attempts, request.Operations...)
			f.mutex.Unlock()
		}
		var response []byte
		for _, operation := range request.Operations {
			result := &cutlinev1.Result{Revision: 1}
			if f.handleOperation != nil {
				result = f.handleOperation(operation)
			}
			if result != nil {
				result.Id = operation.Id
				response = cutlinev1.AppendResult(response, result)
			}
		}
		var clusterTime int64
		if !f.hasNoTime.Load() {
			clusterTime = fakeClusterTime + f.addedTime.Load()
		}
		if f.isSilent.Load() {
			return nil
		}
		if f.isSlow.Load() {
			response = cutlinev1.AppendSlowFlag(response)
		}
		if lineage := f.lineage.Load(); lineage != nil {
			response = cutlinev1.AppendLineage(response, lineage)
		}
		if !hasSentClusterID {
			response, hasSentClusterID = cutlinev1.AppendRegion(cutlinev1.AppendClusterID(response, cmp.Or(f.clusterID, fakeClusterID)), f.region), true
		}
		return sendResponse(cutlinev1.AppendResponseStatus(response, clusterTime, f.isDraining.Load()))
	}
	if err := handleRequest(nil); err != nil {
		return err
	}
	return readRequests(func(message []byte) error {
		f.batchCount.Add(1)
		return handleRequest(message)
	})
}

func (f *fakeNode) Scan(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
	return f.handleScan(request, stream)
}

func (f *fakeNode) Get(ctx context.Context, request *cutlinev1.GetRequest) (*cutlinev1.GetResponse, error) {
	if f.handleGet == nil {
		return f.UnimplementedStoreServer.Get(ctx, request)
	}
	return f.handleGet(ctx)
}

func (f *fakeNode) Txn(ctx context.Context, request *cutlinev1.TxnRequest) (*cutlinev1.TxnResponse, error) {
	if f.handleTxn == nil {
		return f.UnimplementedStoreServer.Txn(ctx, request)
	}
	return f.handleTxn(ctx)
}

func (f *fakeNode) LocateCells(context.Context, *cutlinev1.LocateCellsRequest) (*cutlinev1.LocateCellsResponse, error) {
	return f.handleLocateCells()
}

func (f *fakeNode) Digest(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.DigestResponse]) error {
	return f.handleDigest(request, stream)
}

func (f *fakeNode) WatchCuts(request *cutlinev1.WatchCutsRequest, stream grpc.ServerStreamingServer[cutlinev1.Cut]) error {
	return f.handleWatch(request, stream)
}

func (f *fakeNode) GetCut(ctx context.Context, request *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
	return f.handleGetCut(ctx, request)
}

func (f *fakeNode) RenewPin(_ context.Context, request *cutlinev1.RenewPinRequest) (*cutlinev1.Pin, error) {
	return f.handleRenewPin(request)
}

func (f *fakeNode) CreatePin(_ context.Context, request *cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
	if f.handleCreatePin == nil {
		// A scan asks for a pin if it takes long, as it does on a busy machine.
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the test scripts no pins")
	}
	return f.handleCreatePin(request)
}

func (f *fakeNode) getAttempts() []*cutlinev1.Operation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.attempts)
}

func newFailure(code cutlinev1.ErrorCode) *cutlinev1.Result {
	return &cutlinev1.Result{Error: cutlinev1.Errorf(code, "scripted %v", code)}
}

// respondInSequence answers with codes in order, and repeats the last one.
// ERROR_CODE_UNSPECIFIED stands for success.
func respondInSequence(codes ...cutlinev1.ErrorCode) func(*cutlinev1.Operation) *cutlinev1.Result {
	var attemptCount atomic.Int64
	return func(*cutlinev1.Operation) *cutlinev1.Result {
		if code := codes[min(int(attemptCount.Add(1)), len(codes))-1]; code != success {
			return newFailure(code)
		}
		return &cutlinev1.Result{Revision: 1}
	}
}

func ignoreOperation(*cutlinev1.Operation) *cutlinev1.Result { return nil }

// newTestClient returns a client that ignores scores, because any pause of the machine would move its calls.
func newTestClient(t testing.TB, config Config) *Client {
	if config.Timeout == 0 {
		config.Timeout = longTimeout
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	c.ignoresScores = true
	t.Cleanup(func() { _ = c.Close() })
	return c
}

// connectClient returns a client that has a ready connection to each of one or two nodes.
func connectClient(t testing.TB, nodes ...*fakeNode) *Client {
	return connectConfiguredClient(t, Config{}, nodes...)
}

func connectConfiguredClient(t testing.TB, config Config, nodes ...*fakeNode) *Client {
	for _, node := range nodes {
		config.Endpoints = append(config.Endpoints, node.address)
	}
	c := newTestClient(t, config)
	waitUntil(t, func() bool {
		c.mutex.Lock()
		defer c.unlockAndFlush()
		c.requestTicks(c.getElapsed())
		return c.primary != nil && (len(nodes) == 1 || c.standby != nil)
	})
	return c
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(longTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the condition is still false after %v", longTimeout)
		}
	}
}

// checkError fails unless err has the class expected and no other. nil expects success.
func checkError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v; expected %v", err, expected)
	}
	for _, class := range errorClasses {
		if errors.Is(err, class) && !errors.Is(class, expected) {
			t.Fatalf("error %v also has the class %v", err, class)
		}
	}
}

func limitTime(t testing.TB, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}
