package node

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

func (n *Node) getSupportedFeatureLevel() directory.FeatureLevel {
	return directory.FeatureLevel(n.config.Identity.FeatureLevel)
}

// checkFeatureLevel fails if the logs of the cluster may hold entries that this node cannot apply.
func (n *Node) checkFeatureLevel(current *directory.Directory) error {
	return current.CheckFeatureLevel(n.config.Identity.Name, n.getSupportedFeatureLevel())
}

// advertiseFeatureLevel tells the root which level this node supports, until the directory shows it. It follows each sync
// with the root, on any goroutine. Once would not be enough: a delayed update of the previous process can be applied after
// that of this one.
func (n *Node) advertiseFeatureLevel(current *directory.Directory) {
	update := state.FeatureLevelUpdate{Node: n.endpoint.GetNodeID(), Level: n.getSupportedFeatureLevel()}
	if current.FeatureLevel <= directory.MaxAutomaticFeatureLevel {
		// A root replica of release 0.5 would enable any level that all nodes have advertised.
		update.Level = min(update.Level, directory.MaxAutomaticFeatureLevel)
	}
	self := current.GetNode(update.Node)
	// A recovered root relies on this node having adopted its epoch; see Directory.RetryBarrier.
	hasEpoch := current.Root.GetEpoch() == n.GetDirectory().Root.GetEpoch()
	if self != nil && hasEpoch && self.FeatureLevel != update.Level {
		// The next sync repeats an update that has failed.
		n.Root.UpdateFeatureLevel(update, rootCallTimeout, func(error) {})
	}
}

// endLegacyFeatureLevel makes the root leader advertise its own level for all other nodes, if the cluster is below
// Config.MinPeerFeatureLevel. The handshake then admits no node of an earlier release, so those that are down can return
// only with this one, and need not delay its level. It follows each sync with the root, on any goroutine.
func (n *Node) endLegacyFeatureLevel(current *directory.Directory) {
	rootReplica := n.Host.GetGroup(directory.RootGroupID)
	if current.FeatureLevel >= n.config.MinPeerFeatureLevel || rootReplica == nil || rootReplica.GetLeader() != n.endpoint.GetNodeID() {
		return
	}
	// The cluster must skip MinPeerFeatureLevel, at which the handshake admits earlier releases. Nodes with that level
	// are therefore updated first.
	level := min(n.getSupportedFeatureLevel(), directory.MaxAutomaticFeatureLevel)
	hasMinLevel := func(other directory.Node) bool { return other.FeatureLevel == n.config.MinPeerFeatureLevel }
	updatesOnlyMinLevel := slices.ContainsFunc(current.Nodes, hasMinLevel)
	for _, other := range current.Nodes {
		if other.FeatureLevel < level && (hasMinLevel(other) || !updatesOnlyMinLevel) {
			// The next sync repeats an update that has failed.
			n.Root.UpdateFeatureLevel(state.FeatureLevelUpdate{Node: other.ID, Level: level}, rootCallTimeout, func(error) {})
		}
	}
}

// requireFeatureLevel refuses a request for feature until the cluster has enabled level.
func (n *Node) requireFeatureLevel(level directory.FeatureLevel, feature string) error {
	if enabled := n.GetDirectory().FeatureLevel; enabled < level {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the cluster has feature level %d, and needs level %d for %s; upgrade all nodes, and run `cutline upgrade finalize`", enabled, level, feature)
	}
	return nil
}
