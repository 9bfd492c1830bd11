package replica

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// AddBoundedRead is AddRead without a quorum round. It returns false, and does nothing, unless the local replica has
// applied minRevision.
//
// That check precedes the evaluation. A read that waits for a lock passes the locks that are newer than its first
// evaluation, so that evaluation must already see every Prepare through minRevision.
func (r *Reader) AddBoundedRead(cellID directory.GroupID, read *Read, minRevision int64) bool {
	queue := r.findQueue(cellID)
	if queue == nil || !queue.target.servesAppliedState() || queue.target.position.Load() < minRevision {
		return false
	}
	r.addToQueue(queue, cellID, read, true)
	return true
}

// mayLackRecoveredSplit reports whether the revision of the cell may not hold for all its keys. The caller holds the
// lock of the cell until it has evaluated its read.
//
// A split raises the revision, so a replica that lacks one is normally below every write of the child. But
// BuildEpochEntries raises the revision before it repeats the splits that the source has missed. Between those entries,
// a list would return outdated keys of the child at a current revision. A quorum round waits for all these entries.
func (r *replica) mayLackRecoveredSplit() bool {
	if len(r.cell.ListLostIntervals()) == 0 {
		return false
	}
	cluster, keys := r.findCurrentDirectory(), r.cell.GetRange()
	return cluster == nil || !cluster.Cells[cluster.FindCellIndex(keys.Start)].Range.Includes(keys)
}

func (r *replica) newRecoveredSplitError() *cutlinev1.Error {
	return newUnavailableError("the replica of recovered cell %d may lack a split", r.id)
}

// checkLostMinimum fails a get or a list whose result must include a revision that a recovery may have lost.
// The caller holds the lock of the cell.
func (r *replica) checkLostMinimum(read *confirmedRead) *cutlinev1.Error {
	operation := read.Operation
	var keys keyspace.Range
	switch {
	case operation.GetRequiredRevision() == 0:
		return nil
	case operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET:
		keys = keyspace.NewKeyRange(read.Key)
	case operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST:
		keys = keyspace.Range{Start: operation.Key, End: operation.End}
	case operation.Type == cutlinev1.OperationListRange:
		keys = r.cell.GetRange()
	default:
		return nil
	}
	return r.checkLostPosition(keys, operation.GetRequiredRevision())
}
