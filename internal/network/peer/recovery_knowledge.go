package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// The groups of a node may have been recovered while it was stopped. A reply that names no such recovery proves
// nothing by itself, because its sender may have been stopped too, as when two lost regions return together. A
// started node therefore knows all recoveries only once it has the directory that its replies name, these include a
// majority of the root, which records the recoveries of cells, and one of these excludes a recovery of that root:
//
//   - The replies of all nodes that have or have had a root replica, and of each other region.
//   - The reply of a root replica that knows all recoveries.
//   - An operator.
//
// A sender knows only the recoveries before its own start, and may have been cut off since. Its reply therefore counts only
// for the groups with a replica on it, whose recovery needs its answer or the statement that it has stopped.
// A superseded root can give it a replica later, so a node that gets a replica of the root learns everything again.

// recoveryQueryTickCount is the number of ticks between two rounds of queries.
const recoveryQueryTickCount = 2

// recoveryKnowledge is written on Config.Loop.
type recoveryKnowledge struct {
	isComplete atomic.Bool
	// reportedVersion is the highest directory.Directory.RecoveryVersion of any reply.
	reportedVersion atomic.Uint64
	// reportedRootGeneration is the highest generation of the root membership of any reply.
	reportedRootGeneration atomic.Uint64
	// rootReplica is the directory.ReplicaID that this node has had in the root since it began to learn, or 0.
	rootReplica     atomic.Uint64
	isRootConfirmed atomic.Bool
	// rootRecoveryID is that of the directory at the last tick.
	rootRecoveryID directory.RecoveryID
	// The functions may be nil, and do not change after Start.
	getStoredVersion func() uint64
	encodePending    func() []byte
	adoptPending     func([]byte) bool
}

// recoveryQueryState belongs to one peer.
type recoveryQueryState struct {
	needsRecoveryReply, hasRecoveryReply atomic.Bool
	// hasCompleteReply is set by a reply whose sender knew all recoveries.
	hasCompleteReply atomic.Bool
	// hasRootReply is hasCompleteReply for a sender that has learned them as a replica of the root.
	hasRootReply atomic.Bool
	// lastQueryAt is the elapsed time of the last stamp query of the peer, or 0.
	lastQueryAt atomic.Int64
}

// ListStartingNodes returns the nodes whose stamp queries, which follow a start, have arrived after the elapsed time
// since. Any later query gets a reply with the result of a later call of encodePending.
func (e *Endpoint) ListStartingNodes(since time.Duration) (nodes []directory.NodeID) {
	since, cluster := max(0, since), e.directory.Load()
	for index := range cluster.Nodes {
		if node := cluster.Nodes[index].ID; node != e.config.Self && e.getPeer(node).lastQueryAt.Load() > int64(since) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// SetRecoverySource makes the replies of this node name the result of getVersion, the RecoveryVersion of a recovery
// that its directory may still lack. It must precede Start.
func (e *Endpoint) SetRecoverySource(getVersion func() uint64) {
	e.recoveries.getStoredVersion = getVersion
}

// SetPendingRecoveryHandlers makes the replies of this node carry the result of encodePending, which is empty unless the
// root may have recorded a recovery that the directory lacks. adoptPending receives such a result from a peer before its
// reply counts, and reports whether it is valid. Both run on any goroutine. The call must precede Start.
func (e *Endpoint) SetPendingRecoveryHandlers(encodePending func() []byte, adoptPending func([]byte) (isValid bool)) {
	e.recoveries.encodePending, e.recoveries.adoptPending = encodePending, adoptPending
}

// getRecoveryVersion returns the version of the last recovery of which this node knows.
func (e *Endpoint) getRecoveryVersion() uint64 {
	version := e.directory.Load().RecoveryVersion
	if getStoredVersion := e.recoveries.getStoredVersion; getStoredVersion != nil {
		version = max(version, getStoredVersion())
	}
	return version
}

// KnowsAllRecoveries reports whether the directory has every recovery that preceded the start of this node.
func (e *Endpoint) KnowsAllRecoveries() bool { return e.recoveries.isComplete.Load() }

// KnowsRecoveriesOf reports whether the directory has every recovery of the group with replicas that preceded the
// start of this node. It needs the reply of each replica, because any one may have been the source. It also needs those of a
// majority of the root, because a cell can be recovered without any of its replicas.
func (e *Endpoint) KnowsRecoveriesOf(replicas []directory.ReplicaID) bool {
	silentNodes := e.querySilentNodes(directory.ListNodes(replicas))
	return e.hasRootMajorityReplied(e.directory.Load()) && len(silentNodes) == 0 && e.hasReportedRecoveries()
}

// KnowsRootRecoveries reports whether the directory has every recovery of the root that preceded the start of this node.
// An operator excuses a silent node by decommissioning it.
func (e *Endpoint) KnowsRootRecoveries() bool {
	if e.recoveries.isRootConfirmed.Load() || e.KnowsAllRecoveries() {
		return true
	}
	cluster := e.directory.Load()
	hasRootReply := func(sender *peerState) bool { return sender.hasRootReply.Load() }
	hasReplies := e.hasReplyFrom(directory.ListNodes(cluster.Root.ListReplicas()), hasRootReply) && e.hasReportedRootGeneration(cluster) ||
		e.haveRootWitnessesReplied() && e.hasRootMajorityReplied(cluster)
	return hasReplies && e.hasReportedRecoveries()
}

// ConfirmRoot makes KnowsRootRecoveries true.
func (e *Endpoint) ConfirmRoot() { e.recoveries.isRootConfirmed.Store(true) }

// KnowsRecoveriesFromReplica is KnowsRecoveriesOf by the reply of one of replicas in another region that knows all recoveries.
func (e *Endpoint) KnowsRecoveriesFromReplica(replicas []directory.ReplicaID) bool {
	hasCompleteReply := func(sender *peerState) bool { return sender.hasCompleteReply.Load() }
	return e.hasReplyFrom(slices.DeleteFunc(directory.ListNodes(replicas), e.IsRegional), hasCompleteReply) && e.hasReportedRecoveries()
}

// HasLearnedAsRootReplica reports whether this node has a replica of the root, and its knowledge is not from before that.
// It must precede the query of that knowledge.
func (e *Endpoint) HasLearnedAsRootReplica() bool {
	replica := e.findRootReplica(e.directory.Load())
	return replica != 0 && uint64(replica) == e.recoveries.rootReplica.Load()
}

// findRootReplica returns that of this node, or 0.
func (e *Endpoint) findRootReplica(cluster *directory.Directory) directory.ReplicaID {
	for _, replica := range cluster.Root.ListReplicas() {
		if replica.GetNode() == e.config.Self {
			return replica
		}
	}
	return 0
}

// restartLearningAsRootReplica drops the knowledge if this node has a new replica of the root. An operator has selected
// the source of an epoch.
func (e *Endpoint) restartLearningAsRootReplica(cluster *directory.Directory, peers []*peerState) {
	knowledge, replica := &e.recoveries, uint64(e.findRootReplica(cluster))
	if replica != 0 && replica != knowledge.rootReplica.Load() && !cluster.Root.IsEpochStart() {
		for _, queried := range peers {
			queried.hasRecoveryReply.Store(false)
			queried.hasRootReply.Store(false)
		}
		knowledge.isRootConfirmed.Store(false)
		knowledge.isComplete.Store(false)
	}
	knowledge.rootReplica.Store(replica)
}

// dropRepliesOfOtherRoot repeats all queries if this node has just adopted a recovery of the root, and a reply has named a
// higher version. That reply may be from a diverged root, whose directory this node will never get.
func (e *Endpoint) dropRepliesOfOtherRoot(cluster *directory.Directory, peers []*peerState) {
	knowledge := &e.recoveries
	isAdopted := knowledge.rootRecoveryID != cluster.GetRootRecoveryID()
	knowledge.rootRecoveryID = cluster.GetRootRecoveryID()
	if !isAdopted || (e.hasReportedRecoveries() && e.hasReportedRootGeneration(cluster)) {
		return
	}
	for _, queried := range peers {
		queried.hasRecoveryReply.Store(false)
		queried.hasCompleteReply.Store(false)
		queried.hasRootReply.Store(false)
	}
	knowledge.reportedVersion.Store(0)
	knowledge.reportedRootGeneration.Store(0)
}

// hasReplyFrom reports whether hasReply holds for one of nodes, and otherwise schedules their queries.
func (e *Endpoint) hasReplyFrom(nodes []directory.NodeID, hasReply func(*peerState) bool) bool {
	for _, node := range nodes {
		if node == e.config.Self || e.IsRetired(node) {
			continue
		}
		queried := e.getPeer(node)
		if hasReply(queried) {
			return true
		}
		queried.needsRecoveryReply.Store(true)
	}
	return false
}

// ListSilentRootWitnesses returns the nodes whose replies KnowsRootRecoveries lacks, and schedules their queries.
func (e *Endpoint) ListSilentRootWitnesses() []directory.NodeID {
	return e.querySilentNodes(e.directory.Load().ListMissingRootWitnesses(e.hasReplied))
}

// haveRootWitnessesReplied is false while the directory is older than a reply, because it may then lack a root replica.
func (e *Endpoint) haveRootWitnessesReplied() bool {
	cluster := e.directory.Load()
	return len(e.ListSilentRootWitnesses()) == 0 && e.hasReportedRootGeneration(cluster)
}

func (e *Endpoint) hasReportedRootGeneration(cluster *directory.Directory) bool {
	return uint64(cluster.Root.Generation) >= e.recoveries.reportedRootGeneration.Load()
}

// recordRootGeneration must precede the recordRecoveryReply of the same reply.
func (e *Endpoint) recordRootGeneration(generation uint64) {
	e.recoveries.reportedRootGeneration.Store(max(e.recoveries.reportedRootGeneration.Load(), generation))
}

func (e *Endpoint) hasReplied(node directory.NodeID) bool {
	return node == e.config.Self || e.getPeer(node).hasRecoveryReply.Load()
}

// HaveAllRegionsReplied reports whether each region with an active node has sent a reply, and the directory has the
// recoveries that the replies name.
func (e *Endpoint) HaveAllRegionsReplied() bool {
	return len(e.directory.Load().ListMissingRegionWitnesses(e.hasReplied)) == 0 && e.hasReportedRecoveries()
}

func (e *Endpoint) hasRootMajorityReplied(cluster *directory.Directory) bool {
	silentNodes := e.querySilentNodes(directory.ListNodes(cluster.Root.ListVoters()))
	return cluster.Root.HasQuorum(func(voter directory.ReplicaID) bool {
		return !slices.Contains(silentNodes, voter.GetNode())
	})
}

// querySilentNodes returns those of nodes that are not retired and have not replied, and schedules their queries.
func (e *Endpoint) querySilentNodes(nodes []directory.NodeID) (silentNodes []directory.NodeID) {
	for _, node := range nodes {
		if node == e.config.Self || e.IsRetired(node) {
			continue
		}
		if queried := e.getPeer(node); !queried.hasRecoveryReply.Load() {
			queried.needsRecoveryReply.Store(true)
			silentNodes = append(silentNodes, node)
		}
	}
	return silentNodes
}

func (e *Endpoint) hasReportedRecoveries() bool {
	return e.recoveries.reportedVersion.Load() <= e.directory.Load().Version
}

func (e *Endpoint) recordRecoveryReply(sender *peerState, recoveryVersion uint64, knowsAllRecoveries, isRootReplica bool) {
	knowledge := &e.recoveries
	knowledge.reportedVersion.Store(max(knowledge.reportedVersion.Load(), recoveryVersion))
	sender.hasRecoveryReply.Store(true)
	if knowsAllRecoveries {
		sender.hasCompleteReply.Store(true)
	}
	if knowsAllRecoveries && isRootReplica {
		sender.hasRootReply.Store(true)
	}
}

func (e *Endpoint) tickRecoveryQueries(peers []*peerState) {
	knowledge, cluster := &e.recoveries, e.directory.Load()
	e.restartLearningAsRootReplica(cluster, peers)
	e.dropRepliesOfOtherRoot(cluster, peers)
	if e.KnowsAllRecoveries() || !e.IsDiskVerified() {
		return
	}
	ownRegion := cluster.GetNode(e.config.Self).Region
	remoteNodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node directory.Node) bool {
		return node.Region == ownRegion || node.Retired
	})
	if e.hasRootMajorityReplied(cluster) && e.KnowsRootRecoveries() && e.hasReportedRecoveries() {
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
