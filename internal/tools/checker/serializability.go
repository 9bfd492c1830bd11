package checker

import (
	"cmp"
	"slices"
)

// checkRevisionOrder shows that the order of revisions explains every response, and each transaction has one revision,
// so the history is serializable. It is strictly serializable if no chain of conflicts, in that order, leads from a
// request to one that returned before the first was sent. Real-time order is an interval order, so a cycle with
// several real-time edges implies one with a single such edge.

// serialUnit is a request on one key, or the answered parts of a transaction.
type serialUnit struct {
	parts    []*Operation
	hasWrite bool
}

// getSortKey orders the reads at a revision after its writes.
func (u *serialUnit) getSortKey() int64 {
	if u.hasWrite {
		return 2 * u.parts[0].Revision
	}
	return 2*u.parts[0].Revision + 1
}

func (o *Operation) hasChangedKey() bool { return o.isWrite() && o.Outcome == OutcomeOK }

// listSerialUnits returns the answered requests on the keys of transactions across cells, in the order of revisions.
func (v *verifier) listSerialUnits() (units []*serialUnit) {
	isIncluded := map[ByteString]bool{}
	for _, operation := range v.history.Operations {
		if operation.IsCrossCell {
			isIncluded[operation.Key] = true
		}
	}
	for _, operation := range v.history.Operations {
		isOnKey := operation.isWrite() || operation.Kind == KindGet
		if !isOnKey || !isIncluded[operation.Key] || !operation.isAnswered() {
			continue
		}
		// The parts of a transaction are adjacent.
		if operation.Txn == 0 || len(units) == 0 || units[len(units)-1].parts[0].Txn != operation.Txn {
			units = append(units, new(serialUnit))
		}
		unit := units[len(units)-1]
		unit.parts = append(unit.parts, operation)
		unit.hasWrite = unit.hasWrite || operation.hasChangedKey()
	}
	slices.SortStableFunc(units, func(a, b *serialUnit) int { return cmp.Compare(a.getSortKey(), b.getSortKey()) })
	return units
}

func (v *verifier) checkStrictSerializability() {
	// These hold, for each key, the last request to be sent among those that precede its next write, or its next read.
	beforeWrite, beforeRead := map[ByteString]*Operation{}, map[ByteString]*Operation{}
	selectLater := func(known, other *Operation) *Operation {
		if other != nil && other.Call > known.Call {
			return other
		}
		return known
	}
	for _, unit := range v.listSerialUnits() {
		first := unit.parts[0]
		predecessor := first
		for _, part := range unit.parts {
			predecessor = selectLater(predecessor, beforeRead[part.Key])
			if part.hasChangedKey() {
				predecessor = selectLater(predecessor, beforeWrite[part.Key])
			}
		}
		if v.report.countCheck(PromiseSerializable, predecessor.Call > first.Return) {
			v.report.addViolation(PromiseSerializable, "conflicts order %s before %s, which had returned before it was sent",
				formatEvent(predecessor), formatEvent(first))
			return
		}
		for _, part := range unit.parts {
			beforeWrite[part.Key] = selectLater(predecessor, beforeWrite[part.Key])
			if part.hasChangedKey() {
				beforeRead[part.Key] = predecessor
			}
		}
	}
}
