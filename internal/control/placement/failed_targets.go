package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// FailedTargets remembers the nodes on which the changes of one group have failed to add a replica. A target may answer
// the planner, and still lack a link to a voter. The zero value is empty.
type FailedTargets struct {
	joining []directory.NodeID
	// failed has one element for each node, the most recent failure last.
	failed []directory.NodeID
}

// ObserveMembership takes each membership that the leader of the group reports. A successful change forgets all failures.
func (f *FailedTargets) ObserveMembership(membership directory.Membership) {
	var joining []directory.NodeID
	if membership.IsChanging() && !membership.IsJoint() {
		joining = directory.ListNodes(membership.ListJoining())
	}
	for _, target := range f.joining {
		switch {
		case slices.Contains(joining, target):
		case membership.HasNode(target):
			f.failed = nil
		default:
			f.failed = append(slices.DeleteFunc(f.failed, func(node directory.NodeID) bool { return node == target }), target)
		}
	}
	f.joining = joining
}

// ListFailed returns the failed targets, the most recent last. The caller must not modify the result.
func (f *FailedTargets) ListFailed() []directory.NodeID { return f.failed }

// selectUntried returns those of candidates that have not failed, or else the one whose failure is oldest.
func (f *FailedTargets) selectUntried(candidates []*modelNode) []*modelNode {
	if len(f.failed) == 0 || len(candidates) == 0 {
		return candidates
	}
	getRank := func(node *modelNode) int { return slices.Index(f.failed, node.ID) }
	lowestRank := getRank(slices.MinFunc(candidates, func(left, right *modelNode) int { return getRank(left) - getRank(right) }))
	return slices.DeleteFunc(slices.Clone(candidates), func(node *modelNode) bool { return getRank(node) > lowestRank })
}

// hasFailed reports whether node is a failed target.
func (f *FailedTargets) hasFailed(node directory.NodeID) bool { return slices.Contains(f.failed, node) }

// observeTargets sets the failedTargets of cells, and forgets those of all other cells.
func (b *Balancer) observeTargets(cells []*modelCell) {
	previous := b.failedTargets
	b.failedTargets = make(map[directory.GroupID]FailedTargets)
	for _, cell := range cells {
		cell.failedTargets = previous[cell.ID]
		if cell.Leader != 0 {
			cell.failedTargets.ObserveMembership(cell.Membership)
		}
		if len(cell.failedTargets.joining)+len(cell.failedTargets.failed) > 0 {
			b.failedTargets[cell.ID] = cell.failedTargets
		}
	}
}
