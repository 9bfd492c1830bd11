package addresses

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestGossipKeepsNewestAddressesAndCorrectsItsOwn(t *testing.T) {
	recorded := []directory.Node{{DiskID: "self", PeerAddress: "a"}, {DiskID: "other", PeerAddress: "b"}}
	var published []directory.Node
	gossip := NewGossip(Config{
		Self: recorded[0].GetAddress(), SetNodes: func(nodes []directory.Node) { published = nodes },
	})
	gossip.SetNodes(recorded)
	if announced := gossip.Exchange(nil); len(announced) > 0 {
		t.Fatalf("a node that has not moved announces %v", announced)
	}
	moved := directory.Address{DiskID: "other", Version: 2, Peer: "c"}
	gossip.Exchange([]directory.Address{moved, {DiskID: "self", Version: 4, Peer: "d"}})
	gossip.Exchange([]directory.Address{
		{DiskID: "other", Version: 1, Peer: "e"}, {DiskID: "unknown", Version: 1, Peer: "f"},
	})
	// A directory that lacks the announcements must not undo them.
	gossip.SetNodes(recorded)
	expected := []directory.Address{{DiskID: "self", Version: 5, Peer: "a"}, moved}
	if actual := listAnnounced(published); !slices.Equal(actual, expected) {
		t.Fatalf("the published addresses are %v, expected %v", actual, expected)
	}
}
