package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

var errTransport = status.Error(codes.Unavailable, "connection reset")

func collectRows(rows iter.Seq2[Row, error]) (keys []string, err error) {
	for row, err := range rows {
		if err != nil {
			return keys, err
		}
		keys = append(keys, row.Key)
	}
	return keys, nil
}

// buildPage returns up to rowCount of the keys "a" to "e" from start, and the next key.
func buildPage(start []byte, rowCount int) (rows []*cutlinev1.Row, nextKey []byte) {
	for key := byte('a'); key <= 'e'; key++ {
		if string(key) < string(start) {
			continue
		}
		if len(rows) == rowCount {
			return rows, []byte{key}
		}
		rows = append(rows, &cutlinev1.Row{Key: []byte{key}, Revision: int64(key)})
	}
	return rows, nil
}

func TestPrefix(t *testing.T) {
	for prefix, expectedEnd := range map[string]string{"": "", "a/": "a0", "a\xff": "b", "\xff\xff": "", "a\x7f": "a\x80"} {
		if actual := Prefix(prefix); actual != Between(prefix, expectedEnd) {
			t.Errorf("Prefix(%q) is %q", prefix, actual)
		}
	}
}

func TestListFollowsPagesUpToLimit(t *testing.T) {
	c := connectClient(t, startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		rows, nextKey := buildPage(operation.Key, min(2, int(operation.Limit)))
		return &cutlinev1.Result{Rows: rows, NextKey: nextKey}
	}}))
	for limit, expected := range map[int]string{0: "[a b c d e]", 3: "[a b c]", 9: "[a b c d e]"} {
		if keys, err := collectRows(c.List(t.Context(), Range{}, limit)); err != nil || fmt.Sprint(keys) != expected {
			t.Errorf("with limit %d, the keys are %v and the error is %v", limit, keys, err)
		}
	}
}

func TestScanResumesAtSameSnapshot(t *testing.T) {
	t.Parallel()
	newNode := func(fail func(*fakeNode, context.Context) error) *fakeNode {
		node := &fakeNode{}
		node.handleScan = func(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
			if len(request.Range.Start) > 0 && request.Snapshot.GetCut() != 7 {
				t.Errorf("the scan resumes with %v", request)
			}
			rows, nextKey := buildPage(request.Range.Start, 2)
			if err := stream.Send(&cutlinev1.ScanResponse{Rows: rows, NextKey: nextKey, Snapshot: AtCut(7).buildMessage()}); err != nil {
				return err
			}
			return fail(node, stream.Context())
		}
		return startNode(t, node)
	}
	c := connectClient(t,
		newNode(func(node *fakeNode, ctx context.Context) error {
			node.isSilent.Store(true)
			<-ctx.Done()
			return nil
		}),
		newNode(func(*fakeNode, context.Context) error { return nil }))
	keys, err := collectRows(c.Scan(t.Context(), Range{}, LatestCut()))
	if err != nil || fmt.Sprint(keys) != "[a b c d e]" || c.GetHighestRevision() != 'e' {
		t.Fatalf("keys are %v, error is %v, highest revision is %d", keys, err, c.GetHighestRevision())
	}
}

func TestRefusedScanWaitsWhileAnotherScanProgresses(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	var isShareFree atomic.Bool
	node := &fakeNode{}
	node.handleScan = func(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		if string(request.Range.End) == "refused" && !isShareFree.Load() {
			return cutlinev1.NewUnreadStreamsError(1)
		}
		snapshot := AtCut(7).buildMessage()
		for index, startedAt := 0, time.Now(); !isShareFree.Load(); index++ {
			if err := stream.Send(&cutlinev1.ScanResponse{NextKey: fmt.Appendf(nil, "%06d", index), Snapshot: snapshot}); err != nil {
				return err
			}
			time.Sleep(20 * time.Millisecond)
			isShareFree.Store(time.Since(startedAt) > 2*timeout)
		}
		return stream.Send(&cutlinev1.ScanResponse{Snapshot: snapshot})
	}
	c, err := New(Config{Endpoints: []string{startNode(t, node).address}, Timeout: timeout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	var scans sync.WaitGroup
	for _, end := range []string{"served", "refused"} {
		scans.Go(func() {
			if _, err := collectRows(c.Scan(t.Context(), Range{End: end}, LatestCut())); err != nil {
				t.Errorf("the scan that is %s has the error %v", end, err)
			}
		})
	}
	scans.Wait()
}

// The fake node has room for one stream.
func TestNestedScanReclaimsShareOfOuterScan(t *testing.T) {
	t.Parallel()
	var isShareTaken atomic.Bool
	node := &fakeNode{}
	node.handleScan = func(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		if isShareTaken.Swap(true) {
			return cutlinev1.NewUnreadStreamsError(1)
		}
		defer isShareTaken.Store(false)
		rows, nextKey := buildPage(request.Range.Start, 4)
		err := stream.Send(&cutlinev1.ScanResponse{Rows: rows, NextKey: nextKey, Snapshot: AtCut(7).buildMessage()})
		if err == nil && nextKey != nil {
			<-stream.Context().Done()
		}
		return err
	}
	c := connectClient(t, startNode(t, node))
	var keys []string
	for row, err := range c.Scan(t.Context(), Range{}, LatestCut()) {
		if err == nil {
			_, err = collectRows(c.Scan(t.Context(), Range{Start: "e"}, LatestCut()))
		}
		if err != nil {
			t.Fatalf("after the keys %v, a scan has the error %v", keys, err)
		}
		keys = append(keys, row.Key)
	}
	if fmt.Sprint(keys) != "[a b c d e]" {
		t.Errorf("the outer scan has the keys %v", keys)
	}
}

func TestScanEndsWithFinalError(t *testing.T) {
	t.Parallel()
	for code, expected := range map[cutlinev1.ErrorCode]error{cutlinev1.ErrorCode_ERROR_CODE_EXPIRED: ErrExpired, unavailable: ErrRefused} {
		node := startNode(t, &fakeNode{handleScan: func(*cutlinev1.ScanRequest, grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
			return cutlinev1.Errorf(code, "scripted")
		}})
		c := newTestClient(t, Config{Endpoints: []string{node.address}, Timeout: time.Second})
		_, err := collectRows(c.Scan(t.Context(), Range{}, AtCut(1)))
		checkError(t, err, expected)
	}
}

func TestDigestRestartsAtSameSnapshot(t *testing.T) {
	node := startNode(t, &fakeNode{handleDigest: func(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.DigestResponse]) error {
		response := &cutlinev1.DigestResponse{Digest: []byte{1}, RowCount: 1, NextKey: []byte("b"), Snapshot: AsOf(5).buildMessage()}
		if request.Snapshot.GetAsOf() == 5 && len(request.Range.Start) == 0 {
			response.Digest, response.RowCount, response.NextKey = []byte{2}, 2, nil
		}
		_ = stream.Send(response)
		return errTransport
	}})
	digest, err := connectClient(t, node).Digest(t.Context(), Range{}, AtPin("pin"))
	if expected := (Digest{Hash: [16]byte{2}, RowCount: 2, Snapshot: AsOf(5)}); err != nil || digest != expected {
		t.Fatalf("digest is %v, error is %v", digest, err)
	}
}

func TestWatchCutsResumesWithoutGaps(t *testing.T) {
	node := startNode(t, &fakeNode{handleWatch: func(request *cutlinev1.WatchCutsRequest, stream grpc.ServerStreamingServer[cutlinev1.Cut]) error {
		_ = stream.Send(&cutlinev1.Cut{Number: max(request.From, 10)})
		return errTransport
	}})
	var numbers []uint64
	for next, err := range connectClient(t, node).WatchCuts(t.Context(), 0) {
		checkError(t, err, nil)
		if numbers = append(numbers, next.Number); len(numbers) == 3 {
			break
		}
	}
	if !slices.Equal(numbers, []uint64{10, 11, 12}) {
		t.Fatalf("cuts are %v", numbers)
	}
}

func TestGetCutRetriesOnNodeWithoutClusterTime(t *testing.T) {
	var attemptCount atomic.Int64
	node := &fakeNode{handleGetCut: func(context.Context, *cutlinev1.GetCutRequest) (*cutlinev1.Cut, error) {
		if attemptCount.Add(1) < 3 {
			return nil, errTransport
		}
		return &cutlinev1.Cut{Number: 4, Ranges: []*cutlinev1.RangePosition{
			{Start: []byte("b"), End: []byte("d"), Position: 1}, {Start: []byte("d"), End: []byte("f"), Position: 2}}}, nil
	}}
	node.hasNoTime.Store(true)
	found, err := newTestClient(t, Config{Endpoints: []string{startNode(t, node).address}}).GetCut(t.Context(), 4)
	checkError(t, err, nil)
	for key, expected := range map[string]int64{"a": 0, "b": 1, "c": 1, "d": 2, "f": 0} {
		if position, isCovered := found.GetPosition(key); position != expected || isCovered != (expected != 0) {
			t.Errorf("position of %q is %d, %t", key, position, isCovered)
		}
	}
}

func TestPinChangeIsRepeatedOnlyAfterRefusal(t *testing.T) {
	var attemptCount atomic.Int64
	node := startNode(t, &fakeNode{handleCreatePin: func(*cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
		if attemptCount.Add(1) == 1 {
			return nil, cutlinev1.Errorf(unavailable, "scripted")
		}
		return nil, errTransport
	}})
	_, err := connectClient(t, node).CreatePin(t.Context(), "pin", LatestCut(), 0)
	checkError(t, err, ErrOutcomeUnknown)
	if attemptCount.Load() != 2 {
		t.Fatalf("the node received %d attempts; expected 2", attemptCount.Load())
	}
}

func TestIdempotentChangeIsRepeatedAndNeverEndsAsRefused(t *testing.T) {
	for _, laterError := range []error{nil, cutlinev1.Errorf(unavailable, "scripted")} {
		var attemptCount atomic.Int64
		node := startNode(t, &fakeNode{handleCreatePin: func(*cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
			if attemptCount.Add(1) == 1 {
				return nil, errTransport
			}
			return &cutlinev1.Pin{}, laterError
		}})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err := callIdempotentChange[cutlinev1.Pin](ctx, connectClient(t, node), cutlinev1.Store_CreatePin_FullMethodName, &cutlinev1.CreatePinRequest{})
		if cancel(); laterError != nil {
			checkError(t, err, ErrOutcomeUnknown)
		} else if err != nil {
			t.Fatalf("the second attempt returned %v", err)
		}
	}
}
