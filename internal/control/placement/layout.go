// Package placement decides which nodes hold the replicas of each group. Its
// functions are deterministic and perform no I/O.
//
// The voters of a cell are in distinct zones of the regions that its rule names.
package placement

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/location"
	"github.com/muralto/cutline/internal/policy"
)

// Layout describes the initial cells of a cluster.
type Layout struct {
	// Rules includes one with the empty prefix. Each cell starts in one region, and the balancer applies VoterRegions.
	Rules []directory.Rule
	// SplitKeys are cell boundaries in addition to those that Rules need.
	SplitKeys [][]byte
	Retention time.Duration
	// PoolSize replaces DefaultPoolSize in tests, unless it is 0.
	PoolSize int
}

// BuildDirectory returns the initial directory of a cluster. The result does not
// depend on the order of nodes. Its errors have the code INVALID.
func BuildDirectory(clusterID string, nodes []*cutlinev1.NodeIdentity, layout Layout) (*directory.Directory, error) {
	if clusterID == "" {
		return nil, newInvalid("the cluster ID is empty")
	}
	if layout.Retention <= 0 {
		return nil, newInvalid("retention is %v; it must be positive", layout.Retention)
	}
	members, err := buildNodes(nodes)
	if err != nil {
		return nil, err
	}
	if err := policy.ValidateRules(layout.Rules, members); err != nil {
		return nil, err
	}
	initial := &directory.Directory{
		ClusterID: clusterID, Version: directory.InitialVersion, Nodes: members,
		Root: placeRoot(members), Rules: slices.Clone(layout.Rules), Retention: layout.Retention,
	}
	initial.FeatureLevel = initial.FindCommonFeatureLevel()
	if initial.FeatureLevel >= directory.FeatureLevelNodePools {
		assignInitialPools(members, layout.Rules, cmp.Or(layout.PoolSize, DefaultPoolSize))
	}
	initial.Cells, err = buildCells(layout, members)
	if err != nil {
		return nil, err
	}
	return initial, nil
}

// buildNodes validates identities, and assigns node IDs in the order of names.
func buildNodes(identities []*cutlinev1.NodeIdentity) ([]directory.Node, error) {
	sorted := slices.SortedStableFunc(slices.Values(identities), func(left, right *cutlinev1.NodeIdentity) int {
		return cmp.Compare(left.GetName(), right.GetName())
	})
	type attribute struct{ kind, value string }
	owners := make(map[attribute]string)
	var locations location.Set
	nodes := make([]directory.Node, len(sorted))
	for index, identity := range sorted {
		node := directory.Node{
			ID: directory.NodeID(index + 1), DiskID: identity.GetDiskId(), Name: identity.GetName(),
			Region: identity.GetRegion(), Zone: identity.GetZone(),
			PeerAddress: identity.GetPeerAddress(), ClientAddress: identity.GetClientAddress(),
			FeatureLevel: directory.FeatureLevel(identity.GetFeatureLevel()),
		}
		if node.Region == "" || node.Zone == "" {
			return nil, newInvalid("node %q has region %q and zone %q; both are required", node.Name, node.Region, node.Zone)
		}
		if err := locations.AddZone(node.Region, node.Zone); err != nil {
			return nil, newInvalid("node %q: %v; restart it with the same spelling, or with a distinct name", node.Name, err)
		}
		for _, unique := range []attribute{
			{"name", node.Name}, {"disk ID", node.DiskID}, {"address", node.PeerAddress}, {"address", node.ClientAddress},
		} {
			if unique.value == "" {
				return nil, newInvalid("node %q has an empty %s", node.Name, unique.kind)
			}
			if owner, found := owners[unique]; found {
				return nil, newInvalid("nodes %q and %q have the same %s %q", owner, node.Name, unique.kind, unique.value)
			}
			owners[unique] = node.Name
		}
		nodes[index] = node
	}
	return nodes, nil
}

func buildCells(layout Layout, nodes []directory.Node) ([]directory.Cell, error) {
	starts := policy.ListRuleBoundaries(layout.Rules)
	for _, key := range layout.SplitKeys {
		if err := cutlinev1.ValidateBounds(key); err != nil {
			return nil, err
		}
		starts = append(starts, bytes.Clone(key))
	}
	starts = policy.SortKeys(starts)
	type allocationTarget struct {
		region       string
		replicaCount int
	}
	allocators := make(map[allocationTarget]regionAllocator)
	cells := make([]directory.Cell, len(starts))
	for index, start := range starts {
		rule := directory.ResolveRule(layout.Rules, start)
		target := allocationTarget{region: rule.Region, replicaCount: rule.ReplicaCount}
		if allocators[target] == nil {
			allocators[target] = newRegionAllocator(filterByRegion(nodes, target.region), target.replicaCount)
		}
		cells[index] = directory.Cell{
			ID: directory.FirstCellID + directory.GroupID(index), Range: keyspace.Range{Start: start},
			Region: target.region, Membership: allocators[target].addCell(),
		}
		if index > 0 {
			cells[index-1].Range.End = start
		}
	}
	return cells, nil
}

func filterByRegion(nodes []directory.Node, region string) []directory.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node directory.Node) bool { return node.Region != region })
}

func newMembership(voters, learners []directory.NodeID) directory.Membership {
	const generation = 1
	convertNodes := func(nodes []directory.NodeID) (replicas []directory.ReplicaID) {
		for _, node := range nodes {
			replicas = append(replicas, directory.NewReplicaID(node, generation))
		}
		return replicas
	}
	return directory.Membership{Generation: generation, Voters: convertNodes(voters), Learners: convertNodes(learners)}
}

func newInvalid(format string, arguments ...any) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
