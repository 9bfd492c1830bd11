package recovery

import (
	"cmp"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/control/recovery/sources"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// lostCell is a cell without a majority.
type lostCell struct {
	*directory.Cell
	// source is a replica of the cell, or of an ancestor that has not applied the split. It is nil if there is neither.
	source *replicaReport
	// isDerived is set if source is a donor: it gives its keys to a new replica, and is not the source of its own cell.
	isDerived bool
	// keptParts is set if source only stands for those kept checkpoints.
	keptParts []keptPart
	// selection is the result for candidates, and hasRunningCopy is set if a replica is among those.
	candidates     *candidateSet
	selection      sources.Selection
	hasRunningCopy bool
	// err tells why the source cannot be selected yet.
	err error
}

// planCells adds the cells that overlap keys to planned, if they need a recovery or have had one.
func (s *survey) planCells(planned *plan, keys keyspace.Range, allowsEmpty bool) error {
	if !s.hasMajority(directory.RootGroupID, s.getNewestMembership(directory.RootGroupID, s.cluster.Root)) {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"no majority of the root answers; recover the root before any cell")
	}
	keys = s.addAbsorbedKeys(keys)
	lostCells, err := s.selectLostCells(keys)
	if err != nil {
		return err
	}
	// The cells that split off from one source start in its epoch, so the whole plan has one.
	var epoch directory.Epoch
	for _, lost := range lostCells {
		unused, err := s.findUnusedEpoch(lost.ID, lost.Membership.GetEpoch())
		if err != nil {
			return err
		}
		epoch = max(epoch, unused)
	}
	planned.hasLostCells = len(lostCells) > 0
	isListed := s.selectRecoveredCells(keys)
	for index := range s.cluster.Cells {
		cell := &s.cluster.Cells[index]
		described := &cutlinev1.GroupRecovery{Id: uint64(cell.ID), Start: cell.Range.Start, End: cell.Range.End}
		switch {
		case len(lostCells) > 0 && lostCells[0].Cell == cell:
			if s.needsVerifiedCheckpoints(&lostCells[0]) {
				planned.checkpointKeys = append(planned.checkpointKeys, cell.Range)
			}
			lostCells[0].describeCandidates(described)
			s.planCell(planned, described, lostCells[0], epoch, allowsEmpty && !s.hasKeysInLostChild(cell))
			if source := lostCells[0].source; source != nil && source.hasAssumedKeys {
				// It may hold the keys of the following cells.
				allowsEmpty = false
			}
			described.EarlierIntervals = convertIntervals(s.listLostIntervals(cell))
			lostCells = lostCells[1:]
		case isListed[cell.ID]:
			s.describeLastRecovery(described, cell)
		default:
			continue
		}
		planned.response.Groups = append(planned.response.Groups, described)
	}
	return nil
}

// needsVerifiedCheckpoints reports whether the plan of lost depends on checkpoints that may be corrupt. A node of release
// 0.5 lists only those that it verifies.
func (s *survey) needsVerifiedCheckpoints(lost *lostCell) bool {
	return !lost.hasRunningCopy || len(lost.keptParts) > 0 || len(lost.selection.UnknownForks) > 0 || lost.selection.Refusal != "" ||
		s.cluster.FeatureLevel < directory.FeatureLevelLineages
}

// selectLostCells returns the lost cells that overlap keys, in key order. A source drops the keys that it does not
// keep for a cell of the plan, so the result also has the other cells of those sources.
func (s *survey) selectLostCells(keys keyspace.Range) ([]lostCell, error) {
	var lostCells []lostCell
	isPlanned := make(map[directory.GroupID]bool)
	for index := range s.cluster.Cells {
		cell := &s.cluster.Cells[index]
		if !s.isLost(cell) {
			continue
		}
		lostCells = append(lostCells, s.selectCellSource(cell, lostCells))
		isPlanned[cell.ID] = cell.Range.Overlaps(keys)
	}
	for hasAdded := true; hasAdded; {
		s.planCellsOfSources(lostCells, isPlanned)
		var err error
		if hasAdded, err = s.planMergingCells(isPlanned); err != nil {
			return nil, err
		}
	}
	lostCells = slices.DeleteFunc(lostCells, func(lost lostCell) bool { return !isPlanned[lost.ID] })
	for _, lost := range lostCells {
		if (lost.source == nil || !lost.hasRunningCopy) && lost.err == nil {
			lost.err = s.checkLostSplitsAreKept(lost.Cell)
		}
		if err := cmp.Or(lost.err, s.checkSplitsAreRecorded(lost.Cell)); err != nil {
			return nil, err
		}
	}
	return lostCells, nil
}

// planCellsOfSources extends isPlanned to those of lostCells that depend on the source of a planned cell.
func (s *survey) planCellsOfSources(lostCells []lostCell, isPlanned map[directory.GroupID]bool) {
	isSelected := make(map[*replicaReport]bool)
	for _, lost := range lostCells {
		if lost.source != nil && isPlanned[lost.ID] {
			isSelected[s.findOrigin(lost.source)] = true
		}
	}
	for _, lost := range lostCells {
		// A donor precedes its cell. It stays on its node until that cell is recovered, even if it is fenced.
		hasFencedDonor := lost.isDerived && isPlanned[lost.source.Group]
		isPlanned[lost.ID] = isPlanned[lost.ID] || isSelected[s.findOrigin(lost.source)] || hasFencedDonor
	}
}

// findOrigin returns the replica whose checkpoint has the keys of source, which may be nil.
func (s *survey) findOrigin(source *replicaReport) *replicaReport {
	if source == nil || source.Ancestor == 0 {
		return source
	}
	return s.findReplica(source.Ancestor, source.ID.GetNode())
}

// isLost reports whether cell needs a new epoch.
func (s *survey) isLost(cell *directory.Cell) bool {
	membership := s.getNewestMembership(cell.ID, cell.Membership)
	if cell.Recovery == nil || !membership.IsEpochStart() {
		return !s.hasMajority(cell.ID, membership) || s.isBlockedByMerge(cell.ID) || s.isAbsorbedAfterLostMerge(cell)
	}
	// The last recovery is decided, and the question is whether its source can carry it out.
	node := cell.Recovery.SourceNode
	own := s.findReplica(cell.ID, node)
	if s.hasAcceptedCopies(cell.ID, membership) {
		return true
	}
	if own != nil && own.Membership.GetEpoch() == membership.GetEpoch() {
		return own.Data == multiraft.DataAbsent
	}
	if cell.Recovery.SourceCheckpoint != "" {
		return !s.canLoadCheckpoint(cell, own)
	}
	if cell.GetDonorID() != 0 {
		return !s.canDeriveSource(cell, own)
	}
	if cell.Recovery.SourceCell == 0 {
		return s.reports[node] == nil
	}
	source := s.findReplica(cell.Recovery.SourceCell, node)
	if source == nil || source.Data == multiraft.DataAbsent || source.IsCorrupt {
		return true
	}
	hasStarted := source.Membership.GetEpoch() >= membership.GetEpoch()
	if !hasStarted && s.hasAcceptedCopies(source.Group, s.cluster.GetMembership(source.Group)) {
		// That source repeats the split only in a further epoch.
		return true
	}
	return source.Data == multiraft.DataLoaded && !hasStarted &&
		!replica.MatchesRecovery(s.cluster, s.cluster.FindCellByID(source.Group), source.Keys, source.SplitCount)
}

// checkSplitsAreRecorded fails while a replica has applied a split of cell that the directory lacks. Its node
// reports that split within a second. The new epoch would otherwise fence the child, whose keys may be newer.
func (s *survey) checkSplitsAreRecorded(cell *directory.Cell) error {
	if s.hasLostMerge(cell.ID) && s.findNewestReplica(cell.ID).Keys.Includes(cell.Range) {
		return nil
	}
	for group, survivors := range s.replicas {
		for _, survivor := range survivors {
			isInspected := survivor.Data == multiraft.DataUnverified && !survivor.Keys.Equal(keyspace.Range{})
			isCurrent := (survivor.Data == multiraft.DataLoaded || isInspected) && group != directory.RootGroupID &&
				survivor.Membership.GetEpoch() >= cell.Membership.GetEpoch()
			if !isCurrent || !cell.Range.Contains(survivor.Keys.Start) {
				continue
			}
			isAhead := group == cell.ID && survivor.SplitCount > int(cell.Generation)
			if isAhead || group != cell.ID && s.hasMajority(group, survivor.Membership) {
				return newUnavailableError("the root has not recorded a split of cell %d yet", cell.ID)
			}
		}
	}
	return nil
}

// planCell adds the recovery of lost to planned, and completes described.
func (s *survey) planCell(
	planned *plan, described *cutlinev1.GroupRecovery, lost lostCell, epoch directory.Epoch, allowsEmpty bool,
) {
	membership := s.getNewestMembership(lost.ID, lost.Membership)
	planned.response.SilentNodes = append(planned.response.SilentNodes, s.listSilentCellHosts(lost.Cell, membership)...)
	recovery := state.CellRecovery{Cell: lost.ID, Recovery: directory.Recovery{SourceEnd: lost.Range.End}}
	var voter directory.ReplicaID
	switch source := lost.source; {
	case source == nil && !allowsEmpty:
		described.State = stateNoSource
		return
	case source == nil:
		voter = directory.NewReplicaID(s.selectEmptyNode(lost.Cell, len(planned.cells)), epoch.GetFirstGeneration())
		described.Empty = true
	case lost.isDerived:
		voter = directory.NewReplicaID(source.ID.GetNode(), epoch.GetFirstGeneration())
	case source.Group == lost.ID:
		voter = source.ID
		recovery.SplitCount = uint32(source.SplitCount + len(s.cluster.ListCellsInside(source.Keys)))
		recovery.Recovery.SourceEnd = source.Keys.End
	default:
		voter = directory.NewChildReplicaID(source.ID.GetNode())
	}
	if lost.source != nil {
		recovery.Recovery.SourceCell = lost.source.Group
		described.LostAfter = cmp.Or(lost.source.ResolvedRevision, lost.source.Position)
	}
	recovery.Recovery.LostThrough = s.boundLostRevisions(lost)
	for index, part := range lost.keptParts {
		if index == 0 {
			recovery.Recovery.SourceCheckpoint, described.LostAfter = part.Name, part.checkpoint.ResolvedRevision
		} else {
			recovery.Recovery.LaterParts = append(recovery.Recovery.LaterParts, part.CheckpointPart)
		}
		described.LostAfter = min(described.LostAfter, part.checkpoint.ResolvedRevision)
		recovery.Recovery.LostThrough = max(recovery.Recovery.LostThrough, part.checkpoint.Position+int64(len(lost.keptParts)))
	}
	recovery.Recovery.FailedRequests = s.listFailedRequests(planned, lost.Range, described.LostAfter)
	recovery.Recovery.MergePartner = s.findMergePartner(lost.ID)
	if s.cluster.FeatureLevel >= directory.FeatureLevelLineages {
		recordForks(&recovery, described, lost, epoch)
	}
	recovery.Membership = epoch.NewMembership(voter)
	recovery.Recovery.SourceNode = voter.GetNode()
	planned.cells = append(planned.cells, recovery)
	silentSources := s.listSilentSources(membership, lost.source)
	planned.response.SilentSources = append(planned.response.SilentSources, silentSources...)
	if lost.selection.Refusal != "" {
		described.State, described.LostAfter = stateNeedsSource, 0
		return
	}
	described.State = statePlanned
	described.Source = s.cluster.GetNode(voter.GetNode()).Name
}

// recordForks adds the fork of epoch to recovery, after those that it gives up. It extends the lost interval of recovery and
// of described to the writes of all those histories.
func recordForks(recovery *state.CellRecovery, described *cutlinev1.GroupRecovery, lost lostCell, epoch directory.Epoch) {
	if shared := lost.selection.SharedRevision; shared != 0 {
		recovery.Recovery.SharedRevision, described.LostAfter = shared, min(described.LostAfter, shared)
		for _, candidate := range lost.candidates.Candidates {
			recovery.Recovery.LostThrough = max(recovery.Recovery.LostThrough, candidate.Revision+1)
		}
	}
	recovery.Forks = append(slices.Clone(lost.selection.UnknownForks), directory.Fork{Epoch: epoch, Keys: lost.Range, LostAfter: described.LostAfter})
}

// selectEmptyNode returns the node on which cell starts again without keys. It prefers active nodes, and among
// them the region of the cell's rule. Consecutive values of rotation select different nodes.
func (s *survey) selectEmptyNode(cell *directory.Cell, rotation int) directory.NodeID {
	region := s.cluster.ResolveRule(cell.Range.Start).Region
	candidates := slices.Sorted(maps.Keys(s.reports))
	for _, isUnsuitable := range []func(directory.NodeID) bool{
		func(node directory.NodeID) bool { return !s.cluster.GetNode(node).IsActive() },
		func(node directory.NodeID) bool { return s.cluster.GetNode(node).Region != region },
	} {
		if suitable := slices.DeleteFunc(slices.Clone(candidates), isUnsuitable); len(suitable) > 0 {
			candidates = suitable
		}
	}
	return candidates[rotation%len(candidates)]
}
