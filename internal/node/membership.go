package node

import (
	"cmp"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
)

const membershipReportInterval = 500 * time.Millisecond

// reportMemberships tells the root of changes in the groups of this node,
// until the directory shows them. The splits of a cell come first, so that the directory
// never omits a node that holds a replica of a child.
func (n *Node) reportMemberships() {
	n.Recovery.ReportLosses()
	n.learnRootRecoveries()
	current := n.GetDirectory()
	now, unrecordedSince := n.clock.GetElapsed(), n.membershipUnrecordedSince
	n.membershipUnrecordedSince = make(map[directory.GroupID]time.Duration)
	var hints []gateway.Hint
	defer func() { n.Gateway.AddHints(hints) }()
	for _, group := range n.Host.ListGroups() {
		id, membership := group.GetID(), group.GetMembership()
		if id != directory.RootGroupID && membership.Generation > 1 && group.IsServing() {
			hints = append(hints, gateway.Hint{Start: n.Replicas.GetRange(id).Start, ID: id, Membership: membership})
		}
		if group.GetLeader() == 0 {
			// A replica whose known peers are all gone learns only from the directory.
			group.ObserveMembership(current.GetMembership(id))
		}
		if n.splitReports[id] != nil || membership.Generation == 1 || membership.IsJoint() ||
			membership.Generation <= n.getRecordedGeneration(current, id) {
			continue
		}
		n.membershipUnrecordedSince[id] = cmp.Or(unrecordedSince[id], now)
		isOverdue := now-n.membershipUnrecordedSince[id] >= followerReportDelay
		if n.reporting[id] || !group.IsLeader() && (!isOverdue || !canFollowerReport(current, group)) {
			continue
		}
		n.reporting[id] = true
		n.Root.UpdateMembership(id, membership, rootCallTimeout, func(error) {
			n.controlLoop.PostAfter(time.Second, func() { delete(n.reporting, id) })
		})
	}
}

// canFollowerReport reports whether group follows a leader of a cell and an epoch that current has.
func canFollowerReport(current *directory.Directory, group *multiraft.Group) bool {
	cell := current.FindCellByID(group.GetID())
	return cell != nil && group.GetLeader() != 0 && cell.Membership.GetEpoch() == group.GetMembership().GetEpoch()
}

// getRecordedGeneration returns the generation of the membership of a local group in current.
func (n *Node) getRecordedGeneration(current *directory.Directory, id directory.GroupID) uint32 {
	if cell := &current.Cells[current.FindCellIndex(n.Replicas.GetRange(id).Start)]; cell.ID == id {
		return cell.Membership.Generation
	}
	return current.GetMembership(id).Generation
}
