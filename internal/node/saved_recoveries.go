package node

import (
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

// A restarted node tells returning nodes about the recoveries in its saved directory, and they serve their earlier
// epoch if the possible sources, or the root replicas, name none (package peer). Those nodes must therefore not be able
// to forget an epoch that has started:
//
//   - The source of a cell waits until it, and the nodes of a majority of the root, have saved the recovery.
//   - The directory of a recovered root follows the start of its epoch, so a root replica also reports that of its log.

type savedRecoveries struct {
	// directoryOnDisk is safe for concurrent use.
	directoryOnDisk atomic.Pointer[directory.Directory]
	// peerRecoveryVersions holds its RecoveryVersion on other nodes, and queriedAtCheck the epochState.checkCount of the
	// last queries for that. Both belong to controlLoop.
	peerRecoveryVersions map[directory.NodeID]uint64
	queriedAtCheck       int
}

func (n *Node) getSavedRecoveryVersion() uint64 { return n.directoryOnDisk.Load().RecoveryVersion }

// isRecoverySaved reports whether this node may start the epochs of cells in current. If not, it asks the root voters.
func (n *Node) isRecoverySaved(current *directory.Directory) bool {
	hasSaved := func(voter directory.ReplicaID) bool {
		return n.peerRecoveryVersions[voter.GetNode()] >= current.RecoveryVersion
	}
	if current.Root.HasQuorum(hasSaved) {
		return n.getSavedRecoveryVersion() >= current.RecoveryVersion
	}
	if n.queriedAtCheck == n.checkCount {
		return false
	}
	n.queriedAtCheck = n.checkCount
	for _, voter := range current.Root.ListVoters() {
		if hasSaved(voter) {
			continue
		}
		n.Recovery.CheckSavedVersion(voter.GetNode(), current.RecoveryVersion, func() {
			n.controlLoop.Post(func() {
				n.peerRecoveryVersions[voter.GetNode()] = max(n.peerRecoveryVersions[voter.GetNode()], current.RecoveryVersion)
			})
		})
	}
	return false
}

// getRootRecoveryVersion returns the RecoveryVersion with which the epoch of the local root replica began, or 0.
func (n *Node) getRootRecoveryVersion() uint64 {
	if group := n.Host.GetGroup(directory.RootGroupID); group != nil && group.GetStartedEpoch() > 0 {
		return uint64(group.GetStartedEpoch())*cut.NumbersPerEpoch + 1
	}
	return 0
}
