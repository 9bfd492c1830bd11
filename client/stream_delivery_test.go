package client

import (
	"context"
	"testing"
	"time"
)

// The last bytes of a response have arrived, and its stream is still decoding them.
func TestStallCheckWaitsForDeliveryOfArrivedResponse(t *testing.T) {
	t.Parallel()
	c := connectClient(t, startNode(t, new(fakeNode)))
	input := c.newStreamInput(t.Context(), nil, nil)
	input.recordData(1, c.getElapsed()+longTimeout)
	checking, endCheck := context.WithCancel(t.Context())
	go func() {
		defer endCheck()
		input.awaitQueuedResponses(t.Context(), time.Second, func() bool { return false })
	}()
	select {
	case <-checking.Done():
		t.Fatal("the check has ended before the delivery")
	case <-time.After(100 * time.Millisecond):
	}
	input.recordDelivery()
	waitUntil(t, func() bool { return checking.Err() != nil })
}
