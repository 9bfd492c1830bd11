package multiraft

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// InspectVoters returns the groups in which this node has a voter, and the nodes of their other voters that it does
// not reach. It is safe for concurrent use.
func (h *Host) InspectVoters() (votingGroups []directory.GroupID, downNodes []directory.NodeID) {
	var nodes []directory.NodeID
	for _, group := range h.ListGroups() {
		if voters := directory.ListNodes(group.GetMembership().ListVoters()); slices.Contains(voters, h.config.Endpoint.GetNodeID()) {
			votingGroups = append(votingGroups, group.GetID())
			nodes = append(nodes, voters...)
		}
	}
	slices.Sort(nodes)
	return votingGroups, slices.DeleteFunc(slices.Compact(nodes), h.config.Endpoint.IsLive)
}
