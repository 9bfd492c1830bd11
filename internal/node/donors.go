package node

import (
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

// createSource creates the replica from which cell continues, if its recovery names none that exists. It runs on
// controlLoop, and followRecoveries repeats it after an error.
func (n *Node) createSource(cell *directory.Cell) {
	done := func(err error) {
		if err != nil {
			n.config.Logger.Warn("could not create the source of a recovered cell", "cell", cell.ID, "error", err)
		}
		n.controlLoop.Post(func() { delete(n.pendingSources, cell.ID) })
	}
	switch donor := n.Host.GetGroup(cell.GetDonorID()); {
	case n.pendingSources[cell.ID]:
	case cell.Recovery.SourceCell == 0:
		n.pendingSources[cell.ID] = true
		n.Host.CreateEmptySource(cell.ID, cell.Membership, replica.NewInitialState(*cell), done)
	case cell.Recovery.SourceCheckpoint != "":
		n.pendingSources[cell.ID] = true
		n.deriveKeptSource(cell, done)
	case donor != nil:
		n.pendingSources[cell.ID] = true
		donor.DeriveSource(cell, n.GetDirectory().FeatureLevel, done)
	}
}

// mustKeepKeys is multiraft.Config.MustKeepKeys.
func (n *Node) mustKeepKeys(group *multiraft.Group, removedBy *directory.Membership) bool {
	if group.GetID() == directory.RootGroupID || n.isIncompleteSource(n.GetDirectory(), group) {
		return false
	}
	current, keys := n.GetDirectory(), n.Replicas.GetRange(group.GetID())
	owner := &current.Cells[current.FindCellIndex(keys.Start)]
	if removedBy != nil && owner.Membership.GetEpoch() < removedBy.GetEpoch() {
		// This directory may also lack the splits that the replica has missed.
		return true
	}
	if owner.ID == group.GetID() && n.isDerivedHere(owner) && !owner.Membership.IsVoter(group.GetReplicaID()) {
		// The donor has applied the split after the survey. A repeated recovery selects this replica, unless it is frozen:
		// the donor has then absorbed it.
		return n.Replicas.GetOutline(group.GetID()).OpenMerge == nil
	}
	if current.IsUnusableLostChild(group.GetID(), group.GetStartedEpoch(), keys) {
		return false
	}
	inside := current.ListCellsInside(keys)
	for index := range inside {
		cell := &inside[index]
		if n.isDerivedHere(cell) && cell.GetDonorID() == group.GetID() {
			// The child of a lost split has the only keys of a part of owner, which can use it only as a kept checkpoint.
			if owner.ID == group.GetID() || !n.hasStartedEpoch(cell) {
				return true
			}
		}
		// A copy does not wait for an unreachable cell, because the majority of group may depend on that copy.
		if removedBy != nil && !n.hasLoadedReplica(cell.ID) && !n.hasResponsiveMajority(cell.Membership) {
			return true
		}
	}
	return false
}

// isDerivedHere reports whether cell gets its keys from a donor on this node, and has no second replica yet.
func (n *Node) isDerivedHere(cell *directory.Cell) bool {
	return cell.GetDonorID() != 0 && cell.Recovery.SourceNode == n.endpoint.GetNodeID()
}

// hasStartedEpoch reports whether the local replica of cell has applied the start of its last epoch.
func (n *Node) hasStartedEpoch(cell *directory.Cell) bool {
	group := n.Host.GetGroup(cell.ID)
	return group != nil && group.IsLoaded() && group.GetMembership().GetEpoch() >= cell.Membership.GetEpoch()
}

func (n *Node) hasLoadedReplica(id directory.GroupID) bool {
	group := n.Host.GetGroup(id)
	return group != nil && group.IsLoaded()
}

func (n *Node) hasResponsiveMajority(membership directory.Membership) bool {
	return membership.HasQuorum(func(voter directory.ReplicaID) bool { return n.endpoint.IsResponsive(voter.GetNode()) })
}
