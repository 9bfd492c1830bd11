package peer

import (
	"slices"
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/directory"
)

// The groups of a node may have been recovered while it was stopped. A reply that names no such recovery proves
// nothing by itself, because its sender may have been stopped too, as when two lost regions return together. A
// started node therefore knows all recoveries only once it has the directory that its replies name, and these come
//
//   - from a node of another region that knows all recoveries, or
//   - from the nodes of all root replicas, because each recovery needs one of them, and from another region.

// recoveryQueryTickCount is the number of ticks between two rounds of queries.
const recoveryQueryTickCount = 2

// recoveryKnowledge is written on Config.Loop.
type recoveryKnowledge struct {
	isComplete atomic.Bool
	// reportedVersion is the highest directory.Directory.RecoveryVersion of any reply.
	reportedVersion atomic.Uint64
	// hasRemoteReply is set by a reply from another region, and hasCompleteReply if its sender knew all recoveries.
	hasRemoteReply, hasCompleteReply bool
}

// recoveryQueryState belongs to one peer.
type recoveryQueryState struct {
	needsRecoveryReply, hasRecoveryReply atomic.Bool
}

// KnowsAllRecoveries reports whether the directory has every recovery that preceded the start of this node.
func (e *Endpoint) KnowsAllRecoveries() bool { return e.recoveries.isComplete.Load() }

// KnowsRecoveriesOf reports whether the directory has every recovery that the nodes of replicas knew at the start
// of this node. It queries those that have not replied, unless they are retired.
func (e *Endpoint) KnowsRecoveriesOf(replicas []directory.ReplicaID) bool {
	hasAllReplies := true
	for _, replica := range replicas {
		node := replica.GetNode()
		if node == e.config.Self || e.IsRetired(node) {
			continue
		}
		if queried := e.getPeer(node); !queried.hasRecoveryReply.Load() {
			queried.needsRecoveryReply.Store(true)
			hasAllReplies = false
		}
	}
	return hasAllReplies && e.hasReportedRecoveries()
}

func (e *Endpoint) hasReportedRecoveries() bool {
	return e.recoveries.reportedVersion.Load() <= e.directory.Load().Version
}

func (e *Endpoint) recordRecoveryReply(sender *peerState, recoveryVersion uint64, knowsAllRecoveries bool) {
	knowledge := &e.recoveries
	knowledge.reportedVersion.Store(max(knowledge.reportedVersion.Load(), recoveryVersion))
	sender.hasRecoveryReply.Store(true)
	if !e.IsRegional(sender.id) {
		knowledge.hasRemoteReply = true
		knowledge.hasCompleteReply = knowledge.hasCompleteReply || knowsAllRecoveries
	}
}

func (e *Endpoint) tickRecoveryQueries(peers []*peerState) {
	knowledge := &e.recoveries
	if e.KnowsAllRecoveries() || !e.IsDiskVerified() {
		return
	}
	cluster := e.directory.Load()
	ownRegion := cluster.GetNode(e.config.Self).Region
	remoteNodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node directory.Node) bool {
		return node.Region == ownRegion || node.Retired
	})
	hasRootReplies := e.KnowsRecoveriesOf(cluster.Root.ListReplicas())
	if hasRootReplies && (knowledge.hasRemoteReply || len(remoteNodes) == 0) ||
		knowledge.hasCompleteReply && e.hasReportedRecoveries() {
		knowledge.isComplete.Store(true)
		return
	}
	if e.tickCount%recoveryQueryTickCount != 0 {
		return
	}
	for _, queried := range peers {
		if queried.needsRecoveryReply.Swap(false) {
			e.sendStampQuery(queried.id)
		}
	}
	if len(remoteNodes) > 0 {
		round := e.tickCount/recoveryQueryTickCount + uint64(e.config.Self)
		e.sendStampQuery(remoteNodes[round%uint64(len(remoteNodes))].ID)
	}
}
