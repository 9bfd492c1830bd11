package simulation

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/root/state"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// epochLog is what a referenceLog needs for recoveries. Each epoch of a group has its own log, which starts with a
// copy of what its source had committed.
type epochLog struct {
	// proposals holds the data of each entry, if Config.HasRecoveries is set.
	proposals [][]byte
	// newCell returns the cell before its first entry.
	newCell func() *cell.Cell
	// earlier is the log that this one has replaced, or nil.
	earlier *referenceLog
	// startTerm is the term in which the source of a recovery applies the entries that it had not known as committed.
	startTerm uint64
	// isEmptyStart marks an epoch that has started without the log of the earlier one.
	isEmptyStart bool
	// ruleRegionCount is the number of regions that the rule named at the proposal of the last change of membership.
	ruleRegionCount int
	// isLost marks a child whose split a recovery has lost.
	isLost bool
	// isRecovered is the last result of hasRecoveredKeys.
	isRecovered bool
}

func (l *referenceLog) getEpoch() directory.Epoch { return l.memberships[0].GetEpoch() }

// findEpoch returns the newest log of the group whose epoch is at most epoch, or the oldest one.
func (l *referenceLog) findEpoch(epoch directory.Epoch) *referenceLog {
	for l.getEpoch() > epoch && l.earlier != nil {
		l = l.earlier
	}
	return l
}

func (i *invariants) newEmptyLog(keys keyspace.Range, membership directory.Membership) *referenceLog {
	log := &referenceLog{memberships: []directory.Membership{membership}}
	log.newCell = func() *cell.Cell {
		empty, err := cell.Restore((&cell.State{Range: keys}).Encode(), 0, new(arena.Arena))
		i.cluster.requireSuccess(err)
		return empty
	}
	log.cell = log.newCell()
	return log
}

// derivedReplica identifies the source that a donor on node has given its keys in epoch.
type derivedReplica struct {
	group directory.GroupID
	node  directory.NodeID
	epoch directory.Epoch
}

// recordDerivation computes the first state of the source of group from the reference log of donor.
func (i *invariants) recordDerivation(group directory.GroupID, donor *multiraft.Group, request multiraft.Derivation) {
	donorLog := i.groups[donor.GetID()].findEpoch(donor.GetMembership().GetEpoch())
	log := &referenceLog{memberships: []directory.Membership{request.Metadata.Membership}}
	log.isEmptyStart = true
	log.newCell = func() *cell.Cell {
		replayed := i.replayCell(donorLog, int(request.DonorIndex)-1)
		derived, err := replayed.DeriveState(
			request.Keys, cell.ExpireRequests(request.Uncommitted, request.FailedRequests), request.LostThrough,
			request.FeatureLevel, discardingObserver{})
		i.cluster.requireSuccess(err)
		return copyCell(replayed, derived)
	}
	source := request.Metadata.Membership.Learners[0]
	i.derivedLogs[derivedReplica{group, source.GetNode(), source.GetEpoch()}] = log
}

// recordKeptSource takes the first state of the source of group from the checkpoint that its node has derived from a kept
// one. No reference log has the entries of a fenced replica, so only the checker verifies that state.
func (i *invariants) recordKeptSource(group directory.GroupID, fileSystem filesystem.FS, request multiraft.Derivation) {
	store, err := checkpoint.Open(fileSystem, request.Path)
	i.cluster.requireSuccess(err)
	defer store.Close()
	versions, err := history.Open(history.Config{Store: store, Memory: new(arena.Arena)})
	i.cluster.requireSuccess(err)
	defer versions.Close()
	encoded, err := versions.ReadState()
	i.cluster.requireSuccess(err)
	derived, err := cell.Restore(encoded, 0, new(arena.Arena))
	i.cluster.requireSuccess(err)
	versions.SetRange(derived.GetRange())
	i.cluster.requireSuccess(versions.LoadLatest(derived.LoadRecord))
	log := &referenceLog{memberships: []directory.Membership{request.Metadata.Membership}}
	log.isEmptyStart = true
	log.newCell = func() *cell.Cell { return copyCell(derived, derived.CaptureState()) }
	source := request.Metadata.Membership.Learners[0]
	i.derivedLogs[derivedReplica{group, source.GetNode(), source.GetEpoch()}] = log
}

// appliedEntry is the last entry that any replica was about to apply.
type appliedEntry struct {
	index, term uint64
	// epoch is that of the replica before the entry.
	epoch directory.Epoch
}

// isOutsideLog reports whether an entry that applier is about to apply does not belong to the newest log of group.
// What such an entry shows to clients is left to the checker.
func (i *invariants) isOutsideLog(applier *Node, group directory.GroupID, index, term uint64, data []byte) bool {
	if !i.cluster.config.HasRecoveries {
		return false
	}
	log, epoch := i.groups[group], applier.started.Host.GetGroup(group).GetMembership().GetEpoch()
	i.lastApplied = appliedEntry{index: index, term: term, epoch: epoch}
	// checkMembership adds the entry that starts an epoch.
	mayStartEpoch := len(data) == 0 && directory.GetTermEpoch(term) > epoch
	isSuperseded := log == nil || log.isLost || epoch != log.getEpoch()
	// An absorbed cell gets no later epoch, but that of its keys fences its replicas. They then apply their tails in a new
	// term, also after a restart, and are never admitted.
	isSuperseded = isSuperseded || log.isMerged && i.hasRecoveredKeys(applier, log) && !applier.started.Host.GetGroup(group).IsAdmitted() &&
		len(log.entries) > 0 && term > log.entries[len(log.entries)-1].term
	if isSuperseded && cell.IsSplitEntry(data) {
		_, split, err := cell.DecodeSplitEntry(data)
		i.cluster.requireSuccess(err)
		i.supersededChildren = append(i.supersededChildren, split.Child)
	}
	return mayStartEpoch || isSuperseded
}

// hasRecoveredKeys reports whether a later epoch than that of log has some of its keys, in a reference log or in a
// directory that an applier of log has had.
func (i *invariants) hasRecoveredKeys(applier *Node, log *referenceLog) bool {
	keys := log.cell.GetRange()
	for _, other := range i.groups {
		log.isRecovered = log.isRecovered || other.cell != nil && other.getEpoch() > log.getEpoch() && other.cell.GetRange().Overlaps(keys)
	}
	for _, described := range applier.started.GetDirectory().Cells {
		log.isRecovered = log.isRecovered || described.Membership.GetEpoch() > log.getEpoch() && described.Range.Overlaps(keys)
	}
	return log.isRecovered
}

// startEpoch replaces the log of group, whose source applier has just applied first.
func (i *invariants) startEpoch(applier *Node, group directory.GroupID, first directory.Membership) {
	replaced, start := i.groups[group], i.lastApplied
	if replaced.getEpoch() == first.GetEpoch() {
		if !slices.Equal(replaced.memberships[0].Voters, first.Voters) {
			i.cluster.Failf("group %d starts %v and %v", group, replaced.memberships[0], first)
		}
		// A source that has lost power before its first election may start from another index.
		if replaced.entries[len(replaced.entries)-1].term != start.term {
			return
		}
	}
	source := replaced.findEpoch(start.epoch)
	described := applier.started.GetDirectory().FindCellByID(group)
	var derived *referenceLog
	if start.index == 2 {
		derived = i.derivedLogs[derivedReplica{group, first.Voters[0].GetNode(), first.Voters[0].GetEpoch()}]
	}
	switch {
	case derived != nil:
		source = derived
	case replaced.getEpoch() == first.GetEpoch() && replaced.isEmptyStart:
		// The source has restarted, and its saved directory may be from before the recovery.
		source = replaced
	case described != nil && described.Recovery != nil && described.Recovery.SourceCell == 0:
		source = i.newEmptyLog(described.Range, first)
		source.isEmptyStart = true
	}
	keptCount := start.index - 2
	log := &referenceLog{
		memberships: []directory.Membership{first}, origin: replaced.origin,
		entries:  append(slices.Clone(source.entries[:keptCount]), referenceEntry{start.term, xxh3.Hash(nil)}),
		epochLog: epochLog{newCell: source.newCell, earlier: replaced, startTerm: start.term},
	}
	log.isEmptyStart = source.isEmptyStart && source.getEpoch() == first.GetEpoch()
	log.proposals = append(slices.Clone(source.proposals[:keptCount]), nil)
	if group == directory.RootGroupID {
		i.root = i.replayRoot(log)
	} else {
		log.cell = i.replayCell(log, len(log.proposals))
		log.splitIndexes = slices.Clone(source.splitIndexes[:len(log.cell.ListSplits())])
		i.markLostChildren(applier, replaced.cell.ListSplits(), log.cell.ListSplits())
		if replaced.isMerged && described != nil {
			i.markChildrenOfLostMerge(applier, described.Range)
		}
	}
	i.groups[group] = log
	if i.onMembership != nil {
		i.onMembership(applier, group, first)
	}
}

func (i *invariants) replayRoot(log *referenceLog) *state.State {
	replayed := state.New(i.cluster.Initial)
	for _, data := range log.proposals {
		if len(data) > 0 {
			_, err := replayed.Apply(data)
			i.cluster.requireSuccess(err)
		}
	}
	return replayed
}

// replayCell returns the cell of log after entryCount entries.
func (i *invariants) replayCell(log *referenceLog, entryCount int) *cell.Cell {
	replayed := log.newCell()
	for _, data := range log.proposals[:entryCount] {
		if cell.IsSplitEntry(data) {
			i.divideCell(replayed, data)
		} else if cell.IsMergeEntry(data) {
			i.applyMergeStep(replayed, data)
		} else if len(data) > 0 {
			i.cluster.requireSuccess(replayed.Apply(data, discardingObserver{}))
		}
	}
	return replayed
}

// markLostChildren marks the children of splits that neither kept nor the directory of source has, and
// restores the cells of such merges.
func (i *invariants) markLostChildren(source *Node, splits, kept []directory.Split) {
	for _, split := range splits {
		isKept := slices.ContainsFunc(kept, func(other directory.Split) bool {
			return other.Child == split.Child && (other.Merge == nil) == (split.Merge == nil)
		})
		switch child, cluster := i.groups[split.Child], source.started.GetDirectory(); {
		case isKept || cluster.FindMergedCell(split.Child) != nil:
		case split.Merge != nil:
			child.isMerged = false
		case cluster.FindCellByID(split.Child) == nil:
			child.isLost = true
			i.markLostChildren(source, child.cell.ListSplits(), nil)
		}
	}
}

// markChildrenOfLostMerge marks the unrecorded children that start in keys, the range of a cell that is recovered
// although another has absorbed it.
func (i *invariants) markChildrenOfLostMerge(source *Node, keys keyspace.Range) {
	for _, id := range i.children {
		child := i.groups[id]
		if keys.Contains(child.cell.GetRange().Start) && !child.isMerged && source.started.GetDirectory().FindCellByID(id) == nil {
			child.isLost = true
		}
	}
}

// repeatSplit handles the child of a split that the source of a recovery has repeated.
func (i *invariants) repeatSplit(source *Node, id directory.GroupID, child *referenceLog) {
	if replaced := i.groups[id]; child.getEpoch() > replaced.getEpoch() {
		i.markLostChildren(source, replaced.cell.ListSplits(), nil)
		child.earlier = replaced
		i.groups[id] = child
	}
}
