package client

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// rateLimitedFeed delays the first update of each stream for longer than watchStallTimeout.
type rateLimitedFeed struct {
	cutlinev1.UnimplementedFeedServer
}

func (rateLimitedFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	request, err := stream.Recv()
	for startTime := time.Now(); err == nil && time.Since(startTime) < watchStallTimeout+time.Second; time.Sleep(50 * time.Millisecond) {
		err = stream.Send(&cutlinev1.WatchResponse{RateLimited: true})
	}
	if err != nil {
		return err
	}
	return stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{{Id: request.Start[0].Id, ResumeToken: []byte("next")}}})
}

func TestWaitForRateLimitDoesNotEndWatch(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{feed: rateLimitedFeed{}}).address}})
	for _, err := range c.Watch(t.Context(), Prefix("key"), WatchOptions{}) {
		checkError(t, err, nil)
		return
	}
	t.Fatal("the watch has ended without an update")
}
