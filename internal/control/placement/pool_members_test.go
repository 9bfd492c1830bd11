package placement

import (
	"fmt"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// buildZoneIdentities returns nodes of region r0 that support pools, with zoneSizes[i] in zone i.
func buildZoneIdentities(zoneSizes ...int) (nodes []*cutlinev1.NodeIdentity) {
	for zone, size := range zoneSizes {
		for index := range size {
			name := fmt.Sprintf("n%03d-%03d", index, zone)
			nodes = append(nodes, &cutlinev1.NodeIdentity{
				Name: name, Region: "r0", Zone: fmt.Sprint(zone), PeerAddress: name + ":1", ClientAddress: name + ":2", DiskId: name,
				FeatureLevel: uint32(directory.SupportedFeatureLevel),
			})
		}
	}
	return nodes
}

func countPoolNodes(cluster *directory.Directory) policy.PoolSizes {
	sizes := make(policy.PoolSizes)
	for _, node := range cluster.Nodes {
		if node.IsActive() {
			sizes.AddNodes(node.Pool, node.Zone, 1)
		}
	}
	return sizes
}

func countSpanningCells(cluster *directory.Directory) (cellCount int) {
	for _, cell := range cluster.Cells {
		getPool := func(voter directory.ReplicaID) directory.PoolID { return cluster.GetNode(voter.GetNode()).Pool }
		voters := cell.Membership.Voters
		if slices.ContainsFunc(voters, func(voter directory.ReplicaID) bool { return getPool(voter) != getPool(voters[0]) }) {
			cellCount++
		}
	}
	return cellCount
}

func TestNewRegionIsDividedIntoPools(t *testing.T) {
	for _, shape := range []struct {
		zoneSizes     []int
		replicaCount  int
		expectedSizes []int
	}{
		{[]int{6, 6, 6}, 3, []int{18}},
		{[]int{7, 6, 6}, 3, []int{10, 9}},
		{[]int{10, 10, 10}, 3, []int{12, 9, 9}},
		{[]int{52, 52, 52}, 3, slices.Repeat([]int{12}, 13)},
		{[]int{30, 30, 2}, 3, []int{31, 31}},
		{[]int{30, 30, 1}, 3, []int{61}},
		{[]int{20, 20, 20, 1, 1}, 5, []int{62}},
		{[]int{10, 10, 10, 3, 3}, 5, []int{14, 11, 11}},
		{slices.Repeat([]int{1}, 36), 3, []int{12, 12, 12}},
	} {
		built := buildValidDirectory(t, buildZoneIdentities(shape.zoneSizes...), buildUniformLayout(shape.replicaCount, 400))
		var actualSizes []int
		sizes := countPoolNodes(built)
		for _, pool := range sizes.ListPools() {
			actualSizes = append(actualSizes, sizes.CountNodes(pool))
		}
		_, hasPoolZero := sizes[0]
		if !slices.Equal(actualSizes, shape.expectedSizes) || hasPoolZero != (len(sizes) == 1) || countSpanningCells(built) > 0 {
			t.Errorf("%+v: the pools are %v, and %d cells span pools", shape, sizes, countSpanningCells(built))
		}
	}
}

func TestInitialCellsAreSpreadOverPoolsAndTriples(t *testing.T) {
	const nodeCount = 156
	built := buildValidDirectory(t, buildZoneIdentities(52, 52, 52), buildUniformLayout(3, 400))
	leaderCounts, replicaCounts := make(map[directory.NodeID]int), make(map[directory.NodeID]int)
	peers := make(map[directory.NodeID]map[directory.NodeID]bool)
	for _, cell := range built.Cells {
		voters := directory.ListNodes(cell.Membership.Voters)
		leaderCounts[voters[0]]++
		for _, voter := range voters {
			replicaCounts[voter]++
			if peers[voter] == nil {
				peers[voter] = make(map[directory.NodeID]bool)
			}
			for _, peer := range voters {
				peers[voter][peer] = true
			}
		}
	}
	if leaderSpread, replicaSpread := getSpread(leaderCounts, nodeCount), getSpread(replicaCounts, nodeCount); leaderSpread > 1 || replicaSpread > 1 {
		t.Errorf("leader counts differ by %d, and replica counts by %d; expected at most 1", leaderSpread, replicaSpread)
	}
	for node, nodePeers := range peers {
		if peerCount := len(nodePeers) - 1; peerCount < 5 {
			t.Errorf("node %d shares cells with %d peers; expected at least 5", node, peerCount)
		}
	}
}

func TestNewRegionOfOlderNodesIsOnePool(t *testing.T) {
	nodes := buildZoneIdentities(12, 12, 12)
	nodes[0].FeatureLevel = uint32(directory.MinPeerFeatureLevel)
	if sizes := countPoolNodes(buildValidDirectory(t, nodes, buildUniformLayout(3, 10))); sizes.CountNodes(0) != len(nodes) {
		t.Fatalf("the pools are %v; expected only pool 0", sizes)
	}
}
