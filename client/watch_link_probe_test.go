package client

import (
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// backlogFeed answers a watch with one update of valueBytes, whose revision is far behind the cluster time.
type backlogFeed struct {
	cutlinev1.UnimplementedFeedServer
	valueBytes int
	watchCount atomic.Int64
}

func (f *backlogFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	f.watchCount.Add(1)
	err = stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{{
		Id: request.Start[0].Id, Revision: 1, ResumeToken: []byte("token"), Changes: []*cutlinev1.Change{{Value: newRandomValue(f.valueBytes)}},
	}}})
	<-stream.Context().Done()
	return err
}

// connectSlowAndFastEndpoints returns a client that prefers slow, whose link carries 128 KiB/s.
func connectSlowAndFastEndpoints(t *testing.T, slow, fast *fakeNode) *Client {
	slowAddress := startProxy(t, slow, func(chunk []byte) {
		time.Sleep(time.Duration(len(chunk)) * time.Second / (128 << 10))
	})
	c := newTestClient(t, Config{Endpoints: []string{slowAddress, fast.address}, Timeout: slowLinkTimeout})
	waitUntil(t, func() bool {
		c.mutex.Lock()
		defer c.unlockAndFlush()
		c.requestTicks(c.getElapsed())
		return c.endpoints[0].connection != nil && c.endpoints[0].connection.isReady()
	})
	return c
}

func readFirstUpdate(t *testing.T, slow, other *backlogFeed) WatchUpdate {
	c := connectSlowAndFastEndpoints(t, startNode(t, &fakeNode{feed: slow}), startNode(t, &fakeNode{feed: other}))
	for update, err := range c.Watch(limitTime(t, 5*slowLinkTimeout), Range{}, WatchOptions{}) {
		checkError(t, err, nil)
		if slow.watchCount.Load() != 1 {
			t.Errorf("the slow endpoint had %d watches; expected 1", slow.watchCount.Load())
		}
		return update
	}
	return WatchUpdate{}
}

func TestStalledWatchMovesToEndpointWithFasterLink(t *testing.T) {
	t.Parallel()
	update := readFirstUpdate(t, &backlogFeed{valueBytes: 3 << 20}, &backlogFeed{valueBytes: 1 << 20})
	if len(update.Changes) != 1 || len(update.Changes[0].Value) != 1<<20 {
		t.Errorf("the first update has %d changes; expected the one of the fast endpoint", len(update.Changes))
	}
}

// A small first page passes any link.
func TestStalledWatchStaysWithoutEvidenceOfFasterLink(t *testing.T) {
	t.Parallel()
	other := &backlogFeed{valueBytes: 1}
	update := readFirstUpdate(t, &backlogFeed{valueBytes: 640 << 10}, other)
	if len(update.Changes) != 1 || len(update.Changes[0].Value) != 640<<10 || other.watchCount.Load() == 0 {
		t.Errorf("the first update has %d changes after %d probes; expected the one of the slow endpoint", len(update.Changes), other.watchCount.Load())
	}
}
