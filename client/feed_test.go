package client

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

type fakeFeed struct {
	cutlinev1.UnimplementedFeedServer
	// While hasWrites is false, each Watch stream ends after an update without progress.
	hasWrites atomic.Bool
}

func (f *fakeFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	response := new(cutlinev1.WatchResponse)
	for _, start := range request.Start {
		update := &cutlinev1.WatchUpdate{Id: start.Id, ResumeToken: start.ResumeToken}
		if f.hasWrites.Load() {
			update.Revision, update.ResumeToken = 1, []byte("next")
		}
		response.Updates = append(response.Updates, update)
	}
	return stream.Send(response)
}

func (*fakeFeed) Changes(_ *cutlinev1.ChangesRequest, stream cutlinev1.Feed_ChangesServer) error {
	for _, completedCut := range []uint64{1, 1, 2, 2, 2, 3} {
		if err := stream.Send(&cutlinev1.ChangesResponse{CompletedCut: completedCut}); err != nil {
			return err
		}
	}
	return nil
}

func TestTimeInCallerDoesNotEndWatch(t *testing.T) {
	t.Parallel()
	feed := new(fakeFeed)
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{feed: feed}).address}})
	advanceClock := installClockOffset(c)
	for update, err := range c.Watch(t.Context(), Prefix("key"), WatchOptions{ResumeToken: []byte("first")}) {
		checkError(t, err, nil)
		if update.Revision > 0 {
			return
		}
		advanceClock(2 * longTimeout)
		feed.hasWrites.Store(true)
	}
	t.Fatal("the watch has ended without progress")
}

func TestChangesOmitsHeartbeats(t *testing.T) {
	t.Parallel()
	c := connectClient(t, startNode(t, &fakeNode{feed: new(fakeFeed)}))
	getStablePrimary(t, c)
	var completedCuts []uint64
	for batch, err := range c.Changes(t.Context(), Prefix("key"), ChangesOptions{ToCut: new(uint64(3))}) {
		checkError(t, err, nil)
		completedCuts = append(completedCuts, batch.CompletedCut)
	}
	if expected := []uint64{1, 2, 3}; !slices.Equal(completedCuts, expected) {
		t.Fatalf("the batches have completed the cuts %v; expected %v", completedCuts, expected)
	}
}

// busyFeed fails its first failureCount Changes streams after a heartbeat that follows the timeout of the client.
type busyFeed struct {
	cutlinev1.UnimplementedFeedServer
	failureCount int32
	attemptCount atomic.Int32
	advanceClock atomic.Pointer[func(time.Duration)]
	// hasStarted is closed once the client has the first batch.
	hasStarted chan struct{}
}

const busyFeedTimeout = longTimeout / 3

func (f *busyFeed) Changes(_ *cutlinev1.ChangesRequest, stream cutlinev1.Feed_ChangesServer) error {
	if err := stream.Send(&cutlinev1.ChangesResponse{CompletedCut: 1}); err != nil {
		return err
	}
	if f.attemptCount.Add(1) > f.failureCount {
		return stream.Send(&cutlinev1.ChangesResponse{CompletedCut: 2})
	}
	<-f.hasStarted
	(*f.advanceClock.Load())(busyFeedTimeout + time.Second)
	return cmp.Or(stream.Send(&cutlinev1.ChangesResponse{CompletedCut: 1}), error(newUnavailable("the node has failed")))
}

func TestChangesResumesAfterHeartbeatsButNotWithoutEnd(t *testing.T) {
	t.Parallel()
	for failureCount, expectedErr := range map[int32]error{1: nil, maxHeartbeatAttemptCount + 2: ErrRefused} {
		feed := &busyFeed{failureCount: failureCount, hasStarted: make(chan struct{})}
		c := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{feed: feed}).address}, Timeout: busyFeedTimeout})
		feed.advanceClock.Store(new(installClockOffset(c)))
		var lastErr error
		for batch, err := range c.Changes(t.Context(), Prefix("key"), ChangesOptions{ToCut: new(uint64(2))}) {
			if lastErr = err; batch.CompletedCut == 1 {
				getStablePrimary(t, c)
				// The client restarts its timeout after this iteration.
				time.AfterFunc(50*time.Millisecond, func() { close(feed.hasStarted) })
			}
		}
		checkError(t, lastErr, expectedErr)
	}
}

// queuedFeed reports that a watch is queued for longer than watchStallTimeout, and then its progress.
type queuedFeed struct {
	cutlinev1.UnimplementedFeedServer
}

func (queuedFeed) Watch(stream cutlinev1.Feed_WatchServer) error {
	request, err := stream.Recv()
	const interval = watchStallTimeout / 20
	for waited := time.Duration(0); err == nil; waited += interval {
		update := &cutlinev1.WatchUpdate{Id: request.Start[0].Id, ResumeToken: request.Start[0].ResumeToken, Queued: true}
		if waited > watchStallTimeout+2*interval {
			update.Revision, update.ResumeToken, update.Queued = 1, []byte("next"), false
		}
		err = stream.Send(&cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{update}})
		time.Sleep(interval)
	}
	return err
}

func TestQueuedWatchKeepsItsTurn(t *testing.T) {
	t.Parallel()
	c := connectClient(t, startNode(t, &fakeNode{feed: queuedFeed{}}))
	getStablePrimary(t, c)
	for update, err := range c.Watch(t.Context(), Prefix("key"), WatchOptions{ResumeToken: []byte("first")}) {
		checkError(t, err, nil)
		if update.Revision > 0 {
			return
		}
	}
	t.Fatal("the watch has ended without progress")
}

// Like a node of v0.3, fakeFeed ignores the partition.
func TestChangesRefusesNodeThatIgnoresPartition(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{feed: new(fakeFeed)}).address}})
	for _, err := range c.Changes(t.Context(), Prefix("key"), ChangesOptions{Partition: Partition{Count: 2}}) {
		checkError(t, err, ErrRefused)
		return
	}
	t.Fatal("the feed has ended without an error")
}

// cutFeed serves changeCount changes in each cut through ToCut. It fails before failedCut, unless that is 0.
type cutFeed struct {
	cutlinev1.UnimplementedFeedServer
	name, clusterID string
	changeCount     int
	failedCut       uint64
}

func (f cutFeed) Changes(request *cutlinev1.ChangesRequest, stream cutlinev1.Feed_ChangesServer) error {
	var number uint64
	if len(request.ResumeToken) > 0 {
		number = uint64(request.ResumeToken[0])
	}
	header := metadata.Pairs(cutlinev1.ClusterIDHeader, f.clusterID, cutlinev1.RelayHeader, "true")
	err := cmp.Or(stream.SetHeader(header),
		stream.Send(&cutlinev1.ChangesResponse{CompletedCut: number, ResumeToken: request.ResumeToken}))
	for number++; err == nil && number <= request.GetToCut(); number++ {
		if number == f.failedCut {
			return errTransport
		}
		changes := slices.Repeat([]*cutlinev1.Change{{Key: []byte(f.name)}}, f.changeCount)
		cuts := []*cutlinev1.CutChanges{{Cut: number, Changes: changes}}
		err = stream.Send(&cutlinev1.ChangesResponse{Cuts: cuts, CompletedCut: number, ResumeToken: []byte{byte(number)}})
	}
	return err
}

// The expected string names the source of each of four cuts: g for the gateway, and r for the replica.
func TestLargeChangeFeedContinuesOnReplica(t *testing.T) {
	t.Parallel()
	const largeCount = minLargeFeedChangeCount
	for _, test := range []struct {
		name, clusterID, expected string
		changeCount               int
		failedCut                 uint64
		hasLocalCell              bool
	}{
		{name: "small", clusterID: fakeClusterID, changeCount: 1, expected: "g1g2g3g4"},
		{name: "large", clusterID: fakeClusterID, changeCount: largeCount, expected: "g1r2r3r4"},
		{name: "failure", clusterID: fakeClusterID, changeCount: largeCount, failedCut: 3, expected: "g1r2g3g4"},
		{name: "other cluster", clusterID: "other", changeCount: largeCount, expected: "g1g2g3g4"},
		{name: "local cell", clusterID: fakeClusterID, changeCount: largeCount, hasLocalCell: true, expected: "g1g2g3g4"},
	} {
		feed := cutFeed{name: "r", clusterID: test.clusterID, changeCount: test.changeCount, failedCut: test.failedCut}
		cells := []*cutlinev1.CellLocation{{Endpoints: []string{startNode(t, &fakeNode{feed: feed}).address}}}
		if test.hasLocalCell {
			cells = append(cells, new(cutlinev1.CellLocation))
		}
		gateway := &fakeNode{feed: cutFeed{name: "g", clusterID: fakeClusterID, changeCount: test.changeCount}}
		gateway.handleLocateCells = func() (*cutlinev1.LocateCellsResponse, error) {
			return &cutlinev1.LocateCellsResponse{Cells: cells, ClusterId: fakeClusterID}, nil
		}
		var actual []byte
		c := connectClient(t, startNode(t, gateway))
		for batch, err := range c.Changes(t.Context(), Range{}, ChangesOptions{ToCut: new(uint64(4))}) {
			checkError(t, err, nil)
			if len(batch.Changes) > 0 {
				actual = fmt.Append(actual, batch.Changes[0].Key, batch.Changes[0].Cut)
			}
		}
		if string(actual) != test.expected {
			t.Errorf("%s: the sources of the cuts are %s; expected %s", test.name, actual, test.expected)
		}
	}
}
