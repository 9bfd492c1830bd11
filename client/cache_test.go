package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// silentFeed calls onWatch for each stream, and sends no update.
type silentFeed struct {
	cutlinev1.UnimplementedFeedServer
	onWatch func()
}

func (f silentFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	f.onWatch()
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestNewCacheWaitsForItsWatchAfterLongLoad(t *testing.T) {
	const maxStaleness = time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var step atomic.Pointer[func(time.Duration)]
	var revision atomic.Int64
	c := connectClient(t, startNode(t, &fakeNode{
		feed:            silentFeed{onWatch: cancel},
		handleOperation: func(*cutlinev1.Operation) *cutlinev1.Result { return &cutlinev1.Result{Revision: revision.Add(1)} },
		handleScan: func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
			(*step.Load())((maxStaleness - maxHealthyCacheAge + time.Millisecond) * 9 / 10)
			return stream.Send(new(cutlinev1.ScanResponse))
		},
	}))
	step.Store(new(advanceWallClock(c)))
	cache, err := c.NewCache(ctx, "key", CacheOptions{MaxStaleness: maxStaleness})
	if err == nil {
		defer cache.Close()
		t.Fatalf("NewCache has returned a cache of age %v without progress of its watch", cache.GetAge())
	}
	checkError(t, ctx.Err(), context.Canceled)
}
