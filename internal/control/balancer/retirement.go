package balancer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// retirementDelay is how long a drained node must be down to be retired without its confirmation.
const retirementDelay = 3 * time.Second

type retirementState struct {
	isRetiring bool
	// drainedVersions holds the version of the directory in which this leader first saw each node drained.
	drainedVersions map[directory.NodeID]uint64
}

// retireDrainedNodes ends the decommissioning of the nodes without replicas. Regions move replicas without the root,
// so the directory may lack any number of moves. A node that is up must therefore confirm that it has no replica.
// For a node that is down, the cells that may have moved to it must confirm that.
func (s *Service) retireDrainedNodes(cluster *directory.Directory, root directory.Membership) {
	var drained []directory.NodeID
	versions := make(map[directory.NodeID]uint64)
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; policy.IsDrained(cluster, node) && !hasReplicaUnderName(cluster, root, node.Name) {
			drained = append(drained, node.ID)
			versions[node.ID] = cmp.Or(s.drainedVersions[node.ID], cluster.Version)
		}
	}
	s.drainedVersions = versions
	if s.isRetiring || len(drained) == 0 {
		return
	}
	s.isRetiring = true
	// A node refuses its clients while its own directory shows it as drained, so it may then miss its retirement.
	s.collectReports(s.listConfirmingNodes(cluster, drained), callTimeout, func(reports reportTable) {
		index := slices.IndexFunc(drained, func(node directory.NodeID) bool {
			if received := reports[node]; received != nil {
				return received.IsDecommissioning && received.ReplicaCount == 0 &&
					received.DirectoryVersion >= versions[node]
			}
			return s.watchNode(node) >= retirementDelay && reports.confirmsDrain(cluster, node, versions[node])
		})
		if s.isRetiring = index >= 0; s.isRetiring {
			refusesClients := reports[drained[index]] != nil
			s.config.RetireNode(drained[index], refusesClients, func(error) { s.config.Loop.Post(func() { s.isRetiring = false }) })
		}
	})
}

// hasReplicaUnderName reports whether a group has a replica on a node with name, retired or not. A node that restarts
// with an empty disk passes its decommissioning to a new ID, while its replicas stay on the previous one.
func hasReplicaUnderName(cluster *directory.Directory, root directory.Membership, name string) bool {
	return slices.ContainsFunc(cluster.Nodes, func(node directory.Node) bool {
		return node.Name == name && (root.HasNode(node.ID) || cluster.HasReplicaOn(node.ID))
	})
}

// listConfirmingNodes returns the nodes whose reports can confirm that those of drained have no replicas.
func (s *Service) listConfirmingNodes(cluster *directory.Directory, drained []directory.NodeID) (nodes []directory.NodeID) {
	regions := make(map[string]bool)
	for _, node := range slices.DeleteFunc(slices.Clone(drained), s.config.Endpoint.IsLive) {
		regions[cluster.GetNode(node).Region] = true
		for _, cell := range listCandidateCells(cluster, node, s.config.Endpoint.IsLive) {
			for _, region := range cluster.ListRegions(cell.Membership.Voters) {
				regions[region] = true
			}
		}
	}
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; regions[node.Region] && !node.Retired || slices.Contains(drained, node.ID) {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// mayMoveTo reports whether a balancer may give one of nodes a replica of cell.
func mayMoveTo(cluster *directory.Directory, cell *directory.Cell, nodes []directory.NodeID) bool {
	regions := policy.ListRuleRegions(cluster.Rules, cell.Range.Start)
	regions = append(regions, cluster.ListRegions(cell.Membership.Voters)...)
	return slices.ContainsFunc(nodes, func(node directory.NodeID) bool { return slices.Contains(regions, cluster.GetNode(node).Region) })
}

// listCandidateCells returns the cells that may have moved to node. If no node of its region isReachable, those are
// all cells, because the other side of a partition may follow earlier rules.
func listCandidateCells(cluster *directory.Directory, node directory.NodeID, isReachable func(directory.NodeID) bool) (cells []*directory.Cell) {
	isCutOff := !slices.ContainsFunc(cluster.ListRegionNodes(cluster.GetNode(node).Region), isReachable)
	for index := range cluster.Cells {
		if cell := &cluster.Cells[index]; isCutOff || mayMoveTo(cluster, cell, []directory.NodeID{node}) {
			cells = append(cells, cell)
		}
	}
	return cells
}

// confirmsDrain reports whether no cell has a replica on node, or can add one. Every directory
// from minVersion on shows that node is being decommissioned.
func (t reportTable) confirmsDrain(cluster *directory.Directory, node directory.NodeID, minVersion uint64) bool {
	hasDirectory := func(voter directory.ReplicaID) bool {
		received := t[voter.GetNode()]
		return received != nil && cmp.Or(received.DirectoryVersion, minVersion) >= minVersion
	}
	leaders := t.indexLeaders()
	for _, cell := range listCandidateCells(cluster, node, func(other directory.NodeID) bool { return t[other] != nil }) {
		led, hasLeader := leaders[cell.ID]
		// Another end shows a split, whose child the directory lacks.
		isCurrent := hasLeader && led.Membership.Generation >= cell.Membership.Generation && bytes.Equal(led.Range.End, cell.Range.End)
		if !isCurrent || !led.Membership.HasQuorum(hasDirectory) || led.Membership.HasNode(node) {
			return false
		}
	}
	return true
}
