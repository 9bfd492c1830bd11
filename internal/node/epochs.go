package node

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/recovery"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root"
)

const epochCheckInterval = 200 * time.Millisecond

// epochState belongs to controlLoop.
type epochState struct {
	savedRecoveries
	// checkCount counts the runs of followRecoveries, which repeats for the replicas that load their data later.
	checkCount int
	// searchCount counts the nodes that searchRecoveredRoot has considered.
	searchCount int
	// rootEpoch is that of the last directory.
	rootEpoch directory.Epoch
	// pendingSources holds the cells whose source is being created.
	pendingSources map[directory.GroupID]bool
	// unloadedStarts holds the first keys that findOwnerOfUnloaded has read, and nil while it reads.
	unloadedStarts                                 map[directory.GroupID][]byte
	isPendingCheckScheduled, isPendingQueryRunning bool
	// The remaining fields are safe for concurrent use.
	pendingRecoveries                                    pendingRecoveries
	kept                                                 keptCheckpoints
	rootKnowledge                                        rootKnowledge
	isolationWarning, pendingWarning, pendingRootWarning sync.Once
}

// startRecoveryService must precede the start of the endpoint and of the host.
func (n *Node) startRecoveryService() {
	n.Recovery = recovery.New(recovery.Config{
		Endpoint: n.endpoint, Host: n.Host, Replicas: n.Replicas, Root: n.Root, Clock: n.clock,
		Random:       rand.New(rand.NewPCG(n.record.Starts[len(n.record.Starts)-1].StartID, uint64(n.endpoint.GetNodeID()))),
		Loop:         n.config.Executors.NewExecutor("epochs", 1),
		FeatureLevel: n.getSupportedFeatureLevel(),
		GetDirectory: n.GetDirectory, AcceptDirectory: n.acceptDirectory, GetLatestCut: n.rootService.GetLatestCut,
		GetSavedRecoveryVersion: n.getSavedRecoveryVersion, StorePending: n.storePendingRecovery, ListPending: n.listPendingRecoveries,
		PrepareEpoch: n.rootService.PrepareEpoch, InspectPins: n.InspectPins, KnowsRootRecoveries: n.knowsRecoveriesAsRootReplica,
		ListFailedRetries: n.Gateway.ListFailedRetries, ExportCheckpoint: n.exportKeptCheckpoint,
		InspectCheckpoints: n.inspectKeptCheckpoints, ListCorruptCheckpoints: n.listCorruptCheckpoints, ConfirmRoot: n.confirmRoot,
	})
	n.kept.worker = n.config.Executors.NewExecutor("kept", 1)
	n.kept.inspected, n.kept.isCorrupt = make(map[string]*recovery.KeptCheckpoint), make(map[string]bool)
	n.kept.divergedDiskIDs = slices.Clone(n.config.Disk.identity.DivergedDiskIDs)
	n.kept.exports, n.kept.verified = make(map[string]*cachedExport), make(map[string]error)
	n.startPendingRecoveries()
	n.peerRecoveryVersions = make(map[directory.NodeID]uint64)
	n.endpoint.SetRecoverySource(n.getRootRecoveryVersion)
	n.unloadedStarts = make(map[directory.GroupID][]byte)
	n.pendingSources = make(map[directory.GroupID]bool)
	n.followRecoveries(n.GetDirectory())
}

// Recover is recovery.Service.Recover.
func (n *Node) Recover(
	request *cutlinev1.RecoverRequest, timeout time.Duration, done func(*cutlinev1.RecoverResponse, error),
) {
	n.RecoverAs(0, request, timeout, done)
}

// RecoverAs is Recover, and names the principal with authorID in the audit log.
func (n *Node) RecoverAs(
	authorID uint32, request *cutlinev1.RecoverRequest, timeout time.Duration,
	done func(*cutlinev1.RecoverResponse, error),
) {
	n.Recovery.Recover(authorID, request, timeout, done)
}

// followRecoveries fences the replicas of earlier epochs than those in current, and starts the epochs whose source
// is on this node. The directory alone drives both, so a recovery ends even if its command or this node fails.
func (n *Node) followRecoveries(current *directory.Directory) {
	if current.RecoveryVersion == 0 {
		return
	}
	n.checkCount++
	if n.checkCount == 1 {
		executor.Repeat(n.controlLoop, epochCheckInterval, func() { n.followRecoveries(n.GetDirectory()) })
	}
	for index := range current.Cells {
		if cell := &current.Cells[index]; cell.Membership.GetEpoch() > 0 {
			n.followCellEpoch(current, cell)
		}
	}
	hasNewRoot := current.Root.GetEpoch() > n.rootEpoch
	n.rootEpoch = current.Root.GetEpoch()
	for _, group := range n.Host.ListGroups() {
		if group.GetID() == directory.RootGroupID {
			observeLaterEpoch(group, current.Root)
			if n.hasSoleVoter(current.Root) {
				n.clock.PermitStartAlone()
			}
			continue
		}
		n.fenceIfSplitIsLost(current, group)
		// The root may have lost splits that it had confirmed.
		if splits := n.Replicas.ListSplits(group.GetID()); hasNewRoot && len(splits) > 0 {
			delete(n.splitReports, group.GetID())
			n.handleSplits(splits)
		}
	}
}

// mayBeSuperseded is multiraft.Config.MayBeSuperseded.
func (n *Node) mayBeSuperseded(group *multiraft.Group, newest directory.Membership) bool {
	awaited := newest.ListReplicas()
	if group.GetID() == directory.RootGroupID {
		// A superseded root refuses changes instead (checkRootRecoveries).
		return false
	}
	if len(newest.ListMirrors()) == 0 && !newest.IsJoint() && n.GetDirectory().SpansRegions(newest.Voters) {
		// Like the root, a majority of such voters must restart without the region of the others.
		awaited = nil
	}
	// This includes a mirror that a move is promoting.
	hasMirrors := slices.ContainsFunc(awaited, func(replica directory.ReplicaID) bool {
		return n.GetDirectory().GetNode(replica.GetNode()) != nil && !n.endpoint.IsRegional(replica.GetNode())
	}) || len(newest.ListMirrors()) > 0
	// A recovery asks only for the replicas that the root has recorded.
	isUnrecorded := func(replica directory.ReplicaID) bool {
		return !n.GetDirectory().GetMembership(group.GetID()).Contains(replica)
	}
	// The endpoint gets each directory after the node, so it is asked first.
	knowsRecoveries := n.endpoint.KnowsAllRecoveries() ||
		hasMirrors && (n.endpoint.KnowsRecoveriesFromReplica(slices.DeleteFunc(slices.Clone(awaited), isUnrecorded)) ||
			n.endpoint.KnowsRecoveriesOf(awaited) && n.excludesRootInSilentRegion())
	current := n.GetDirectory()
	if knowsRecoveries && current.RecoveryVersion == 0 {
		return false
	}
	owner := n.findOwner(current, group.GetID())
	switch {
	case owner == nil && current.RecoveryVersion != 0:
		// This child gets its keys from its parent, and only they show whether a recovery has lost its split.
		return true
	case owner != nil && owner.Membership.GetEpoch() > newest.GetEpoch():
		return true
	case knowsRecoveries || group.IsAdmitted() || !hasMirrors:
		return false
	case owner != nil && len(current.ResolveRule(owner.Range.Start).Mirrors) == 0:
		// The operator has given up the mirrors.
		return false
	}
	// Each replica whose node is silent may have become the source of a later epoch.
	n.isolationWarning.Do(func() {
		n.config.Logger.Warn("mirrored cells wait for the nodes of their replicas and for one node of each region, " +
			"because they may have been recovered; if no `recover` has run on the silent nodes, confirm that with `cutline recover --root --stopped NODES`")
	})
	return true
}

// hasSoleVoter reports whether this node has the only voter of membership.
func (n *Node) hasSoleVoter(membership directory.Membership) bool {
	return len(membership.Voters) == 1 && membership.Voters[0].GetNode() == n.endpoint.GetNodeID()
}

func observeLaterEpoch(group *multiraft.Group, membership directory.Membership) {
	if membership.GetEpoch() > group.GetMembership().GetEpoch() {
		group.ObserveMembership(membership)
	}
}

func (n *Node) followCellEpoch(current *directory.Directory, cell *directory.Cell) {
	group := n.Host.GetGroup(cell.ID)
	isSourceNode := cell.Recovery != nil && cell.Recovery.SourceNode == n.endpoint.GetNodeID() &&
		cell.Membership.IsEpochStart()
	if n.hasSoleVoter(cell.Membership) {
		n.clock.PermitStartWithoutRegion()
	}
	switch {
	case group != nil && isSourceNode && group.GetMembership().GetEpoch() < cell.Membership.GetEpoch() &&
		n.isRecoverySaved(current):
		group.StartEpoch(cell.Membership, current, func() {})
	case group != nil:
		observeLaterEpoch(group, cell.Membership)
	case isSourceNode && n.isRecoverySaved(current):
		n.createSource(cell)
	}
}

// findOwner returns the cell of current that has the first key of the local replica with id. It is nil for
// a child that has no data, and that current lacks.
func (n *Node) findOwner(current *directory.Directory, id directory.GroupID) *directory.Cell {
	if start := n.Replicas.GetRange(id).Start; len(start) > 0 {
		return &current.Cells[current.FindCellIndex(start)]
	}
	return current.FindCellByID(id)
}

// fenceIfSplitIsLost fences group if it is the child of a split that a recovery of its parent has lost. The
// gateway routes nothing to such a child. The parent becomes a kept checkpoint too, because it cannot be a source.
func (n *Node) fenceIfSplitIsLost(current *directory.Directory, group *multiraft.Group) {
	owner := n.findOwner(current, group.GetID())
	if owner == nil {
		owner = n.findOwnerOfUnloaded(current, group)
	}
	switch {
	case owner == nil:
		// This replica knows neither its keys nor, after a restart, its peers. Those may be tombstones by now.
		group.QueryChildMembership(current.Nodes[n.checkCount%len(current.Nodes)].ID)
	case owner.ID != group.GetID():
		observeLaterEpoch(group, directory.Membership{Generation: owner.Membership.Generation})
	case n.isIncompleteSource(current, group):
		group.PreserveIfIncomplete(owner.Membership, func() bool { return n.isIncompleteSource(current, group) })
	}
}

// isIncompleteSource is directory.Directory.IsIncompleteSource for group.
func (n *Node) isIncompleteSource(current *directory.Directory, group *multiraft.Group) bool {
	id := group.GetID()
	return current.IsIncompleteSource(id, group.GetReplicaID(), group.GetStartedEpoch(), n.Replicas.GetRange(id), n.Replicas.ListSplits(id))
}

// planGrowth returns the voters that the group with id should have next after a recovery, or nil. A group that
// should span regions first gets directory.MinVoterCount voters in the region of its source, and is spread later.
func (n *Node) planGrowth(id directory.GroupID, current directory.Membership) []directory.NodeID {
	if current.GetEpoch() == 0 {
		return nil
	}
	cluster, voterCount := n.GetDirectory(), directory.MinVoterCount
	if id != directory.RootGroupID {
		// Voters in other regions are left to the balancer. More in this one could give it a majority.
		if cluster.SpansRegions(current.Voters) {
			return nil
		}
		if rule := cluster.ResolveRule(n.Replicas.GetRange(id).Start); !rule.SpansRegions() {
			voterCount = rule.ReplicaCount
		}
	}
	if len(current.Voters) >= voterCount {
		return nil
	}
	return policy.PlanGrowth(cluster, id, current, voterCount, func(node directory.NodeID) bool {
		return n.endpoint.IsResponsive(node) && !n.endpoint.IsPeerFull(node)
	})
}

// InspectPins is root.Service.InspectPins for the root replica of this node.
func (n *Node) InspectPins(done func(root.PinLog)) { n.rootService.InspectPins(done) }
