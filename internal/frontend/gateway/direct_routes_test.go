package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestDirectRoutesPreferVoterOfOwnZone(t *testing.T) {
	cluster := new(directory.Directory)
	// Nodes 1 and 4 share a zone, and node 7 is in another region.
	for index := range 7 {
		cluster.Nodes = append(cluster.Nodes, directory.Node{
			ID: directory.NodeID(index + 1), Region: fmt.Sprint(index / 6), Zone: fmt.Sprint(index % 3),
			ClientAddress: fmt.Sprint("node", index+1),
		})
	}
	boundaries := []string{"", "a", "b", "c", "d", "e", ""}
	for index, voters := range [][]directory.ReplicaID{{2, 3, 4}, {4, 5, 6}, {7}, {5, 4, 6}, {2, 3, 1}, {2, 3, 5}} {
		cluster.Cells = append(cluster.Cells, directory.Cell{
			Range:      keyspace.Range{Start: []byte(boundaries[index]), End: []byte(boundaries[index+1])},
			Membership: directory.Membership{Voters: voters},
		})
	}
	for downNode, expected := range map[directory.NodeID][]string{
		0: {"[,a) node4 [node3 node2]", "[a,b) node4 [node6 node5]", "[c,d) node4 [node6 node5]", "[d,e) node1 [node3 node2]", "[e,) node3 [node5 node2]"},
		3: {"[,a) node4 [node3 node2]", "[a,b) node4 [node6 node5]", "[c,d) node4 [node6 node5]", "[d,e) node1 [node3 node2]", "[e,) node5 [node3 node2]"},
		4: {"[,a) node4 [node3 node2]", "[a,b) node4 [node6 node5]", "[c,d) node4 [node6 node5]", "[d,e) node1 [node3 node2]", "[e,) node3 [node5 node2]"},
	} {
		var actual []string
		for _, route := range listDirectRoutes(newPairing(cluster, 1), 0, func(node directory.NodeID) bool { return node != downNode }).Routes {
			actual = append(actual, fmt.Sprintf("[%s,%s) %s %s", route.Start, route.End, route.Endpoint, route.OtherEndpoints))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the routes without node %d are %q; expected %q", downNode, actual, expected)
		}
	}
}
