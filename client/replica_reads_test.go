package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const fakeClusterID = "cluster"

type (
	scanStream   = grpc.ServerStreamingServer[cutlinev1.ScanResponse]
	digestStream = grpc.ServerStreamingServer[cutlinev1.DigestResponse]
)

// pagingNode serves the keys "a" to "e" at cut 7, one in each page.
type pagingNode struct {
	fakeNode
	clusterID  string
	valueBytes int
	// failPage, if set, runs before each page.
	failPage               func(ctx context.Context, key string) error
	pageCount, streamCount atomic.Int64
}

func (n *pagingNode) sendPages(
	request *cutlinev1.ScanRequest, stream grpc.ServerStream, build func(row *cutlinev1.Row, nextKey []byte) any,
) error {
	n.streamCount.Add(1)
	if len(request.Range.Start) > 0 && request.Snapshot.GetCut() != 7 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the read continues with %v", request)
	}
	err := stream.SetHeader(metadata.Pairs(cutlinev1.ClusterIDHeader, n.clusterID, cutlinev1.RelayHeader, "true"))
	for start := request.Range.Start; err == nil; {
		rows, nextKey := buildPage(start, 1)
		if n.failPage != nil {
			if err := n.failPage(stream.Context(), string(rows[0].Key)); err != nil {
				return err
			}
		}
		n.pageCount.Add(1)
		if string(nextKey) == string(request.Range.End) {
			return stream.SendMsg(build(rows[0], nil))
		}
		err = stream.SendMsg(build(rows[0], nextKey))
		start = nextKey
	}
	return err
}

func startPagingNode(t *testing.T, n *pagingNode) *pagingNode {
	snapshot := AtCut(7).buildMessage()
	n.handleScan = func(request *cutlinev1.ScanRequest, stream scanStream) error {
		return n.sendPages(request, stream, func(row *cutlinev1.Row, nextKey []byte) any {
			row.Value = append(make([]byte, n.valueBytes), n.clusterID...)
			return &cutlinev1.ScanResponse{Rows: []*cutlinev1.Row{row}, NextKey: nextKey, Snapshot: snapshot}
		})
	}
	n.handleDigest = func(request *cutlinev1.ScanRequest, stream digestStream) error {
		response := &cutlinev1.DigestResponse{Digest: make([]byte, 16), Snapshot: snapshot}
		return n.sendPages(request, stream, func(row *cutlinev1.Row, nextKey []byte) any {
			response.Digest[15] += byte(len(n.clusterID)) << (row.Key[0] - 'a')
			response.RowCount += uint64(n.valueBytes)
			response.NextKey = nextKey
			return response
		})
	}
	startNode(t, &n.fakeNode)
	return n
}

// startGateway returns a node that locates the keys "b" to "d" at endpoints, and the number of lookups.
func startGateway(t *testing.T, valueBytes int, lookupErr error, endpoints ...string) (*fakeNode, *atomic.Int64) {
	var lookupCount atomic.Int64
	gateway := &pagingNode{clusterID: fakeClusterID, valueBytes: valueBytes}
	gateway.handleLocateCells = func() (*cutlinev1.LocateCellsResponse, error) {
		lookupCount.Add(1)
		cells := []*cutlinev1.CellLocation{{End: []byte("e"), Endpoints: endpoints}, {}}
		return &cutlinev1.LocateCellsResponse{Cells: cells, ClusterId: fakeClusterID}, lookupErr
	}
	return &startPagingNode(t, gateway).fakeNode, &lookupCount
}

// checkLargeReads requires the exact result of a scan and of a digest, each by a new client of gateway.
func checkLargeReads(t *testing.T, gateway *fakeNode, valueBytes int) {
	t.Helper()
	var keys []string
	for row, err := range connectClient(t, gateway).Scan(t.Context(), Range{}, LatestCut(), WithoutPin()) {
		checkError(t, err, nil)
		if clusterID := string(row.Value[valueBytes:]); clusterID != fakeClusterID {
			t.Fatalf("key %q comes from cluster %q", row.Key, clusterID)
		}
		keys = append(keys, row.Key)
	}
	digest, err := connectClient(t, gateway).Digest(t.Context(), Range{}, LatestCut())
	expected := Digest{[16]byte{15: 31 * byte(len(fakeClusterID))}, 5 * uint64(valueBytes), AtCut(7)}
	if fmt.Sprint(keys) != "[a b c d e]" || digest != expected || err != nil {
		t.Fatalf("the keys are %v and the digest is %v, with error %v; expected %v", keys, digest, err, expected)
	}
}

func TestOnlyLargeReadsGoToReplicas(t *testing.T) {
	for valueBytes, expectedCount := range map[int]int64{10: 0, minLargeScanBytes: 2} {
		replica := startPagingNode(t, &pagingNode{clusterID: fakeClusterID, valueBytes: valueBytes})
		gateway, lookupCount := startGateway(t, valueBytes, nil, replica.address)
		checkLargeReads(t, gateway, valueBytes)
		if lookupCount.Load() != expectedCount || replica.pageCount.Load() != 3*expectedCount {
			t.Errorf("values of %d bytes caused %d lookups and %d pages of the replica; expected %d and %d",
				valueBytes, lookupCount.Load(), replica.pageCount.Load(), expectedCount, 3*expectedCount)
		}
	}
}

func TestLargeReadsFallBackToGateway(t *testing.T) {
	t.Parallel()
	denial := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "scripted")
	for _, fault := range []string{"stopped", "silent", "reset", "denied", "other cluster", "lookup denied"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			replica := &pagingNode{clusterID: fakeClusterID, valueBytes: minLargeScanBytes}
			replica.failPage = func(ctx context.Context, key string) error {
				switch {
				case fault == "silent" && key == "c":
					<-ctx.Done()
					return ctx.Err()
				case fault == "reset" && key == "d":
					return errTransport
				case fault == "denied":
					return denial
				}
				return nil
			}
			var lookupErr error
			switch fault {
			case "other cluster":
				replica.clusterID = "other"
			case "lookup denied":
				lookupErr = denial
			}
			startPagingNode(t, replica)
			if fault == "stopped" {
				replica.stopServer()
			}
			gateway, _ := startGateway(t, minLargeScanBytes, lookupErr, replica.address)
			checkLargeReads(t, gateway, minLargeScanBytes)
			if fault != "stopped" && lookupErr == nil && replica.streamCount.Load() != 2 {
				t.Errorf("the replica received %d streams; expected 2", replica.streamCount.Load())
			}
		})
	}
}

func TestUnreachableReplicasSuspendFurtherAttempts(t *testing.T) {
	var nodes replicaNodeSet
	defer nodes.closeChannels()
	recordOutcome := func(address string, outcome error) {
		node, err := nodes.openNode(address, new(Client)) // It does not connect.
		checkError(t, err, nil)
		nodes.recordOutcome(node, outcome, 0)
	}
	checkSelected := func(address string, now time.Duration, expected bool) {
		t.Helper()
		if actual := nodes.selectAddress([]string{address}, now) != ""; actual != expected {
			t.Errorf("the selection of %s at %v is %t; expected %t", address, now, actual, expected)
		}
	}
	recordOutcome("served:1", nil)
	recordOutcome("first:1", errTransport)
	recordOutcome("first:1", errTransport)
	checkSelected("first:1", 0, false)
	checkSelected("new:1", 0, true)
	recordOutcome("second:1", errTransport)
	checkSelected("new:1", 0, false)
	checkSelected("served:1", 0, true)
	checkSelected("first:1", unreachablePeriod, true)
}
