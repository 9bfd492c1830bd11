package client

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// pausingFeed calls pause and then fails during the first stream of each method, as a timer of a paused client does.
type pausingFeed struct {
	cutlinev1.UnimplementedFeedServer
	pause     func()
	hasPaused atomic.Bool
}

func (f *pausingFeed) pauseOnce() error {
	if f.hasPaused.Swap(true) {
		return nil
	}
	f.pause()
	return newUnavailable("scripted")
}

func (f *pausingFeed) History(_ *cutlinev1.HistoryRequest, stream grpc.ServerStreamingServer[cutlinev1.HistoryResponse]) error {
	if err := f.pauseOnce(); err != nil {
		return err
	}
	return stream.Send(&cutlinev1.HistoryResponse{Complete: true})
}

func (f *pausingFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	if err := f.pauseOnce(); err != nil {
		return err
	}
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	return stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{{Id: request.Start[0].Id, ResumeToken: []byte("next")}}})
}

func connectPausingClient(t *testing.T) *Client {
	var offset atomic.Int64
	feed := &pausingFeed{pause: func() { offset.Store(int64(time.Hour)) }}
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{feed: feed}).address}})
	getElapsed := c.getElapsed
	c.getElapsed = func() time.Duration { return getElapsed() + time.Duration(offset.Load()) }
	return c
}

func TestStreamResumesAfterPauseOfProcess(t *testing.T) {
	t.Parallel()
	for _, err := range connectPausingClient(t).History(t.Context(), "key") {
		checkError(t, err, nil)
	}
}

func TestWatchResumesAfterPauseOfProcess(t *testing.T) {
	t.Parallel()
	for _, err := range connectPausingClient(t).Watch(t.Context(), Prefix("key"), WatchOptions{}) {
		checkError(t, err, nil)
		return
	}
	t.Fatal("the watch has ended without an update")
}
