package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const slowLinkTimeout = 2 * time.Second

// connectOverSlowLink returns a client whose connections to node each carry bytesPerSecond.
func connectOverSlowLink(t *testing.T, node *fakeNode, bytesPerSecond time.Duration) *Client {
	address := startProxy(t, startNode(t, node), func(chunk []byte) { time.Sleep(time.Duration(len(chunk)) * time.Second / bytesPerSecond) })
	return newTestClient(t, Config{Endpoints: []string{address}, Timeout: slowLinkTimeout})
}

func newRandomValue(sizeBytes int) []byte {
	value := make([]byte, sizeBytes)
	_, _ = rand.Read(value) // It never fails.
	return value
}

// The pages take 4 s together, and the last scan starts behind all of them.
func TestScansWaitBehindEachOtherOnSlowLink(t *testing.T) {
	t.Parallel()
	const scanCount = 8
	var attemptCount atomic.Int64
	c := connectOverSlowLink(t, &fakeNode{handleScan: func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		attemptCount.Add(1)
		return stream.Send(&cutlinev1.ScanResponse{Rows: []*cutlinev1.Row{{Value: newRandomValue(256 << 10)}}})
	}}, 512<<10)
	var scans sync.WaitGroup
	for index := range int64(scanCount) {
		scans.Go(func() {
			if _, err := collectRows(c.Scan(t.Context(), Range{}, LatestCut())); err != nil {
				t.Errorf("scan %d has the error %v", index, err)
			}
		})
		waitUntil(t, func() bool { return attemptCount.Load() > index })
	}
	if scans.Wait(); attemptCount.Load() != scanCount {
		t.Errorf("%d scans took %d attempts", scanCount, attemptCount.Load())
	}
}

func TestStuckScanFailsOnBusyConnection(t *testing.T) {
	t.Parallel()
	c := connectConfiguredClient(t, Config{Timeout: slowLinkTimeout}, startNode(t, &fakeNode{handleScan: func(request *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
		page := &cutlinev1.ScanResponse{Rows: []*cutlinev1.Row{{Value: newRandomValue(64 << 10)}}, NextKey: []byte("a"), Snapshot: AtCut(7).buildMessage()}
		for string(request.Range.End) == "busy" && stream.Send(page) == nil {
			time.Sleep(time.Millisecond)
		}
		<-stream.Context().Done()
		return nil
	}}))
	ctx, cancel := context.WithTimeout(t.Context(), longTimeout)
	var busy sync.WaitGroup
	defer busy.Wait()
	defer cancel()
	busy.Go(func() {
		_ = c.ScanBorrowing(ctx, Range{End: "busy"}, LatestCut(), func(*cutlinev1.Row) bool { return true })
	})
	startedAt := time.Now()
	_, err := collectRows(c.Scan(ctx, Range{End: "stuck"}, LatestCut()))
	if checkError(t, err, ErrRefused); time.Since(startedAt) > 3*slowLinkTimeout {
		t.Errorf("the scan failed after %v; its timeout is %v", time.Since(startedAt), slowLinkTimeout)
	}
}

// replayingFeed sends updates of valueBytes without end, to the watches whose range does not end at "stuck".
type replayingFeed struct {
	cutlinev1.UnimplementedFeedServer
	valueBytes int
}

func (f replayingFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, start := range request.Start {
			if string(start.Range.End) != "stuck" {
				go f.sendUpdates(stream, start.Id)
			}
		}
	}
}

func (f replayingFeed) sendUpdates(stream cutlinev1.Feed_WatchServer, id uint64) {
	for index, err := 0, error(nil); err == nil; index++ {
		err = stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{
			{Id: id, ResumeToken: fmt.Append(nil, index), Changes: []*cutlinev1.Change{{Value: newRandomValue(f.valueBytes)}}},
		}})
		time.Sleep(time.Millisecond)
	}
}

func TestWatchWaitsForUpdateOnSlowLink(t *testing.T) {
	t.Parallel()
	c := connectOverSlowLink(t, &fakeNode{feed: replayingFeed{valueBytes: 512 << 10}}, 128<<10)
	for _, err := range c.Watch(t.Context(), Range{}, WatchOptions{}) {
		checkError(t, err, nil)
		break
	}
}

func TestStuckWatchFailsOnBusyStream(t *testing.T) {
	t.Parallel()
	c := connectConfiguredClient(t, Config{Timeout: slowLinkTimeout}, startNode(t, &fakeNode{feed: replayingFeed{valueBytes: 64 << 10}}))
	ctx, cancel := context.WithTimeout(t.Context(), longTimeout)
	var busy sync.WaitGroup
	defer busy.Wait()
	defer cancel()
	busy.Go(func() {
		for _, err := range c.Watch(ctx, Range{}, WatchOptions{}) {
			if ctx.Err() == nil && err != nil {
				t.Errorf("the busy watch has the error %v", err)
			}
		}
	})
	startedAt := time.Now()
	for _, err := range c.Watch(ctx, Range{End: "stuck"}, WatchOptions{}) {
		if !strings.Contains(fmt.Sprint(err), "no progress") || time.Since(startedAt) > 3*slowLinkTimeout {
			t.Errorf("the watch has the error %v after %v; its timeout is %v", err, time.Since(startedAt), slowLinkTimeout)
		}
	}
}

// exclusiveFeed has room for one change feed.
type exclusiveFeed struct {
	cutlinev1.UnimplementedFeedServer
	isShareTaken atomic.Bool
}

func (f *exclusiveFeed) Changes(_ *cutlinev1.ChangesRequest, stream grpc.ServerStreamingServer[cutlinev1.ChangesResponse]) error {
	if f.isShareTaken.Swap(true) {
		return cutlinev1.NewUnreadStreamsError(1)
	}
	defer f.isShareTaken.Store(false)
	err := stream.Send(new(cutlinev1.ChangesResponse))
	<-stream.Context().Done()
	return err
}

func TestRefusedFeedReclaimsShareOfPausedFeed(t *testing.T) {
	t.Parallel()
	c := connectClient(t, startNode(t, &fakeNode{feed: new(exclusiveFeed)}))
	for _, err := range c.Changes(t.Context(), Range{}, ChangesOptions{}) {
		checkError(t, err, nil)
		for _, err := range c.Changes(t.Context(), Range{}, ChangesOptions{}) {
			checkError(t, err, nil)
			return
		}
	}
}

// backloggedFeed ends each watch because of a silent cell, on a backlogged stream.
type backloggedFeed struct {
	cutlinev1.UnimplementedFeedServer
}

func (backloggedFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	id := request.Start[0].Id
	for _, update := range []*cutlinev1.WatchUpdate{
		{Id: id, Lagging: []*cutlinev1.RangePosition{{}}}, {Id: id, Error: newUnavailable("this node reaches no current replica")},
	} {
		if err := stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{update}, Backlogged: true}); err != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

func TestStuckWatchFailsOnBackloggedStream(t *testing.T) {
	t.Parallel()
	c := connectConfiguredClient(t, Config{Timeout: slowLinkTimeout}, startNode(t, &fakeNode{feed: backloggedFeed{}}))
	ctx := limitTime(t, 5*slowLinkTimeout)
	for _, err := range c.Watch(ctx, Range{}, WatchOptions{}) {
		if err != nil && ctx.Err() != nil {
			t.Errorf("the watch has run until the end of its context: %v", err)
		}
	}
}
