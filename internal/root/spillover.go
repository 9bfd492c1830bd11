package root

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// While the root has no leader, no replica has a final answer. If every node then asked every
// replica, the replicas would be too overloaded to elect one
// (journal/bugs/all-nodes-call-every-root-replica.md).

const (
	// A region with more than maxSpilloverNodeCount nodes limits its calls to other regions.
	maxSpilloverNodeCount = 64
	// Such a region syncs with a remote replica only from minRemoteSyncDelay to twice that
	// after its own replicas, or the last remote attempt, have failed.
	minRemoteSyncDelay = 30 * time.Second
)

func isRegional(cluster *directory.Directory, self, other directory.NodeID) bool {
	selfNode, otherNode := cluster.GetNode(self), cluster.GetNode(other)
	return selfNode != nil && otherNode != nil && selfNode.Region == otherNode.Region
}

// listExcludedReplicas returns the replicas that the next attempt of pending must not ask. In
// a large region, a round of attempts asks one remote replica at most. It runs on the loop.
func (c *Client) listExcludedReplicas(pending *call) (remote []directory.NodeID) {
	cluster, self := c.config.GetDirectory(), c.config.Endpoint.GetNodeID()
	node := cluster.GetNode(self)
	if len(cluster.Nodes) <= maxSpilloverNodeCount || node == nil || len(cluster.ListRegionNodes(node.Region)) <= maxSpilloverNodeCount {
		return nil
	}
	replicas := cluster.Root.ListReplicas()
	for _, replica := range replicas {
		if !isRegional(cluster, self, replica.GetNode()) {
			remote = append(remote, replica.GetNode())
		}
	}
	if slices.ContainsFunc(pending.tried, func(tried directory.NodeID) bool { return slices.Contains(remote, tried) }) {
		return remote
	}
	if pending.request[0] != callSync || len(remote) == len(replicas) {
		return nil
	}
	now, dueAt := c.config.Clock.GetElapsed(), time.Duration(c.remoteSyncAt.Load())
	if dueAt == 0 || now >= dueAt && len(pending.tried)+pending.failedRoundCount > 0 {
		c.remoteSyncAt.Store(int64(now+minRemoteSyncDelay) + c.config.Random.Int64N(int64(minRemoteSyncDelay)))
		if dueAt != 0 {
			return nil
		}
	}
	return remote
}
