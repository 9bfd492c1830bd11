package policy

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// NodeUpdate starts or cancels the decommissioning of the node with Name.
type NodeUpdate struct {
	Name     string `json:"name"`
	IsCancel bool   `json:"is_cancel,omitempty"`
	// ChecksMirrors needs directory.FeatureLevelStrictApply.
	ChecksMirrors bool `json:"checks_mirrors,omitempty"`
}

// UpdateNodes returns the nodes of cluster after update. Its errors are *cutlinev1.Error
// values. It refuses to leave a rule without enough zones or, with update.ChecksMirrors, without a node in a mirror region.
func UpdateNodes(cluster *directory.Directory, update NodeUpdate) ([]directory.Node, error) {
	found := cluster.FindNodeByName(update.Name)
	if found == nil {
		if !update.IsCancel && slices.ContainsFunc(cluster.Nodes, func(node directory.Node) bool { return node.Name == update.Name }) {
			return cluster.Nodes, nil
		}
		return nil, NewUnknownNodeError(update.Name)
	}
	updated := cluster.Clone()
	updated.GetNode(found.ID).Decommissioning = !update.IsCancel
	nodes := updated.Nodes
	for _, rule := range cluster.Rules {
		if update.ChecksMirrors && slices.Contains(rule.Mirrors, found.Region) && !hasActiveNode(nodes, found.Region) {
			return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
				"without node %q, the mirror region %q of prefix %q has no node; first add a node there, or change the mirrors of the prefix",
				update.Name, found.Region, rule.Prefix)
		}
		if !update.IsCancel {
			if err := validateZones(cluster.ResolveRule(rule.Prefix), found.Region, nodes); err != nil {
				return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
					"without node %q, %v; first add a node in zone %q, or move the prefix to another region", update.Name, err, found.Zone)
			}
		}
	}
	return nodes, nil
}

func hasActiveNode(nodes []directory.Node, region string) bool {
	return slices.ContainsFunc(nodes, func(node directory.Node) bool { return node.Region == region && node.IsActive() })
}

// NewUnknownNodeError returns the NOT_FOUND error for the name of a node.
func NewUnknownNodeError(name string) error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "the cluster has no node %q", name)
}

// IsDrained reports whether node is being decommissioned, and no group of cluster has it.
func IsDrained(cluster *directory.Directory, node *directory.Node) bool {
	return node != nil && node.Decommissioning && !node.Retired && !cluster.HasReplicaOn(node.ID)
}

// ConfirmStop clears directory.Node.IsStopUnconfirmed in each of nodes with name. It fails unless one of those is retired.
// It omits those that were retired after maxVersion, unless that is nil. Its errors are *cutlinev1.Error values.
func ConfirmStop(nodes []directory.Node, name string, maxVersion *uint64) error {
	err := NewUnknownNodeError(name)
	if slices.ContainsFunc(nodes, func(node directory.Node) bool { return node.Name == name }) {
		err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "node %q has not left the cluster; decommission it first", name)
	}
	for index := range nodes {
		if node := &nodes[index]; node.Name == name && node.Retired {
			err = nil
			if maxVersion == nil || node.RetiredVersion <= *maxVersion {
				node.IsStopUnconfirmed = false
			}
		}
	}
	return err
}

// ListUnconfirmedStops returns the sorted names of the nodes that have left cluster, and may still run without knowing that.
func ListUnconfirmedStops(cluster *directory.Directory) (names []string) {
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; node.IsStopUnconfirmed && !MayServe(cluster, node) {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
