package client

import (
	"testing"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// failingFeed ends each watch as unavailable, after an update that reports lagging.
type failingFeed struct {
	cutlinev1.UnimplementedFeedServer
	lagging []*cutlinev1.RangePosition
}

func (f failingFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	id := request.Start[0].Id
	return stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{
		{Id: id, Lagging: f.lagging},
		{Id: id, Error: newUnavailable("this node reaches no current replica")},
	}})
}

// A node reports the stall first if the caller's code has delayed the timeout of the client.
func TestStallThatNodeReportsShortensNextAttempt(t *testing.T) {
	t.Parallel()
	for expectedCount, lagging := range [][]*cutlinev1.RangePosition{nil, {{}}} {
		c := connectClient(t, startNode(t, &fakeNode{feed: failingFeed{lagging: lagging}}))
		w := &watcher{
			rpc: rpc{client: c, timeout: longTimeout}, request: new(cutlinev1.StartWatch),
			visit: func(*cutlinev1.WatchUpdate) bool { return true },
		}
		checkError(t, w.runAttempts(t.Context(), func(channel *grpc.ClientConn) error {
			if err := w.readUpdates(t.Context(), channel); err == nil || w.stallCount != expectedCount {
				t.Errorf("with %d lagging ranges, the error is %v and stallCount is %d; expected %d",
					len(lagging), err, w.stallCount, expectedCount)
			}
			return nil
		}), nil)
	}
}
