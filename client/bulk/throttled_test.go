package bulk

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// throttledNode stores 1 MiB/s. Like a gateway, it refuses a batch that would wait for more than 750 ms.
// Like the first release, it lacks LocateCells.
type throttledNode struct {
	cutlinev1.UnimplementedStoreServer
	cutlinev1.UnimplementedBulkServer

	mutex                      sync.Mutex
	idleAt                     time.Time
	receivedBytes, storedBytes int
}

func (*throttledNode) ListBoundaries(
	context.Context, *cutlinev1.ListBoundariesRequest,
) (*cutlinev1.ListBoundariesResponse, error) {
	return new(cutlinev1.ListBoundariesResponse), nil
}

func (n *throttledNode) Stream(stream cutlinev1.Store_StreamServer) error {
	sendResults := func(results ...*cutlinev1.Result) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		// Recv reports the end of the stream.
		_ = stream.Send(&cutlinev1.BatchResponse{ClusterId: "cluster", ClusterTime: time.Now().UnixMicro(), Results: results})
	}
	for {
		sendResults()
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, operation := range request.Operations {
			result, delay := n.admitBatch(operation)
			time.AfterFunc(delay, func() { sendResults(result) })
		}
	}
}

func (n *throttledNode) admitBatch(operation *cutlinev1.Operation) (*cutlinev1.Result, time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.receivedBytes += len(operation.Value)
	result := &cutlinev1.Result{Id: operation.Id}
	delay := max(time.Until(n.idleAt), 0)
	if delay > 750*time.Millisecond {
		result.Error = &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 375}
		return result, 0
	}
	n.storedBytes += len(operation.Value)
	n.idleAt = time.Now().Add(delay + time.Duration(len(operation.Value))*time.Second/(1<<20))
	for rows := cutlinev1.NewRowReader(operation.Value); rows.ReadRow(); {
		result.Counter++
	}
	return result, delay
}

// importThrottled imports rowCount rows of 1 kB, and returns how often the node received each byte.
func importThrottled(t *testing.T, config client.Config, rowCount int64) float64 {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	node := new(throttledNode)
	server := grpc.NewServer()
	cutlinev1.RegisterStoreServer(server, node)
	cutlinev1.RegisterBulkServer(server, node)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	config.Endpoints = []string{listener.Addr().String()}
	config.UseGRPCStream = true
	config.Timeout = time.Minute
	store, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = store.Close() }()

	text := []byte("key,value\n")
	for index := range rowCount {
		text = fmt.Appendf(text, "%d,%01000d\n", index, index)
	}
	result, err := Import(t.Context(), store, strings.NewReader(string(text)), ImportOptions{})
	if err != nil || result != (WriteResult{RowCount: rowCount}) {
		t.Fatalf("the result is %+v, with error %v; expected %d rows", result, err, rowCount)
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return float64(node.receivedBytes) / float64(node.storedBytes)
}

func TestThrottledImportSendsFewBytesTwice(t *testing.T) {
	t.Parallel()
	ratio := importThrottled(t, client.Config{}, 6000)
	t.Logf("the node received each byte %.2f times", ratio)
	if ratio > 2 {
		t.Error("expected at most 2 times")
	}
}

func TestImportRepeatsBatchesThatItsClientRefuses(t *testing.T) {
	t.Parallel()
	importThrottled(t, client.Config{MaxOutstanding: 1}, 600)
}
