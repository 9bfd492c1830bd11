package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestQueuedScanResumesAfterFailureOfItsNode(t *testing.T) {
	t.Parallel()
	requestedEnds := make(chan string, 2)
	failing := startNode(t, &fakeNode{handleScan: func(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		response := new(cutlinev1.ScanResponse)
		if string(request.Range.End) == "large" {
			response.Rows = []*cutlinev1.Row{{Value: newRandomValue(1 << 20)}}
		}
		requestedEnds <- string(request.Range.End)
		return stream.Send(response)
	}})
	healthy := startNode(t, &fakeNode{handleScan: func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		return stream.Send(&cutlinev1.ScanResponse{Rows: []*cutlinev1.Row{{Key: []byte("a")}}})
	}})
	c := connectSlowAndFastEndpoints(t, failing, healthy)
	ctx, cancel := context.WithTimeout(t.Context(), longTimeout)
	var large sync.WaitGroup
	defer large.Wait()
	defer cancel()
	large.Go(func() { _, _ = collectRows(c.Scan(ctx, Range{End: "large"}, LatestCut())) })
	waitUntil(t, func() bool { return len(requestedEnds) == 1 })
	// The large response takes 8 s, and has entered the socket by now.
	time.Sleep(300 * time.Millisecond)
	defer time.AfterFunc(slowLinkTimeout+maxResponseMargin+200*time.Millisecond, failing.stopServer).Stop()
	rows, err := collectRows(c.Scan(ctx, Range{End: "small"}, LatestCut()))
	if checkError(t, err, nil); len(rows) != 1 || len(requestedEnds) != 2 {
		t.Errorf("the scan has %d rows after %d requests to the failing node; expected 1 row after 2", len(rows), len(requestedEnds))
	}
}
