package gateway

import (
	"bytes"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// ListDirectRoutes names the voters, or else a mirror, in the region of this node for each cell, in key order.
func (g *Gateway) ListDirectRoutes() []*cutlinev1.KeyRoute {
	return listDirectRoutes(g.routes.Load().directory, g.self, g.config.Endpoint.IsLive)
}

func listDirectRoutes(
	current *directory.Directory, self directory.NodeID, isLive func(directory.NodeID) bool,
) (routes []*cutlinev1.KeyRoute) {
	local := current.GetNode(self)
	var last *cutlinev1.KeyRoute
	for index := range current.Cells {
		cell := &current.Cells[index]
		nearest := findNearestReplica(current, cell, local, isLive)
		if nearest == nil {
			continue
		}
		others := listOtherEndpoints(current, cell, local, nearest)
		isAdjacent := last != nil && bytes.Equal(last.End, cell.Range.Start)
		if isAdjacent && last.Endpoint == nearest.ClientAddress && slices.Equal(last.OtherEndpoints, others) {
			last.End = cell.Range.End
			continue
		}
		last = &cutlinev1.KeyRoute{Start: cell.Range.Start, End: cell.Range.End, Endpoint: nearest.ClientAddress, OtherEndpoints: others}
		routes = append(routes, last)
	}
	return routes
}

// listOtherEndpoints returns the addresses of the voters of cell in the region of local, other than nearest. Their zones
// have the same order for all cells, so a client needs connections to only one further zone. That order depends on
// local, so the clients of a slow node divide among the other zones.
func listOtherEndpoints(current *directory.Directory, cell *directory.Cell, local, nearest *directory.Node) (addresses []string) {
	var others []*directory.Node
	for _, voter := range cell.Membership.Voters {
		if node := current.GetNode(voter.GetNode()); node != nearest && node.Region == local.Region && !node.Retired {
			others = append(others, node)
		}
	}
	slices.SortStableFunc(others, func(left, right *directory.Node) int { return strings.Compare(left.Zone, right.Zone) })
	if local.ID%2 == 1 {
		slices.Reverse(others)
	}
	for _, node := range others {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

// findNearestReplica returns a replica of cell in the region of local, or nil. It prefers the zone of local. In a
// region of three zones each cell has a voter there, so a client needs connections to only a third of the nodes.
//
// Only a replica in another zone must be live. Clients bypass a node that is down by themselves, over one connection.
// The other replicas of its cells would need up to one for each node of the region.
func findNearestReplica(
	current *directory.Directory, cell *directory.Cell, local *directory.Node, isLive func(directory.NodeID) bool,
) *directory.Node {
	isUsable := func(id directory.NodeID) bool {
		node := current.GetNode(id)
		return node.Region == local.Region && !node.Retired && isLive(id)
	}
	nearest := findVoter(cell, 0, func(id directory.NodeID) bool {
		node := current.GetNode(id)
		return node.Region == local.Region && node.Zone == local.Zone && !node.Retired
	})
	if nearest == 0 {
		nearest = findVoter(cell, int(local.ID), isUsable)
	}
	if nearest == 0 {
		// A mirror answers the reads with bounds, and forwards the other operations as any node would.
		nearest = findMirror(cell, 0, isUsable)
	}
	return current.GetNode(nearest)
}
