package gateway

import (
	"bytes"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// ListDirectRoutes returns routes in key order. They name the voters, or else a mirror, in the region of this node. If the
// nearest of those are on more than maxNodeCount nodes, and that is not 0, they name one paired node for each pool instead.
func (g *Gateway) ListDirectRoutes(maxNodeCount int) *cutlinev1.ListRoutesResponse {
	return listDirectRoutes(g.routes.Load().pairing, maxNodeCount, g.config.Endpoint.IsLive)
}

func listDirectRoutes(p *pairing, maxNodeCount int, isLive func(directory.NodeID) bool) *cutlinev1.ListRoutesResponse {
	current, local := p.cluster, p.self
	nearestNodes := make([]*directory.Node, len(current.Cells))
	distinctNodes := make(map[*directory.Node]bool)
	for index := range current.Cells {
		if nearestNodes[index] = findNearestReplica(current, &current.Cells[index], local, isLive); nearestNodes[index] != nil {
			distinctNodes[nearestNodes[index]] = true
		}
	}
	ownPools := p.candidatesByRegion[local.Region]
	// A client that sends no maxNodeCount would take a remote key with a route for a regional one.
	mayNamePools := maxNodeCount > 0 && len(ownPools) > 1
	response := &cutlinev1.ListRoutesResponse{NamesPools: mayNamePools && len(distinctNodes) > maxNodeCount}
	for index, nearest := range nearestNodes {
		cell := &current.Cells[index]
		route := &cutlinev1.KeyRoute{Start: cell.Range.Start, End: cell.Range.End}
		switch {
		case nearest == nil:
			remoteIndex := p.findPoolIndex(cell, cell.Region)
			if !mayNamePools || remoteIndex < 0 {
				continue
			}
			route.Endpoint = current.GetNode(ownPools[p.findEntryPoolIndex(remoteIndex)][0]).ClientAddress
			route.Remote = true
		case response.NamesPools:
			route.Endpoint = current.GetNode(ownPools[p.poolIndexes[nearest.ID]][0]).ClientAddress
		default:
			route.Endpoint = nearest.ClientAddress
			route.OtherEndpoints = listOtherEndpoints(current, cell, local, nearest)
		}
		response.Routes = appendRoute(response.Routes, route)
	}
	return response
}

// appendRoute extends the last of routes instead if added continues it.
func appendRoute(routes []*cutlinev1.KeyRoute, added *cutlinev1.KeyRoute) []*cutlinev1.KeyRoute {
	if len(routes) == 0 {
		return append(routes, added)
	}
	last := routes[len(routes)-1]
	hasSameNodes := last.Endpoint == added.Endpoint && slices.Equal(last.OtherEndpoints, added.OtherEndpoints)
	if !hasSameNodes || last.Remote != added.Remote || !bytes.Equal(last.End, added.Start) {
		return append(routes, added)
	}
	last.End = added.End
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
