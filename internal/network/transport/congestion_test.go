package transport

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/socket"
)

type tunedStream struct {
	socket.Stream
	isTuned bool
}

func (s *tunedStream) TuneForRegion() { s.isTuned = true }

func TestOnlyRegionalConnectionsAreTuned(t *testing.T) {
	node := startNode(t, 1, "127.0.0.1:0")
	node.SetNodes([]directory.Node{{ID: 1, Region: "near"}, {ID: 2, Region: "near"}, {ID: 3, Region: "far"}})
	for id, expected := range map[directory.NodeID]bool{2: true, 3: false} {
		isTuned := inspectLink(node, id, channelLiveness, func(owner *link) bool {
			stream := new(tunedStream)
			newConnection(owner, stream, true)
			return stream.isTuned
		})
		if isTuned != expected {
			t.Errorf("the connection to node %d has isTuned=%t; expected %t", id, isTuned, expected)
		}
	}
}
