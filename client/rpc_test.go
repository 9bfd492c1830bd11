package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// installClockOffset returns a function that advances the clock of c. It precedes the first call of c.
func installClockOffset(c *Client) (advanceClock func(time.Duration)) {
	var offset atomic.Int64
	getElapsed := c.getElapsed
	c.getElapsed = func() time.Duration { return getElapsed() + time.Duration(offset.Load()) }
	return func(duration time.Duration) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		offset.Add(int64(duration))
		// The timer is late for the new time, although the process was not paused.
		c.pauseEndAt = c.getElapsed()
	}
}

// getStablePrimary returns the primary connection of c, whose ping timeout it extends beyond any stall of the machine.
func getStablePrimary(t *testing.T, c *Client) (primary *connection) {
	waitUntil(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if primary = c.primary; primary != nil {
			primary.roundTrip = longTimeout
		}
		return primary != nil
	})
	return primary
}

func waitUntilLocked(t *testing.T, c *Client, condition func() bool) {
	t.Helper()
	waitUntil(t, func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return condition()
	})
}

func createTestPin(ctx context.Context, c *Client) error {
	_, err := c.CreatePin(ctx, "audit", AsOf(fakeClusterTime), time.Minute)
	return err
}

func TestChangeOutlivesStreamOfStoppingNode(t *testing.T) {
	t.Parallel()
	for _, closesClient := range []bool{false, true} {
		var hasArrived atomic.Bool
		waiting, sendResponse := context.WithCancel(t.Context())
		node := startNode(t, &fakeNode{handleCreatePin: func(*cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) {
			hasArrived.Store(true)
			<-waiting.Done()
			return new(cutlinev1.Pin), nil
		}})
		c := connectClient(t, node)
		primary := getStablePrimary(t, c)
		outcomes := make(chan error, 1)
		go func() { outcomes <- createTestPin(limitTime(t, time.Hour), c) }()
		waitUntil(t, hasArrived.Load)
		node.isDraining.Store(true)
		waitUntilLocked(t, c, func() bool { return primary.isDraining })
		node.cancel()
		waitUntilLocked(t, c, func() bool { return primary.isClosed })
		var expected error
		if closesClient {
			checkError(t, c.Close(), nil)
			waitUntil(t, func() bool { return len(outcomes) > 0 })
			expected = ErrOutcomeUnknown
		}
		sendResponse()
		checkError(t, <-outcomes, expected)
	}
}

func TestUnsentChangeMovesToAnotherNode(t *testing.T) {
	t.Parallel()
	createPin := func(*cutlinev1.CreatePinRequest) (*cutlinev1.Pin, error) { return new(cutlinev1.Pin), nil }
	c := connectClient(t, startNode(t, &fakeNode{handleCreatePin: createPin}), startNode(t, &fakeNode{handleCreatePin: createPin}))
	channel, err := getStablePrimary(t, c).getChannel()
	checkError(t, err, nil)
	checkError(t, channel.Close(), nil)
	checkError(t, createTestPin(t.Context(), c), nil)
}

// A node of an earlier release lacks the newer services, and gRPC answers for it without calling a handler.
func TestChangeThatNodeDoesNotImplementIsRefused(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, new(fakeNode)).address}})
	checkError(t, c.DeleteRule(limitTime(t, time.Second), "prefix/"), ErrRefused)
}

type deadlineRecorder struct {
	cutlinev1.UnimplementedLeasesServer
	deadline atomic.Int64
}

func (d *deadlineRecorder) GrantLease(_ context.Context, request *cutlinev1.GrantLeaseRequest) (*cutlinev1.Lease, error) {
	d.deadline.Store(request.Options.Deadline)
	return new(cutlinev1.Lease), nil
}

func TestWaitForNodeCountsTowardsTimeoutOfUnaryWrite(t *testing.T) {
	t.Parallel()
	const timeout, waitDuration = 50 * time.Second, 25 * time.Second
	recorder := new(deadlineRecorder)
	node := startNode(t, &fakeNode{leases: recorder})
	node.hasNoTime.Store(true)
	c := newTestClient(t, Config{Endpoints: []string{node.address}, Timeout: timeout})
	advanceClock := installClockOffset(c)
	outcomes := make(chan error, 1)
	go func() {
		_, err := c.GrantLease(t.Context(), time.Minute)
		outcomes <- err
	}()
	waitUntilLocked(t, c, func() bool { return c.timer != nil })
	advanceClock(waitDuration)
	node.hasNoTime.Store(false)
	checkError(t, <-outcomes, nil)
	if remaining := time.Duration(recorder.deadline.Load()-fakeClusterTime) * time.Microsecond; remaining >= timeout {
		t.Fatalf("after %v of its timeout of %v, the write may take effect for another %v", waitDuration, timeout, remaining)
	}
}
