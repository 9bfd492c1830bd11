package replica

import (
	"bytes"
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// MayKeepUncommitted implements multiraft.EpochMachine. The child of a split would have the lost voters, and
// only the directory can tell whether a merge has committed.
func (*replica) MayKeepUncommitted(proposal []byte) bool {
	if cell.IsMergeEntry(proposal) {
		entry, err := cell.DecodeMergeEntry(proposal)
		return err == nil && entry.Step != cell.CommitStep
	}
	return !cell.IsSplitEntry(proposal)
}

// BuildEpochEntries implements multiraft.EpochMachine. The entries do four things, in this order.
//
//  1. They mark all revisions from the last committed one through Recovery.LostThrough as lost. The lost voters
//     may have committed other writes there, which a published cut contains (I5, I7).
//  2. They repeat the uncommitted writes, of which most were acknowledged. Those follow the mark, because another
//     leader may have replaced them: a read at their revisions could then differ from an earlier one. The writes
//     themselves do not see the mark, so each gets the result of its own epoch, unless this replica knows that it has
//     acknowledged none. Another leader may then have given those results to other writes. A write that a surviving
//     node has seen fail its condition has no effect. A cell.ForkEntry follows them.
//  3. They raise the revision above the lost interval, so that no new write enters a published cut (I3), and reopen
//     the etcd namespaces.
//  4. They repeat the merge, the key groups and the splits that the directory has and this replica lacks.
func (r *replica) BuildEpochEntries(
	first directory.Membership, cluster *directory.Directory, uncommitted [][]byte,
) [][]byte {
	keys, splitCount := r.cell.GetRange(), len(r.cell.ListSplits())
	if open := r.cell.GetMergeState().Open; open != nil && open.Left == r.id && cluster.HasCommittedMerge(open) {
		keys.End = open.Keys.End
		splitCount++
	}
	described := &cluster.Cells[cluster.FindCellIndex(keys.Start)]
	if described.ID != r.id || !MatchesRecovery(cluster, described, keys, splitCount) {
		return nil
	}
	firstRevision := described.Recovery.LostThrough + 1
	advance := cell.AppendEntryHeader(nil, firstRevision)
	if groups := cluster.GetKeyGroups(); groups.Version > r.cell.GetKeyGroups().Version {
		advance = cell.AppendCommand(advance, cell.NewKeyGroupsOperation(groups))
	}
	uncommitted = r.settleMergeInEpoch(cluster, uncommitted, firstRevision)
	loss := cell.EncodeExactLossEntry(firstRevision-1, !r.group.HasProposedAllUncommitted())
	isContinued := func(other *directory.Cell) bool {
		return other.Recovery != nil && other.Recovery.SourceCell == r.id && other.Membership.Generation == first.Generation
	}
	uncommitted = cell.ExpireRequests(uncommitted, described.Recovery.FailedRequests)
	fork := cell.ForkEntry{Lineage: cluster.Forks.SelectRange(described.Range), SharedRevision: described.Recovery.SharedRevision}
	for _, child := range cluster.ListCellsInside(keys) {
		if isContinued(&child) {
			uncommitted = cell.ExpireRequests(uncommitted, child.Recovery.FailedRequests)
			fork.Lineage = fork.Lineage.Extend(cluster.Forks.SelectRange(child.Range))
			if shared := child.Recovery.SharedRevision; shared != 0 {
				fork.SharedRevision = min(shared, cmp.Or(fork.SharedRevision, shared))
			}
		}
	}
	if described.Recovery.ForkID != 0 {
		uncommitted = append(slices.Clip(uncommitted), fork.Encode())
	}
	reopenings := r.buildReopeningEntries(cluster, firstRevision, func(owner *directory.Cell) bool {
		return owner.ID == r.id || isContinued(owner) && keys.Includes(owner.Range)
	})
	entries := slices.Concat([][]byte{loss}, uncommitted, [][]byte{advance}, reopenings)
	for _, child := range slices.Backward(cluster.ListCellsInside(keys)) {
		split := directory.Split{Parent: r.id, Key: child.Range.Start, Child: child.ID, Membership: child.Membership}
		if !isContinued(&child) {
			// The child has replicas with newer keys, so this membership names none that a split creates.
			absentVoter := directory.NewReplicaID(described.Recovery.SourceNode, first.Generation)
			split.Membership = directory.Membership{Voters: []directory.ReplicaID{absentVoter}}
		}
		entries = append(entries, cell.EncodeSplitEntry(firstRevision, split))
	}
	return entries
}

// MatchesRecovery reports whether a replica of described, which has keys and has applied splitCount splits, is
// what the recovery of that cell expects of its source. Another one could drop keys that have no other source.
func MatchesRecovery(
	cluster *directory.Directory, described *directory.Cell, keys keyspace.Range, splitCount int,
) bool {
	return described.Recovery != nil && bytes.Equal(keys.End, described.Recovery.SourceEnd) && keys.Includes(described.Range) &&
		splitCount+len(cluster.ListCellsInside(keys)) == int(described.Generation)
}

// publishLostIntervals must precede the position of each entry.
func (r *replica) publishLostIntervals() {
	if !directory.AreLostIntervalsEqual(r.cell.ListLostIntervals(), r.descriptor.Load().lostIntervals) {
		r.publishDescriptor()
	}
}

// ListLostIntervals returns those of the local replica of a cell, in order.
func (m *Manager) ListLostIntervals(id directory.GroupID) []directory.LostInterval {
	if hosted := m.registry.Load().byID[id]; hosted != nil {
		return hosted.descriptor.Load().lostIntervals
	}
	return nil
}

// checkLostPosition returns an error if position is in a lost interval of any of keys. It is safe for concurrent use.
func (r *replica) checkLostPosition(keys keyspace.Range, position int64) *cutlinev1.Error {
	lost, _ := directory.FindNextLostInterval(r.descriptor.Load().lostIntervals, position)
	if !lost.NarrowTo(keys).Contains(position) {
		return nil
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
		"revision %d of cell %d is in %s", position, r.id, lost.DescribeRevisions())
}
