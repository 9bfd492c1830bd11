package node

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	replicaCheckInterval = 100 * time.Millisecond
	// A replica is current if its position is younger than maxCurrentAge. That of an idle cell is up to 1 s old.
	maxCurrentAge = 1500 * time.Millisecond
	// After maxReplicaCatchUp, the remaining cells probably have no quorum, and no other node serves them better.
	maxReplicaCatchUp = time.Minute
)

// CatchUpReplicas calls done once the cells that a restarted node votes in have applied what they had missed, or
// after maxReplicaCatchUp. Until then the node answers correctly, but its reads wait for the replay or for a leader.
func (n *Node) CatchUpReplicas(done func()) {
	if !n.isRestarted {
		done()
		return
	}
	deadline := n.clock.GetElapsed() + maxReplicaCatchUp
	var checkReplicas func()
	checkReplicas = func() {
		if n.hasCurrentReplicas() || n.clock.GetElapsed() >= deadline {
			// A busy replica may still have maxCurrentAge of its log to apply.
			n.controlLoop.PostAfter(maxCurrentAge, done)
		} else {
			n.controlLoop.PostAfter(replicaCheckInterval, checkReplicas)
		}
	}
	checkReplicas()
}

func (n *Node) hasCurrentReplicas() bool {
	now, isValid := n.clock.GetClusterTime()
	for _, group := range n.Host.ListGroups() {
		voters := directory.ListNodes(group.GetMembership().ListVoters())
		if group.GetID() == directory.RootGroupID || !slices.Contains(voters, n.endpoint.GetNodeID()) {
			continue
		}
		if !group.IsServing() || now-n.Replicas.GetPosition(group.GetID()) > maxCurrentAge.Microseconds() {
			return false
		}
	}
	return isValid
}
