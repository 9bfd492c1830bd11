package aggregator

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// candidateCount is the number of nodes that may aggregate for one group. A node that
// reaches none of them aggregates for itself.
const candidateCount = 4

// parents holds, for each tree, the aggregators of one group in order of preference.
type parents struct{ primary, standby []directory.NodeID }

// planTree returns the aggregators of the groups that contain self, from the lowest level
// to the whole region. A group has at most fanIn nodes, or groups of the level below. The
// result depends only on cluster, so nodes agree on it without messages.
func planTree(cluster *directory.Directory, self directory.NodeID, fanIn int) (levels []parents) {
	node := cluster.GetNode(self)
	if node == nil || node.Retired {
		return nil
	}
	nodes := cluster.ListRegionNodes(node.Region)
	// groups[i] is the group of nodes[i] at the current level.
	groups, ownIndex := make([]int, len(nodes)), slices.Index(nodes, self)
	for index := range groups {
		groups[index] = index
	}
	for childCount := len(nodes); childCount > 1; {
		groupCount := (childCount + fanIn - 1) / fanIn
		for index := range groups {
			groups[index] = groups[index] * groupCount / childCount
		}
		start, _ := slices.BinarySearch(groups, groups[ownIndex])
		end, _ := slices.BinarySearch(groups, groups[ownIndex]+1)
		levels, childCount = append(levels, selectParents(cluster, nodes[start:end], len(levels))), groupCount
	}
	return levels
}

// selectParents orders members. Root replicas come last, which keeps node reports away from
// the root leader. Each level and each tree starts at another node, and the standby starts
// in another zone.
func selectParents(cluster *directory.Directory, members []directory.NodeID, level int) parents {
	others := slices.DeleteFunc(slices.Clone(members), cluster.Root.HasNode)
	var replicas []directory.NodeID
	for _, replica := range cluster.Root.ListReplicas() {
		if slices.Contains(members, replica.GetNode()) {
			replicas = append(replicas, replica.GetNode())
		}
	}
	orderCandidates := func() []directory.NodeID {
		offset := level % max(1, len(others))
		return slices.Concat(others[offset:], others[:offset], replicas)
	}
	primary := orderCandidates()
	slices.Reverse(others)
	standby := orderCandidates()
	if index := slices.IndexFunc(standby, func(node directory.NodeID) bool {
		return cluster.GetNode(node).Zone != cluster.GetNode(primary[0]).Zone
	}); index > 0 {
		standby[0], standby[index] = standby[index], standby[0]
	}
	count := min(candidateCount, len(members))
	return parents{primary: primary[:count], standby: standby[:count]}
}

// ListSources returns the nodes from which self receives what the root sends down the primary tree, in order of
// preference. A root replica follows them. isTop reports whether self may aggregate for its whole region, or has a
// root replica. A fanIn of 0 selects the default.
//
// Each source is a candidate of a higher level than self, or an earlier candidate of the same level. Nodes with the
// same directory therefore form no cycle, whichever peers each of them considers live.
func ListSources(
	cluster *directory.Directory, self directory.NodeID, fanIn int,
) (sources []directory.NodeID, isTop bool) {
	if cluster.Root.HasNode(self) {
		return nil, true
	}
	for _, level := range planTree(cluster, self, cmp.Or(fanIn, defaultFanIn)) {
		ownIndex := slices.Index(level.primary, self)
		isTop = ownIndex >= 0
		if isTop {
			sources = slices.Clone(level.primary[:ownIndex])
		} else {
			sources = append(sources, level.primary...)
		}
	}
	return slices.DeleteFunc(sources, cluster.Root.HasNode), isTop
}

// CarriesCuts reports whether node has a root replica, or may aggregate for other nodes at the default fan-in.
func CarriesCuts(cluster *directory.Directory, node directory.NodeID) bool {
	isCandidate := func(level parents) bool {
		return slices.Contains(level.primary, node) || slices.Contains(level.standby, node)
	}
	return cluster.Root.HasNode(node) || slices.ContainsFunc(planTree(cluster, node, defaultFanIn), isCandidate)
}
