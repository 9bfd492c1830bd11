package node

import (
	"strings"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// A majority of the root that restarts in isolation may have been recovered elsewhere. It must still seal cuts and
// repair itself, because the silent nodes may be lost, but the recovered root would drop the changes of its users.

const rootEpochQueryInterval = 100 * time.Millisecond

// rootKnowledge is safe for concurrent use.
type rootKnowledge struct {
	// nextQueryAt is an elapsed time.
	nextQueryAt atomic.Int64
}

// knowsRootRecoveries reports whether the directory has each recovery of the root that preceded the start of this node.
func (n *Node) knowsRootRecoveries() bool {
	// A reply adds its pending recoveries before it counts.
	return n.endpoint.KnowsRootRecoveries() && !n.isRecoveryPending(directory.RootGroupID, n.getRootEpoch())
}

// knowsRecoveriesAsRootReplica is recovery.Config.KnowsRootRecoveries. It also excludes the recoveries since the start.
func (n *Node) knowsRecoveriesAsRootReplica() bool {
	return n.endpoint.HasLearnedAsRootReplica() && n.knowsRootRecoveries()
}

// confirmRoot is recovery.Config.ConfirmRoot.
func (n *Node) confirmRoot() { n.endpoint.ConfirmRoot() }

// excludesRootInSilentRegion reports whether no silent region can have recovered the root. That root could have
// recovered a cell without any of its replicas, and the majority of the earlier root would know of neither.
func (n *Node) excludesRootInSilentRegion() bool {
	if n.endpoint.HaveAllRegionsReplied() || n.knowsRootRecoveries() {
		return true
	}
	n.queryRootEpoch(n.getRootEpoch())
	return false
}

func (n *Node) getRootEpoch() directory.Epoch {
	epoch := n.GetDirectory().Root.GetEpoch()
	if group := n.Host.GetGroup(directory.RootGroupID); group != nil {
		epoch = max(epoch, group.GetMembership().GetEpoch())
	}
	return epoch
}

// checkRootRecoveries is root.Config.CheckRecoveries.
func (n *Node) checkRootRecoveries(epoch directory.Epoch) *cutlinev1.Error {
	refusal := n.buildRootRefusal(epoch)
	if refusal != nil {
		n.queryRootEpoch(epoch)
	}
	return refusal
}

func (n *Node) describeUnconfirmedRoot() string {
	if group := n.Host.GetGroup(directory.RootGroupID); group != nil && group.GetLeader() == n.endpoint.GetNodeID() {
		if refusal := n.buildRootRefusal(group.GetMembership().GetEpoch()); refusal != nil {
			return "reports that " + refusal.Message
		}
	}
	return ""
}

// buildRootRefusal returns nil unless a recovery may have superseded epoch.
func (n *Node) buildRootRefusal(epoch directory.Epoch) *cutlinev1.Error {
	if n.knowsRecoveriesAsRootReplica() && n.GetDirectory().Root.GetEpoch() <= epoch {
		return nil
	}
	const format = "the root accepts no change of pins, rules, grants or namespaces, because it may have been recovered before node %s has started"
	var silentNames []string
	for _, id := range n.endpoint.ListSilentRootWitnesses() {
		if silent := n.GetDirectory().GetNode(id); silent != nil {
			silentNames = append(silentNames, silent.Name)
		}
	}
	if len(silentNames) == 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, n.config.Identity.Name)
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		format+"; connect the silent nodes, or, if no `recover --root` has run on them, confirm that with `cutline recover --root --stopped %s`",
		n.config.Identity.Name, strings.Join(silentNames, ","))
}

// learnRootRecoveries gets the knowledge after a start, while other root replicas still have it. It runs on controlLoop.
func (n *Node) learnRootRecoveries() {
	if group := n.Host.GetGroup(directory.RootGroupID); group != nil && group.IsAdmitted() && !n.knowsRootRecoveries() {
		n.queryRootEpoch(group.GetMembership().GetEpoch())
	}
}

// queryRootEpoch asks the other root replicas to confirm epoch, so that a restart of one node at a time keeps the knowledge.
func (n *Node) queryRootEpoch(epoch directory.Epoch) {
	now, knowledge := int64(n.clock.GetElapsed()), &n.rootKnowledge
	dueAt := knowledge.nextQueryAt.Load()
	if now < dueAt || !knowledge.nextQueryAt.CompareAndSwap(dueAt, now+int64(rootEpochQueryInterval)) {
		return
	}
	for _, other := range directory.ListNodes(n.GetDirectory().Root.ListReplicas()) {
		if other != n.endpoint.GetNodeID() {
			n.Recovery.ConfirmRootEpoch(other, epoch, n.confirmRoot)
		}
	}
}
