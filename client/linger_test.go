package client

import (
	"testing"
	"time"

	"google.golang.org/grpc/connectivity"
)

func TestChannelOfStoppedNodeCloses(t *testing.T) {
	t.Parallel()
	for _, isChange := range []bool{false, true} {
		node := startNode(t, new(fakeNode))
		c := connectClient(t, node)
		getStablePrimary(t, c)
		unanswered := rpc{client: c, timeout: time.Hour, isChange: isChange}
		unanswered.recordProgress()
		carrier, err := unanswered.acquireConnection(t.Context(), nil)
		checkError(t, err, nil)
		channel, err := carrier.getChannel()
		checkError(t, err, nil)
		c.mutex.Lock()
		carrier.isDraining = true
		if isChange {
			// Only a change may wait for lingerTimeout, which the round trip of getStablePrimary extends beyond the test.
			carrier.roundTrip = 0
		}
		c.mutex.Unlock()
		c.handleStreamEnd(carrier, newUnavailable("the node has stopped"))
		waitUntil(t, func() bool { return channel.GetState() == connectivity.Shutdown })
	}
}
