// Package route selects the root replica that a node talks to. It keeps no state.
package route

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// Peers is a node's knowledge of the other nodes.
type Peers interface {
	GetNodeID() directory.NodeID
	IsLive(node directory.NodeID) bool
	// GetRoundTrip returns 0 if the round-trip time is unknown.
	GetRoundTrip(node directory.NodeID) time.Duration
}

// IsReachable reports whether node is this node or a live peer. Node 0 is neither.
func IsReachable(peers Peers, node directory.NodeID) bool {
	return node != 0 && (node == peers.GetNodeID() || peers.IsLive(node))
}

// FindNearest returns the nearest reachable node that has a root replica and is
// not in excluded, or 0. Retired nodes other than this one are skipped.
// The order is: this node, the nodes of its
// region with the preferred leader and joining replicas last, then the others by round-trip time. Liveness is
// queried in that order and no further than necessary, because a query starts the
// monitoring of a peer.
func FindNearest(peers Peers, cluster *directory.Directory, excluded ...directory.NodeID) directory.NodeID {
	type candidate struct {
		node     directory.NodeID
		distance time.Duration
	}
	self := cluster.GetNode(peers.GetNodeID())
	candidates := make([]candidate, 0, 8)
	var joining []directory.ReplicaID
	if cluster.Root.IsChanging() && !cluster.Root.IsJoint() {
		joining = cluster.Root.ListJoining()
	}
	for index, replica := range cluster.Root.ListReplicas() {
		switch node := cluster.GetNode(replica.GetNode()); {
		case slices.Contains(excluded, node.ID):
		case self != nil && node.Region == self.Region && !node.Retired && slices.Contains(joining, replica):
			// It may still copy or replay the log, and would hold each request for a cut before it refuses.
			candidates = append(candidates, candidate{node: node.ID, distance: 2 * time.Nanosecond})
		case node == self:
			// A retired node needs its own replica to be reinstated, if the others are retired or down.
			return node.ID
		case node.Retired:
		case self != nil && node.Region == self.Region && index == 0:
			candidates = append(candidates, candidate{node: node.ID, distance: time.Nanosecond})
		case self != nil && node.Region == self.Region:
			candidates = append(candidates, candidate{node: node.ID})
		default:
			candidates = append(candidates, candidate{node: node.ID, distance: cmp.Or(peers.GetRoundTrip(node.ID), math.MaxInt64)})
		}
	}
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.distance, right.distance) })
	for _, nearest := range candidates {
		if peers.IsLive(nearest.node) {
			return nearest.node
		}
	}
	return 0
}
