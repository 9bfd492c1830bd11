package transport

import (
	"testing"
)

func TestQueuedBytesCoverAllLanes(t *testing.T) {
	source := startNode(t, 1, "127.0.0.1:0")
	// The listener answers no handshake, so the messages stay in their queues.
	listener := openListener(t, "127.0.0.1:0")
	source.setPeer(2, listener.Addr().String())
	body := make([]byte, 1<<20)
	for _, lane := range LanesByPriority {
		source.Send(2, Route{Lane: lane}, nil, body)
	}
	if actual := source.GetQueuedBytes(); actual>>20 != int64(LaneCount) {
		t.Fatalf("%d bytes are queued; expected %d MiB", actual, LaneCount)
	}
	if err := listener.Close(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the queues are empty", func() bool { return source.GetQueuedBytes() == 0 })
}
