package gateway

import (
	"bytes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// ListDirectRoutes names one voter or mirror in the region of this node for each cell, in key order.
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
		switch {
		case nearest == nil:
		case last != nil && last.Endpoint == nearest.ClientAddress && bytes.Equal(last.End, cell.Range.Start):
			last.End = cell.Range.End
		default:
			last = &cutlinev1.KeyRoute{Start: cell.Range.Start, End: cell.Range.End, Endpoint: nearest.ClientAddress}
			routes = append(routes, last)
		}
	}
	return routes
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
