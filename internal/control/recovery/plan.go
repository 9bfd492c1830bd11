package recovery

import (
	"cmp"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/recovery/sources"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	statePlanned     = cutlinev1.RecoveryState_RECOVERY_STATE_PLANNED
	stateNoSource    = cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE
	stateNeedsSource = cutlinev1.RecoveryState_RECOVERY_STATE_NEEDS_SOURCE
	stateStarting    = cutlinev1.RecoveryState_RECOVERY_STATE_STARTING
	stateRecovered   = cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED
)

// plan holds the epochs that a command would start, and its response.
type plan struct {
	cells []state.CellRecovery
	// root is the first membership of a new epoch of the root, or nil.
	root     *directory.Membership
	response *cutlinev1.RecoverResponse
	// hasLostCells is set if the plan depends on the kept checkpoints. checkpointKeys has the range of each planned cell that
	// does not simply continue from a running replica.
	hasLostCells   bool
	checkpointKeys []keyspace.Range
}

func (p *plan) hasWork() bool { return len(p.cells) > 0 || p.root != nil }

// setForkID completes the forks that p adds.
func (p *plan) setForkID(id directory.ForkID) {
	for index := range p.cells {
		if planned := &p.cells[index]; len(planned.Forks) > 0 {
			planned.Recovery.ForkID = id
			planned.Forks[len(planned.Forks)-1].ID = id
		}
	}
}

// isRecordedIn reports whether cluster has the source of each cell of p. The root also reports success if it has
// recorded none, because another command has started the epoch of one.
func (p *plan) isRecordedIn(cluster *directory.Directory) bool {
	return !slices.ContainsFunc(p.cells, func(planned state.CellRecovery) bool {
		cell := cluster.FindCellByID(planned.Cell)
		return cell == nil || cell.Recovery == nil || cell.Membership.GetEpoch() != planned.Membership.GetEpoch() ||
			cell.Recovery.SourceNode != planned.Recovery.SourceNode || cell.Recovery.SourceCell != planned.Recovery.SourceCell
	})
}

// markStarting returns the response after the plan has been carried out.
func (p *plan) markStarting() *cutlinev1.RecoverResponse {
	for _, group := range p.response.Groups {
		if group.State == statePlanned {
			group.State = stateStarting
		}
	}
	return p.response
}

// planRecovery is a function of the survey and of request alone.
func (s *survey) planRecovery(request *cutlinev1.RecoverRequest) (*plan, error) {
	if err := s.checkSourceNames(request.Sources); err != nil {
		return nil, err
	}
	s.indexReplicas()
	s.sourceNames = request.Sources
	planned := &plan{response: new(cutlinev1.RecoverResponse)}
	var err error
	subject := "the root"
	if request.GetRoot() {
		err = s.planRoot(planned)
	} else {
		subject = fmt.Sprintf("each cell of prefix %q", request.GetPrefix())
		err = s.planCells(planned, keyspace.NewPrefixRange(request.GetPrefix()), request.AllowEmpty)
		s.listDecidedTransactions(planned.response)
	}
	if err == nil && len(planned.response.Groups) == 0 && !s.isLimitedToCopies {
		err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"a majority of %s answers, so there is nothing to recover", subject)
	}
	slices.Sort(planned.response.SilentNodes)
	planned.response.SilentNodes = slices.Compact(planned.response.SilentNodes)
	planned.response.SilentSources = slices.Compact(slices.Sorted(slices.Values(planned.response.SilentSources)))
	return planned, err
}

func (s *survey) planRoot(planned *plan) error {
	const id = directory.RootGroupID
	membership := s.getNewestMembership(id, s.cluster.Root)
	described := &cutlinev1.GroupRecovery{Id: uint64(id), State: stateStarting}
	if s.hasMajority(id, membership) {
		if membership.GetEpoch() == 0 {
			return nil
		}
		if s.cluster.Root.GetEpoch() == membership.GetEpoch() && s.hasStartedEpoch(id, membership) {
			s.describeRecovered(described, s.cluster.RootRecovery, s.cluster.LostCuts)
		}
		planned.response.Groups = append(planned.response.Groups, described)
		return nil
	}
	planned.response.Groups = append(planned.response.Groups, described)
	planned.response.SilentNodes = s.listSilentHosts(membership, func(*directory.Node) bool { return true })
	described.EarlierIntervals = convertIntervals(s.cluster.LostCuts)
	running, err := s.listUsableReplicas(id)
	if len(running) == 0 {
		described.State = stateNoSource
		return err
	}
	candidates := s.newCandidateSet(keyspace.Range{}, running)
	source := candidates.replicas[sources.Select(candidates.Request).Parts[0].Source]
	planned.response.SilentSources = s.listSilentSources(membership, source)
	undecidedEpoch := s.planUndecidedRoots(planned, membership)
	epoch, err := s.findUnusedEpoch(id, max(s.cluster.Root.GetEpoch(), undecidedEpoch))
	planned.root = new(epoch.NewMembership(source.ID))
	described.State = statePlanned
	described.Source = s.cluster.GetNode(source.ID.GetNode()).Name
	described.LostAfter = source.Position
	planned.response.PinLoss = s.planPinLoss(source, epoch)
	return err
}

// buildEpochDirectory returns the directory for the source of a new epoch of the root. It finalizes no rolling upgrade.
// Below directory.MinPeerFeatureLevel, the epoch could reuse the IDs of lost nodes and principals, and would get no cut
// offset. The handshake then admits no node of an earlier release, so the recovery enables the level of this one.
func (s *survey) buildEpochDirectory() *directory.Directory {
	if s.cluster.FeatureLevel >= directory.MinPeerFeatureLevel {
		return s.cluster
	}
	cluster := s.cluster.Clone()
	cluster.FeatureLevel = directory.SupportedFeatureLevel
	return cluster
}

// describeRecovered completes described. recovery is nil for a cell that has split off since, and if a recovery of
// the root has lost it.
func (s *survey) describeRecovered(
	described *cutlinev1.GroupRecovery, recovery *directory.Recovery, intervals []directory.LostInterval,
) {
	described.State = stateRecovered
	if recovery != nil {
		described.Source = s.cluster.GetNode(recovery.SourceNode).Name
	}
	if last := len(intervals) - 1; last >= 0 {
		messages := convertIntervals(intervals)
		described.LostAfter, described.LostThrough = messages[last].LostAfter, messages[last].LostThrough
		described.SourceRevision, described.KeysInDoubt = messages[last].SourceRevision, messages[last].KeysInDoubt
		described.EarlierIntervals = messages[:last]
	}
}

func convertIntervals(intervals []directory.LostInterval) (messages []*cutlinev1.RecoveryInterval) {
	for _, lost := range intervals {
		message := &cutlinev1.RecoveryInterval{LostAfter: lost.After, LostThrough: lost.Through}
		for _, keys := range lost.InDoubt {
			message.SourceRevision = lost.SourceRevision
			message.KeysInDoubt = append(message.KeysInDoubt, &cutlinev1.KeyRange{Start: keys.Start, End: keys.End})
		}
		messages = append(messages, message)
	}
	return messages
}

// hasStartedEpoch reports whether group has or has had a leader in the epoch of its newest membership.
func (s *survey) hasStartedEpoch(group directory.GroupID, membership directory.Membership) bool {
	return !membership.IsEpochStart() || s.findLedReplica(group, membership.GetEpoch()) != nil
}

// listSilentSources returns the silent nodes of membership, the newest of a group, if a recovery from source would
// drop their whole epoch. source may be nil. The operator may be repeating the command that started that epoch.
func (s *survey) listSilentSources(membership directory.Membership, source *replicaReport) []string {
	if membership.GetEpoch() == 0 || source != nil && source.Membership.GetEpoch() >= membership.GetEpoch() {
		return nil
	}
	return s.listSilentNodes(membership)
}

// getNewestMembership returns the newest of recorded and the memberships of the replicas and tombstones of group.
func (s *survey) getNewestMembership(group directory.GroupID, recorded directory.Membership) directory.Membership {
	if tombstone := s.tombstones[group]; tombstone.Generation > recorded.Generation {
		recorded = tombstone
	}
	for _, survivor := range s.replicas[group] {
		if survivor.Membership.Generation > recorded.Generation {
			recorded = survivor.Membership
		}
	}
	return recorded
}

// hasMajority reports whether group, whose newest membership is given, can elect a leader without a recovery.
func (s *survey) hasMajority(group directory.GroupID, membership directory.Membership) bool {
	if isCopied := s.hasAcceptedCopies(group, membership); isCopied || s.isLimitedToCopies {
		return !isCopied
	}
	hasLeftEpoch := func(voter directory.ReplicaID) bool {
		// No directory records an epoch of the root before its start, so nothing but another command completes it.
		found := s.findReplica(group, voter.GetNode())
		return group == directory.RootGroupID && found != nil &&
			(found.NewestEpoch > membership.GetEpoch() || s.awaitsUndecidedRoot(voter.GetNode(), membership))
	}
	canVote := func(voter directory.ReplicaID) bool {
		// A restored disk waits for every voter. A node that lacks the replica is about to apply a split, because
		// membership is at least as new as each tombstone.
		found := s.findReplica(group, voter.GetNode())
		isWaiting := found != nil && (found.NeedsAllVoters || found.Data == multiraft.DataUnverified)
		return s.reports[voter.GetNode()] != nil && !isWaiting && !hasLeftEpoch(voter)
	}
	canLead := func(voter directory.ReplicaID) bool {
		candidate := s.findReplica(group, voter.GetNode())
		if candidate == nil || !canVote(voter) {
			return canVote(voter)
		}
		canCampaign := candidate.supportsCandidate(candidate) && s.canObtainData(candidate, membership)
		return canCampaign && membership.HasQuorum(func(other directory.ReplicaID) bool {
			found := s.findReplica(group, other.GetNode())
			return canVote(other) && (found == nil || found.supportsCandidate(candidate))
		})
	}
	isSilent := func(voter directory.ReplicaID) bool { return s.reports[voter.GetNode()] == nil }
	voters := membership.ListVoters()
	if group == directory.RootGroupID && len(voters) > 1 && !slices.ContainsFunc(voters, s.mayGetClusterTime) {
		// No voter campaigns without that time.
		return false
	}
	if !slices.ContainsFunc(voters, isSilent) && !slices.ContainsFunc(voters, hasLeftEpoch) && !membership.HasQuorum(canVote) {
		// The whole cluster was restored, and its replicas are about to admit each other.
		return true
	}
	return membership.HasQuorum(canVote) && slices.ContainsFunc(voters, canLead)
}

// mayGetClusterTime reports whether the node of voter answers, and has a valid cluster time or a regional peer that
// can give it one.
func (s *survey) mayGetClusterTime(voter directory.ReplicaID) bool {
	node, report := voter.GetNode(), s.reports[voter.GetNode()]
	if report == nil {
		return false
	}
	isAnsweringPeer := func(peer directory.NodeID) bool { return peer != node && s.reports[peer] != nil }
	return report.ClusterTime != 0 ||
		slices.ContainsFunc(s.cluster.ListRegionNodes(s.cluster.GetNode(node).Region), isAnsweringPeer)
}

// supportsCandidate reports whether the log of candidate is recent enough for the vote of r.
func (r *replicaReport) supportsCandidate(candidate *replicaReport) bool {
	floorOrder := cmp.Or(cmp.Compare(candidate.LastTerm, r.FloorTerm), cmp.Compare(candidate.LastIndex, r.FloorIndex))
	return floorOrder >= 0 && compareLastEntries(candidate, r) >= 0
}

// canObtainData reports whether candidate has data, or can copy a checkpoint that its log continues.
func (s *survey) canObtainData(candidate *replicaReport, membership directory.Membership) bool {
	return slices.ContainsFunc(membership.ListVoters(), func(voter directory.ReplicaID) bool {
		holder := s.findReplica(candidate.Group, voter.GetNode())
		if holder == nil || holder.Data == multiraft.DataAbsent || holder.Data == multiraft.DataUnverified {
			return false
		}
		return holder == candidate || holder.CommitIndex >= candidate.BaseIndex
	})
}

// findReplica returns the replica of group on node, or nil.
func (s *survey) findReplica(group directory.GroupID, node directory.NodeID) *replicaReport {
	for _, survivor := range s.replicas[group] {
		if survivor.ID.GetNode() == node {
			return survivor
		}
	}
	return nil
}

// findLedReplica returns a replica of group that follows a leader in epoch, or nil.
func (s *survey) findLedReplica(group directory.GroupID, epoch directory.Epoch) *replicaReport {
	for _, survivor := range s.replicas[group] {
		if survivor.HasLeader && survivor.Data == multiraft.DataLoaded && survivor.Membership.GetEpoch() == epoch {
			return survivor
		}
	}
	return nil
}

// listUsableReplicas returns the replicas of group that can be its source. The group has no majority among the nodes
// that answer.
func (s *survey) listUsableReplicas(group directory.GroupID) (usable []*replicaReport, _ error) {
	for _, survivor := range s.replicas[group] {
		switch {
		case survivor.HasLeader && !s.isBlockedByMerge(group):
			// A leader without a majority steps down within two seconds, and the client tries again.
			return nil, newUnavailableError("the replica of group %d on node %s still has a leader",
				group, s.cluster.GetNode(survivor.ID.GetNode()).Name)
		case survivor.Data == multiraft.DataLoading || survivor.IsInspecting:
			return nil, s.newLoadingError(survivor)
		case survivor.Data != multiraft.DataAbsent && !survivor.IsCorrupt && !s.lacksKeys(survivor):
			usable = append(usable, survivor)
		}
	}
	return usable, nil
}

func compareLastEntries(left, right *replicaReport) int {
	return cmp.Or(cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastIndex, right.LastIndex))
}

const (
	// cellEpochsPerRootEpoch is the number of epochs of each cell that a recovery of the root leaves to its predecessor.
	cellEpochsPerRootEpoch = 32
	// maxReservedCellEpoch keeps the last epochs for use one by one, after 120 epochs of the root.
	maxReservedCellEpoch = 120 * cellEpochsPerRootEpoch
)

// findUnusedEpoch returns an epoch of group above recorded, and above all that its replicas have seen or reserved.
func (s *survey) findUnusedEpoch(group directory.GroupID, recorded directory.Epoch) (directory.Epoch, error) {
	used := max(recorded, s.getNewestMembership(group, directory.Membership{}).GetEpoch())
	for _, survivor := range s.replicas[group] {
		used = max(used, survivor.Membership.GetEpoch(), survivor.NewestEpoch, directory.GetTermEpoch(survivor.Term))
	}
	if group != directory.RootGroupID {
		// An earlier epoch of the root may have recovered the cell without the knowledge of any survivor.
		used = max(used, min(s.cluster.Root.GetEpoch()*cellEpochsPerRootEpoch, maxReservedCellEpoch))
	}
	if used >= directory.MaxEpoch {
		return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"group %d has used all %d epochs", group, used)
	}
	return used + 1, nil
}

func (s *survey) listSilentNodes(membership directory.Membership) (names []string) {
	for _, id := range directory.ListNodes(membership.ListReplicas()) {
		if node := s.cluster.GetNode(id); node != nil && s.reports[id] == nil {
			names = append(names, node.Name)
		}
	}
	return names
}
