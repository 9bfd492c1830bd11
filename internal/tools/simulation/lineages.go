package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

// A forced recovery forks the history of a group. Each branch is a lineage, and has its own referenceLog, on which all
// invariants hold. This file assigns the observed events to lineages without reading an epoch, because two recoveries
// that miss each other can use the same epoch, terms and indexes.
//
//  1. A replica belongs to the lineage that has committed its membership. The membership is part of the replicated state,
//     so that also holds after a restart, a copied checkpoint or a rollback.
//  2. A replica forks its lineage when it applies a membership in a term that no replica has led there. The new log
//     starts with the entries that the replica has applied.
//  3. The lineage of the recovery that was decided last prevails, and supersedes the others. invariants.groups holds it.
//  4. A recovery of the root that has missed an earlier one also supersedes the recoveries of cells which that has decided.
//
// For example, replicas A and B have applied 10 and 12 entries, and each is recovered while the other is down. The group
// then has three lineages: the original one, that of A with 10 of its entries, and that of B with 12. If B was recovered
// last, lost_writes.go requires that the lost interval of B covers each write that only the lineage of A has.

// lineage is what a referenceLog needs for recoveries.
type lineage struct {
	// proposals holds the data of each entry, and versions the writes of the cell, if Config.HasRecoveries is set.
	proposals [][]byte
	versions  []committedVersion
	// newCell returns the cell before its first entry.
	newCell func() *cell.Cell
	// source is the log that this one has forked, or nil.
	source *referenceLog
	// startTerm is the term in which the source of a recovery applies the entries that it had not known as committed.
	startTerm uint64
	// decision is that of the last recovery in the ancestry of the log, or zero.
	decision
	// revivedCount is the number of entries that the log had when rule 4 let it prevail again, or 0.
	revivedCount int
	// isSuperseded is set once a recovery has given up the log, which then had supersededCount entries.
	isSuperseded    bool
	supersededCount int
	// fencedTerms has the term in which the fenced replica of a node has applied its uncommitted entries.
	fencedTerms map[*Node]uint64
}

// decision describes when a recovery was first seen, and which lineage of the root has recorded it.
type decision struct {
	decidedAt time.Duration
	decidedBy *referenceLog
}

// membershipKey identifies a membership of a group by its encoding.
type membershipKey struct {
	group   directory.GroupID
	encoded string
}

func newMembershipKey(group directory.GroupID, membership directory.Membership) membershipKey {
	return membershipKey{group, string(membership.AppendTo(nil))}
}

// replicaKey identifies all replicas that a machine has had of a group.
type replicaKey struct {
	holder *Node
	group  directory.GroupID
}

// appliedEntry is an entry that a replica is about to apply.
type appliedEntry struct {
	replicaKey
	replica *multiraft.Group
	// log is the lineage of the replica before the entry, or nil for a source that starts without keys.
	log         *referenceLog
	index, term uint64
	isFork      bool
}

// addLineage makes log, which has one membership, the lineage of each replica of group with that membership.
func (i *invariants) addLineage(group directory.GroupID, log *referenceLog) {
	log.termLeaders = make(map[uint64]string)
	log.fencedTerms = make(map[*Node]uint64)
	log.runningTTLs = i.runningTTLs
	i.lineages[group] = append(i.lineages[group], log)
	i.lineagesByMembership[newMembershipKey(group, log.memberships[0])] = log
}

// findLineage returns the log of the replica of group on holder, or nil.
func (i *invariants) findLineage(holder *Node, group directory.GroupID) *referenceLog {
	return i.lineagesByMembership[newMembershipKey(group, holder.started.Host.GetGroup(group).GetMembership())]
}

// supersede marks l as given up. Its replicas may keep running, so its TTLs no longer follow those of other lineages.
func (l *referenceLog) supersede() {
	if !l.isSuperseded {
		l.isSuperseded = true
		l.supersededCount = len(l.entries)
		l.runningTTLs = maps.Clone(l.runningTTLs)
	}
}

// startsFork reports whether an entry with term and data is the first one of a recovery from a replica of log.
func (i *invariants) startsFork(log *referenceLog, term uint64, data []byte) bool {
	if !i.cluster.config.HasRecoveries || len(data) > 0 {
		return false
	}
	if log == nil {
		return true
	}
	_, isLed := log.termLeaders[term]
	return !isLed
}

// isFencedTail reports whether applied, which has data, is an uncommitted entry that a fenced replica has kept for
// `cutline inspect`. Such a replica is never admitted again, and raises its term without the empty entry of a new leader.
func (i *invariants) isFencedTail(applied appliedEntry, data []byte) bool {
	log := applied.log
	if !i.cluster.config.HasRecoveries || len(data) == 0 || applied.replica.IsAdmitted() {
		return false
	}
	previousTerm := uint64(1)
	if previousCount := min(int(applied.index)-2, len(log.entries)); previousCount > 0 {
		previousTerm = log.entries[previousCount-1].term
	}
	if applied.term > previousTerm {
		log.fencedTerms[applied.holder] = applied.term
	}
	return log.fencedTerms[applied.holder] == applied.term
}

// checkLineageOrder requires that a node which has applied entries of a recovery does not follow a lineage that this
// recovery has superseded. It may replay the entries that the superseded lineage had before.
func (i *invariants) checkLineageOrder(applied appliedEntry) {
	log, offset, newestTime := applied.log, int(applied.index)-2, i.newestDecisions[applied.replicaKey]
	if log.decidedAt < newestTime && offset >= log.supersededCount {
		i.cluster.Failf("%s returns from the lineage of group %d that began at %v to the superseded one that began at %v",
			applied.holder.Identity.Name, applied.group, newestTime, log.decidedAt)
	}
	// A source can lose the entries of startTerm with its power.
	if applied.term != log.startTerm && offset >= log.revivedCount {
		i.newestDecisions[applied.replicaKey] = max(newestTime, log.decidedAt)
	}
}

// checkEntryIsUnique requires that entry, with which applied extends its log, was not committed by another lineage.
func (i *invariants) checkEntryIsUnique(applied appliedEntry, entry referenceEntry) {
	offset := int(applied.index) - 2
	// Two sources may keep the same uncommitted entries, and all entries without data are equal.
	if applied.term == applied.log.startTerm || entry.dataHash == xxh3.Hash(nil) {
		return
	}
	for _, other := range i.lineages[applied.group] {
		if offset < len(other.entries) && other.entries[offset] == entry {
			i.cluster.Failf("%s applies index %d of group %d from another lineage", applied.holder.Identity.Name, applied.index, applied.group)
		}
	}
}

// recordDecisions notes the recoveries of cells in the directory of root. Their sources may start much later.
func (i *invariants) recordDecisions(root *referenceLog) {
	for _, described := range root.root.Directory.Cells {
		if len(described.Membership.ListReplicas()) == 1 {
			i.getDecision(described.ID, described.Membership, root)
		}
	}
}

// getDecision returns the decision of first, the membership that starts a recovery of group. If there is none yet, it
// records one by root at the current time.
func (i *invariants) getDecision(group directory.GroupID, first directory.Membership, root *referenceLog) decision {
	first.Term = 0
	key := newMembershipKey(group, first)
	if _, exists := i.decisions[key]; !exists {
		i.decisions[key] = decision{i.cluster.Scheduler.GetTime(), root}
	}
	return i.decisions[key]
}

// forkLineage adds the lineage that starts with start, the entry of the membership first.
func (i *invariants) forkLineage(start appliedEntry, first directory.Membership) {
	group, source, applier := start.group, start.log, start.holder
	if len(first.ListReplicas()) != 1 {
		i.cluster.Failf("%s applies membership %v of group %d in a term without a leader", applier.Identity.Name, first, group)
	}
	for _, other := range i.lineages[group] {
		if started := other.memberships[0]; started.Generation == first.Generation && !slices.Equal(started.Voters, first.Voters) && !i.hasMissedRecoveries {
			i.cluster.Failf("group %d starts %v and %v", group, started, first)
		}
	}
	if earlier := i.lineagesByMembership[newMembershipKey(group, first)]; earlier != nil {
		// The source has restarted. If that was before its first election, it may start from another index.
		if earlier.entries[len(earlier.entries)-1].term != start.term {
			return
		}
		if source == nil {
			source = earlier.source
		}
	}
	if source == nil {
		source = i.newEmptySource(start, first)
	}
	keptCount := int(start.index) - 2
	if keptCount > len(source.entries) {
		i.cluster.Failf("%s forks group %d at index %d, but no replica has applied the one before", applier.Identity.Name, group, start.index)
	}
	log := &referenceLog{
		memberships: []directory.Membership{first}, origin: i.getOrigin(group),
		entries: append(slices.Clone(source.entries[:keptCount]), referenceEntry{start.term, xxh3.Hash(nil)}),
		lineage: lineage{
			proposals: append(slices.Clone(source.proposals[:keptCount]), nil), versions: source.listVersions(start.index - 1),
			newCell: source.newCell, source: source, startTerm: start.term,
			decision: i.getDecision(group, first, i.groups[directory.RootGroupID]),
		},
	}
	if group == directory.RootGroupID {
		log.root = i.replayRoot(log)
	} else {
		log.cell = i.replayCell(log, len(log.proposals))
		log.splitIndexes = slices.Clone(source.splitIndexes[:len(log.cell.ListSplits())])
	}
	i.addLineage(group, log)
	if i.replaceLineage(applier, group, log) && i.onMembership != nil {
		i.onMembership(applier, group, first)
	}
}

// newEmptySource returns the log from which a cell without any replica starts again.
func (i *invariants) newEmptySource(start appliedEntry, first directory.Membership) *referenceLog {
	described := start.holder.started.GetDirectory().FindCellByID(start.group)
	if described == nil || described.Recovery == nil || described.Recovery.SourceCell != 0 {
		i.cluster.Failf("%s starts %v of group %d from a replica of no lineage", start.holder.Identity.Name, first, start.group)
	}
	return i.newEmptyLog(described.Range, first)
}

// replaceLineage lets log prevail, unless a later recovery of group has started already. source has created log.
func (i *invariants) replaceLineage(source *Node, group directory.GroupID, log *referenceLog) (isReplaced bool) {
	replaced := i.groups[group]
	if replaced != nil && replaced.decidedAt > log.decidedAt {
		log.supersede()
		return false
	}
	i.groups[group] = log
	switch {
	case replaced == nil:
		i.children = append(i.children, group)
		return true
	case group == directory.RootGroupID:
		i.root = log.root
		i.revertMissedRecoveries(log)
	default:
		i.markLostChildren(source, replaced.cell.ListSplits(), log)
		if described := source.started.GetDirectory().FindCellByID(group); replaced.isMerged && described != nil {
			i.markChildrenOfLostMerge(source, described.Range)
		}
	}
	replaced.supersede()
	return true
}

// revertMissedRecoveries applies rule 4 for root, the new prevailing lineage of the root.
func (i *invariants) revertMissedRecoveries(root *referenceLog) {
	isMissed := func(log *referenceLog) bool {
		ancestor := root
		for ancestor != nil && ancestor != log.decidedBy {
			ancestor = ancestor.source
		}
		return log.decidedBy != nil && ancestor == nil
	}
	for _, group := range slices.Sorted(maps.Keys(i.groups)) {
		if group == directory.RootGroupID || !isMissed(i.groups[group]) {
			continue
		}
		i.groups[group].markLost()
		if remaining := slices.DeleteFunc(slices.Clone(i.lineages[group]), isMissed); len(remaining) > 0 {
			i.reviveLineage(group, remaining[len(remaining)-1])
		}
	}
}

// reviveLineage lets log and the lost children of its splits prevail again.
func (i *invariants) reviveLineage(group directory.GroupID, log *referenceLog) {
	i.groups[group] = log
	log.isSuperseded = false
	log.isLost = false
	log.runningTTLs = i.runningTTLs
	log.revivedCount = len(log.entries)
	log.decidedAt = i.cluster.Scheduler.GetTime()
	for _, split := range log.cell.ListSplits() {
		if child := i.groups[split.Child]; child != nil && child.isLost && child.decidedBy == log.decidedBy {
			i.reviveLineage(split.Child, child)
		}
	}
}

// markLostChildren marks the children of splits that neither recovered nor the directory of source has, and
// restores the cells of such merges.
func (i *invariants) markLostChildren(source *Node, splits []directory.Split, recovered *referenceLog) {
	for _, split := range splits {
		isKept := slices.ContainsFunc(recovered.cell.ListSplits(), func(other directory.Split) bool {
			return other.Child == split.Child && (other.Merge == nil) == (split.Merge == nil)
		})
		switch child, cluster := i.groups[split.Child], source.started.GetDirectory(); {
		case child == nil || isKept || cluster.FindMergedCell(split.Child) != nil:
		case split.Merge != nil:
			child.isMerged = false
		case cluster.FindCellByID(split.Child) == nil:
			child.markLost()
			i.markLostChildren(source, child.cell.ListSplits(), recovered)
		}
	}
}

// markChildrenOfLostMerge marks the unrecorded children that start in keys, the range of a cell that is recovered
// although another has absorbed it.
func (i *invariants) markChildrenOfLostMerge(source *Node, keys keyspace.Range) {
	for _, id := range i.children {
		child := i.groups[id]
		if keys.Contains(child.cell.GetRange().Start) && !child.isMerged && source.started.GetDirectory().FindCellByID(id) == nil {
			child.markLost()
		}
	}
}

// markLost supersedes l, a child whose split a recovery has lost.
func (l *referenceLog) markLost() {
	l.isLost = true
	l.supersede()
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
