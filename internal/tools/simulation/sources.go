package simulation

import (
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/filesystem"
	"github.com/muralto/cutline/internal/storage/arena"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/history"
)

// This file builds the logs without entries from which a cell starts: empty, from a donor, or from a kept checkpoint.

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

// recordDerivation computes the first state of the source of group from the reference log of donor, a replica on holder.
func (i *invariants) recordDerivation(holder *Node, group directory.GroupID, donor *multiraft.Group, request multiraft.Derivation) {
	donorLog := i.findLineage(holder, donor.GetID())
	if donorLog == nil {
		i.cluster.Failf("the donor of group %d on %s belongs to no lineage", group, holder.Identity.Name)
	}
	deriveCell := func(observer cell.Observer) *cell.Cell {
		replayed := i.replayCell(donorLog, int(request.DonorIndex)-1)
		derived, err := replayed.DeriveState(
			request.Keys, cell.ExpireRequests(request.Uncommitted, request.FailedRequests), request.LostThrough,
			request.FeatureLevel, observer)
		i.cluster.requireSuccess(err)
		derived.ExtendLostInterval(request.SharedRevision)
		return copyCell(replayed, derived)
	}
	log := &referenceLog{memberships: []directory.Membership{request.Metadata.Membership}}
	log.inheritVersions(donorLog.listVersions(request.DonorIndex), request.Keys, 0)
	deriveCell(versionCollector{Observer: discardingObserver{}, log: log, now: i.cluster.Scheduler.GetTime()})
	log.newCell = func() *cell.Cell { return deriveCell(discardingObserver{}) }
	i.addDerivedLog(group, log)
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
	log.inheritVersions(i.listVersionsBehind(derived, readCommittedRows(versions, derived)), derived.GetRange(), 0)
	log.newCell = func() *cell.Cell { return copyCell(derived, derived.CaptureState()) }
	i.addDerivedLog(group, log)
}

// readCommittedRows returns the revision of each row of versions, the history of derived, at the start of its last lost
// interval. It omits the rows that it cannot read, as after a collection.
func readCommittedRows(versions *history.History, derived *cell.Cell) map[string]int64 {
	revisions, intervals := make(map[string]int64), derived.ListLostIntervals()
	last, view := intervals[len(intervals)-1], versions.NewView()
	defer view.Release()
	_ = view.Read(derived.GetRange(), max(last.After, last.SourceRevision), func(row *record.Record) bool {
		revisions[string(row.Key)] = row.Revision
		return true
	})
	return revisions
}

// addDerivedLog lets a source find log until it forks it.
func (i *invariants) addDerivedLog(group directory.GroupID, log *referenceLog) {
	i.derivedLogs = append(i.derivedLogs, log)
	i.lineagesByMembership[newMembershipKey(group, log.memberships[0])] = log
}
