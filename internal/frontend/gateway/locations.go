package gateway

import (
	"iter"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// LocateCells divides keys at the cells, and names the nodes from which this one would fetch their pages.
// The response holds no key outside keys, for which the caller may have no grant.
func (g *Gateway) LocateCells(keys keyspace.Range, replicaName string) *cutlinev1.LocateCellsResponse {
	current := g.routes.Load().directory
	response := &cutlinev1.LocateCellsResponse{ClusterId: current.ClusterID}
	for cell := range iterateCells(current, keys) {
		location := &cutlinev1.CellLocation{End: keys.Intersect(cell.Range).End}
		if leader := current.GetNode(g.findProbableLeader(cell)); leader != nil {
			location.LeaderEndpoint = leader.ClientAddress
		}
		response.Cells = append(response.Cells, location)
		if g.isReadLocally(current, cell, replicaName) {
			continue
		}
		for _, source := range g.listDirectSources(current, cell, replicaName) {
			location.Endpoints = append(location.Endpoints, current.GetNode(source).ClientAddress)
		}
	}
	return response
}

// listDirectSources returns the nodes from which a client should read cell: the regional mirror, or else the healthy
// voters. Without either it returns the unhealthy replicas, because the client may reach a node that this one does not.
func (g *Gateway) listDirectSources(current *directory.Directory, cell *directory.Cell, replicaName string) []directory.NodeID {
	var healthyVoters, unhealthy []directory.NodeID
	regionalMirror := g.selectRegionalMirror(cell)
	for index, member := range slices.Concat(cell.Membership.Voters, cell.Membership.ListMirrors()) {
		switch node := current.GetNode(member.GetNode()); {
		case node.Retired || replicaName != "" && node.Name != replicaName:
		case !g.isHealthy(node.ID, cell.ID):
			unhealthy = append(unhealthy, node.ID)
		case node.ID == regionalMirror || replicaName != "":
			return []directory.NodeID{node.ID}
		case index < len(cell.Membership.Voters):
			healthyVoters = append(healthyVoters, node.ID)
		}
	}
	if len(healthyVoters) > 0 {
		return healthyVoters
	}
	return unhealthy
}

// findProbableLeader returns the leader that the local replica of cell follows, or else the voter to which
// leadership returns. It ignores the hint of the route, which only forwarded requests would keep current.
func (g *Gateway) findProbableLeader(cell *directory.Cell) directory.NodeID {
	if group := g.config.Host.GetGroup(cell.ID); group != nil && group.GetLeader() != 0 {
		return group.GetLeader()
	}
	return g.selectVoter(cell, 0)
}

// GetClusterID returns the ID of the cluster, which never changes.
func (g *Gateway) GetClusterID() string { return g.routes.Load().directory.ClusterID }

// GetRegion returns the region of this node.
func (g *Gateway) GetRegion() string { return g.routes.Load().directory.GetNode(g.self).Region }

// DescribeScan returns the ID of the cluster, and whether a scan of keys needs pages from other nodes.
func (g *Gateway) DescribeScan(keys keyspace.Range, replicaName string) (clusterID string, isRelayed bool) {
	current := g.routes.Load().directory
	for cell := range iterateCells(current, keys) {
		if !g.isReadLocally(current, cell, replicaName) {
			return current.ClusterID, true
		}
	}
	return current.ClusterID, false
}

func (g *Gateway) isReadLocally(current *directory.Directory, cell *directory.Cell, replicaName string) bool {
	if replicaName != "" {
		return current.GetNode(g.self).Name == replicaName
	}
	isSelf := func(node directory.NodeID) bool { return node == g.self }
	return findVoter(cell, 0, isSelf) != 0 || findMirror(cell, 0, isSelf) != 0
}

// iterateCells yields the cells that own a part of keys, in key order.
func iterateCells(current *directory.Directory, keys keyspace.Range) iter.Seq[*directory.Cell] {
	return func(yield func(*directory.Cell) bool) {
		for index := current.FindCellIndex(keys.Start); index < len(current.Cells); index++ {
			cell := &current.Cells[index]
			if keys.Intersect(cell.Range).IsEmpty() || !yield(cell) {
				return
			}
		}
	}
}
