package aggregator

import "github.com/muralto/cutline/internal/model/directory"

const (
	nodesPerIntervalFactor = 48
	maxIntervalFactor      = 4
	maxSmallCoreCount      = 2
)

// GetIntervalFactor returns the factor by which a node with coreCount cores lengthens the intervals of reports, of
// cuts and of the calls that carry cuts down the tree.
//
// With a factor of 1, the root leader and each full aggregator exchange over 3,000 messages/s. That saturates one core
// of a virtual machine, and its queues then delay cuts far more than longer intervals do (journal/small-machines.md).
// On two cores they delay requests (journal/node-pools.md). The factor is 1 from three cores, and below 96 nodes. Nodes
// need not agree on it.
func GetIntervalFactor(cluster *directory.Directory, coreCount int) int {
	if coreCount > maxSmallCoreCount {
		return 1
	}
	nodeCount := 0
	for index := range cluster.Nodes {
		if !cluster.Nodes[index].Retired {
			nodeCount++
		}
	}
	return max(min(nodeCount/nodesPerIntervalFactor, maxIntervalFactor), 1)
}
