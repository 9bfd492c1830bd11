package transport

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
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

func TestQueuesOfAllPeersAreBounded(t *testing.T) {
	const peerCount = 20
	source := startNode(t, 1, "127.0.0.1:0")
	listener := openListener(t, "127.0.0.1:0")
	var nodes []directory.Node
	for index := range directory.NodeID(peerCount) {
		nodes = append(nodes, directory.Node{ID: 2 + index, PeerAddress: listener.Addr().String()})
	}
	source.SetNodes(nodes)
	body := make([]byte, minQueueBytes)
	for _, node := range nodes {
		if !source.Send(node.ID, Route{}, nil, body) {
			t.Fatalf("the empty queue of node %d has refused a message", node.ID)
		}
		for range maxQueueBytes / len(body) {
			source.Send(node.ID, Route{}, nil, body)
		}
	}
	if actual := source.GetQueuedBytes(); actual > maxNodeQueueBytes+peerCount*minQueueBytes {
		t.Fatalf("%d bytes are queued; the limit is %d and %d for each peer", actual, maxNodeQueueBytes, minQueueBytes)
	}
}
