package node

import (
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

// getMinPeerFeatureLevel is lower than directory.MinPeerFeatureLevel only for a simulated node of an earlier release.
func (n *Node) getMinPeerFeatureLevel() directory.FeatureLevel {
	return min(n.getSupportedFeatureLevel(), directory.MinPeerFeatureLevel)
}

// reconcileFeatureLevel follows each sync with the root, on controlLoop. The next sync repeats a change that has failed.
func (n *Node) reconcileFeatureLevel(current *directory.Directory) {
	if current.FeatureLevel < n.getMinPeerFeatureLevel() {
		n.finalizeStoppedUpgrade()
	} else {
		n.advertiseFeatureLevel(current)
	}
}

// advertiseFeatureLevel tells the root which level this node supports, until the directory shows it. Once would not be
// enough: a delayed update of the previous process can be applied after that of this one.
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
		n.Root.UpdateFeatureLevel(update, rootCallTimeout, func(error) {})
	}
}

// finalizeStoppedUpgrade makes the root leader enable its own level in a cluster below directory.MinPeerFeatureLevel.
// The handshake admits no earlier release there, so nodes that are down can return only with this one. The cluster skips
// directory.MinPeerFeatureLevel, at which the handshake cannot tell release 0.4 from release 0.5.
func (n *Node) finalizeStoppedUpgrade() {
	if rootReplica := n.Host.GetGroup(directory.RootGroupID); rootReplica == nil || rootReplica.GetLeader() != n.endpoint.GetNodeID() {
		return
	}
	// A new leader may not yet have applied the end of the upgrade to release 0.5, and must not finalize a rolling one.
	n.fetchConfirmedDirectory(func(err error) {
		if err == nil && n.GetDirectory().FeatureLevel < n.getMinPeerFeatureLevel() {
			n.enableSupportedLevel(0, rootCallTimeout, func(*cutlinev1.UpgradeStatus, error) {})
		}
	})
}
