package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// addPools adds pools with sizes to region. The nodes of each take the zones a, b and c in turn.
func addPools(cluster *directory.Directory, region string, sizes ...int) {
	for poolIndex, size := range sizes {
		for index := range size {
			id := directory.NodeID(len(cluster.Nodes) + 1)
			cluster.Nodes = append(cluster.Nodes, directory.Node{
				ID: id, Region: region, Zone: string(rune('a' + index%3)), Pool: directory.PoolID(poolIndex + 1), ClientAddress: fmt.Sprint("node", id),
			})
		}
	}
}

// addCell adds a cell for the keys that start with letter.
func addCell(cluster *directory.Directory, letter byte, voters ...directory.ReplicaID) *directory.Cell {
	cluster.Cells = append(cluster.Cells, directory.Cell{
		Range:  keyspace.Range{Start: []byte{letter}, End: []byte{letter + 1}},
		Region: cluster.GetNode(voters[0].GetNode()).Region, Membership: directory.Membership{Voters: voters},
	})
	return &cluster.Cells[len(cluster.Cells)-1]
}

func TestEqualPoolsArePairedSymmetrically(t *testing.T) {
	cluster := new(directory.Directory)
	addPools(cluster, "local", 12, 12, 12)
	for _, node := range cluster.Nodes {
		own := newPairing(cluster, node.ID)
		for _, candidates := range own.candidatesByRegion["local"] {
			paired := cluster.GetNode(candidates[0])
			reverse := newPairing(cluster, paired.ID).candidatesByRegion["local"][own.getOwnPoolIndex()][0]
			if reverse != node.ID || paired.Zone != node.Zone {
				t.Errorf("node %d is paired with node %d in zone %s, and that with node %d", node.ID, paired.ID, paired.Zone, reverse)
			}
			distinct := slices.Compact(slices.Sorted(slices.Values(candidates)))
			if len(distinct) != 12 || cluster.GetNode(candidates[1]).Zone == node.Zone {
				t.Errorf("node %d has the candidates %v; expected the whole pool, and a second one in another zone", node.ID, candidates)
			}
		}
	}
}

func TestSmallPoolSharesItsSourcesEvenly(t *testing.T) {
	cluster := new(directory.Directory)
	addPools(cluster, "local", 9, 12, 12, 12, 12, 12, 12)
	sourceCounts := make(map[directory.NodeID]int)
	for _, node := range cluster.Nodes[9:] {
		sourceCounts[newPairing(cluster, node.ID).candidatesByRegion["local"][0][0]]++
	}
	for _, node := range cluster.Nodes[:9] {
		if sourceCounts[node.ID] != 8 {
			t.Errorf("%d nodes are paired with node %d; expected 8", sourceCounts[node.ID], node.ID)
		}
	}
}

func TestOnlyCellsOfOtherPoolsUsePairedNode(t *testing.T) {
	cluster := new(directory.Directory)
	addPools(cluster, "local", 6, 6, 6)
	for _, test := range []struct {
		voters   []directory.ReplicaID
		expected []directory.NodeID
	}{
		{[]directory.ReplicaID{4, 5, 6}, nil},
		{[]directory.ReplicaID{10, 11, 12}, []directory.NodeID{7}},
		{[]directory.ReplicaID{4, 14, 15}, []directory.NodeID{13}},
		{[]directory.ReplicaID{1, 14, 15}, nil},
		{[]directory.ReplicaID{4, 8, 15}, nil},
	} {
		candidates := newPairing(cluster, 1).listPoolCandidates(addCell(cluster, 'a', test.voters...))
		if actual := candidates[:min(len(candidates), 1)]; !slices.Equal(actual, test.expected) {
			t.Errorf("the paired nodes for the voters %v are %v; expected %v", test.voters, actual, test.expected)
		}
	}
}

func TestRoutesNamePoolsBeyondMaxNodeCount(t *testing.T) {
	cluster := new(directory.Directory)
	addPools(cluster, "local", 6, 6)
	addPools(cluster, "remote", 6, 6)
	for index, voters := range [][]directory.ReplicaID{{1, 2, 3}, {4, 5, 6}, {10, 11, 12}, {19, 20, 21}} {
		addCell(cluster, byte('a'+index), voters...)
	}
	for maxNodeCount, expected := range map[int]string{
		0: "false [a,b) node1 [b,c) node4 [c,d) node10",
		3: "false [a,b) node1 [b,c) node4 [c,d) node10 [d,e) node7 remote",
		2: "true [a,c) node1 [c,d) node7 [d,e) node7 remote",
	} {
		response := listDirectRoutes(newPairing(cluster, 1), maxNodeCount, func(directory.NodeID) bool { return true })
		actual := fmt.Sprint(response.NamesPools)
		for _, route := range response.Routes {
			actual += fmt.Sprintf(" [%s,%s) %s", route.Start, route.End, route.Endpoint)
			if route.Remote {
				actual += " remote"
			}
		}
		if actual != expected {
			t.Errorf("the routes for at most %d nodes are %q; expected %q", maxNodeCount, actual, expected)
		}
	}
	// The route of the remote cell leads to a node that is paired with the pool of that cell.
	for self, expected := range map[directory.NodeID]directory.NodeID{7: 19, 1: 13} {
		if paired := newPairing(cluster, self).listRegionCandidates("remote", 1)[0]; paired != expected {
			t.Errorf("node %d reaches the second remote pool through node %d; expected node %d", self, paired, expected)
		}
	}
}
