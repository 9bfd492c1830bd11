package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A transaction is recorded as an operation of KindTxn, followed by one write for each of its
// keys. The checks of single keys cover those parts, and the checks in this file relate them.
//
// The checker supports transactions that read one range or several single keys, and those whose success branch writes
// single keys and that have at most one guard: an increment with bounds, or a condition that a
// written key has a certain revision.

// beginTxn completes the record of request, whose type is TXN or READ_TXN.
func (h *History) beginTxn(parent *Operation, request *cutlinev1.Operation) {
	txn, err := request.DecodeTxn()
	if parent.Value = ""; err != nil || len(txn.Failure) > 0 {
		panic(fmt.Sprintf("the checker does not support the transaction %v: %v", txn, err))
	}
	if parent.Kind == KindReadTxn && len(txn.Success) == 1 {
		parent.Key, parent.End = ByteString(txn.Success[0].GetRead().GetKey()), ByteString(txn.Success[0].GetRead().GetEnd())
		return
	}
	parent.Kind = classifyTxn(parent.Kind, txn)
	for _, operation := range txn.Success {
		part := &Operation{Client: parent.Client, AfterRevision: parent.AfterRevision, Call: parent.Call, Return: parent.Return, Outcome: OutcomeUnknown}
		part.IsCrossCell = parent.Kind != KindTxn
		switch kind := operation.Kind.(type) {
		case *cutlinev1.TxnOperation_Read:
			part.Kind, part.Key = KindGet, ByteString(kind.Read.Key)
		case *cutlinev1.TxnOperation_Put:
			part.Kind, part.Key, part.Value = KindPut, ByteString(kind.Put.Key), ByteString(kind.Put.Value)
		case *cutlinev1.TxnOperation_Increment:
			part.Kind, part.Key, part.Delta = KindIncrement, ByteString(kind.Increment.Key), kind.Increment.Delta
			part.Min, part.Max = clonePointer(kind.Increment.Min), clonePointer(kind.Increment.Max)
		default:
			part.Kind, part.Key = KindDelete, ByteString(operation.GetDelete().GetKey())
		}
		for _, condition := range txn.Conditions {
			if ByteString(condition.Key) == part.Key {
				part.IfRevision = new(condition.GetRevision())
			}
		}
		part.Txn, parent.parts = len(h.Operations), append(parent.parts, part)
	}
	h.Operations = append(h.Operations, parent.parts...)
}

// classifyTxn tells the transactions of a Ledger from those of one key group, which have at most one read or increment.
func classifyTxn(kind Kind, txn *cutlinev1.TxnRequest) Kind {
	incrementCount := 0
	for _, operation := range txn.Success {
		if operation.GetIncrement() != nil {
			incrementCount++
		}
	}
	switch {
	case kind == KindReadTxn:
		return KindAudit
	case incrementCount > 1:
		return KindTransfer
	}
	return kind
}

// finishTxn derives the outcomes of the parts from that of o.
func (o *Operation) finishTxn(result *cutlinev1.Result) {
	var response *cutlinev1.TxnResponse
	if o.Outcome == OutcomeOK {
		var err error
		if response, err = result.DecodeTxn(); err != nil {
			panic(fmt.Sprintf("the result of %s is malformed: %v", formatEvent(o), err))
		}
		if !response.Succeeded {
			o.Outcome = OutcomeConditionFailed
		} else if o.Kind == KindReadTxn {
			o.Rows = ConvertRows(response.Results[0].Rows...)
		}
	}
	for index, part := range o.parts {
		part.Return, part.Outcome, part.Revision, part.AfterRevision = o.Return, o.Outcome, o.Revision, o.AfterRevision
		switch isGuard := part.IfRevision != nil || part.Min != nil || part.Max != nil; {
		case o.Outcome == OutcomeConditionFailed && !isGuard:
			part.Outcome = OutcomeRefused
		case o.Outcome == OutcomeOK && (part.Kind == KindDelete || part.Kind == KindGet) && response.Results[index].Count == 0:
			part.Outcome = OutcomeNotFound
		case o.Outcome == OutcomeOK:
			part.Counter = response.Results[index].Counter
			part.Rows = ConvertRows(response.Results[index].Rows...)
		}
	}
	o.parts = nil
}

// atomicityChecker holds the indexes of checkAtomicity.
type atomicityChecker struct {
	report *Report
	keys   map[ByteString]*keyHistory
	// parts holds the writes of each transaction that may have taken effect.
	parts map[int][]*Operation
}

// checkAtomicity checks that no response shows a part of a transaction without the others.
func (v *verifier) checkAtomicity() {
	a := atomicityChecker{report: v.report, keys: map[ByteString]*keyHistory{}, parts: map[int][]*Operation{}}
	for _, key := range v.keys {
		for _, write := range key.writes {
			if write.Txn != 0 && !write.isSeparated && (write.Outcome == OutcomeOK || write.Outcome == OutcomeUnknown) {
				a.keys[key.key], a.parts[write.Txn] = key, append(a.parts[write.Txn], write)
			}
		}
	}
	if len(a.parts) == 0 {
		return
	}
	for _, number := range slices.Sorted(maps.Keys(a.parts)) {
		switch parts := a.parts[number]; {
		case parts[0].Outcome != OutcomeUnknown:
		case parts[0].IsRow:
			for index, row := range parts {
				a.checkUnknownTxn(parts[index:index+1], a.listImpliedParts(row))
			}
		default:
			a.checkUnknownTxn(parts, parts)
		}
	}
	for _, operation := range v.history.Operations {
		if operation.Kind == KindReadTxn && operation.Outcome == OutcomeOK {
			a.checkAtomicRead(keyRead{operation: operation}, operation.Key, operation.End, operation.Rows)
		}
	}
	for _, read := range v.history.SnapshotReads {
		a.checkAtomicRead(keyRead{snapshot: read}, read.Start, read.End, read.Rows)
	}
}

// checkUnknownTxn finds a read that shows one of witnesses, and requires all of parts in each read
// that starts later or has a position from that revision on. For an acknowledged transaction,
// the checks of single keys imply this.
func (a *atomicityChecker) checkUnknownTxn(witnesses, parts []*Operation) {
	var first *keyRead
	for _, part := range witnesses {
		for index, read := range a.keys[part.Key].reads {
			if part.Kind == KindPut && read.row != nil && read.row.Value == part.Value && (first == nil || read.getReturn() < first.getReturn()) {
				first = &a.keys[part.Key].reads[index]
			}
		}
	}
	if first == nil {
		return
	}
	revision := first.row.Revision
	for _, part := range parts {
		for _, read := range a.keys[part.Key].reads {
			isLater := read.position >= revision || (read.operation != nil && read.operation.Call > first.getReturn())
			hasOtherRevision := part.Kind == KindPut && read.row != nil && read.row.Value == part.Value && read.row.Revision != revision
			if a.report.countCheck(PromiseAtomic, hasOtherRevision || (isLater && !a.includesPart(read.row, part, revision))) {
				a.report.addViolation(PromiseAtomic, "a transaction took effect: %v; but its part %s did not at that revision: %v", first, formatEvent(part), read)
				return
			}
		}
	}
}

// checkAtomicRead requires for each of rows a write that can have stored it, and whose other
// parts within [start, end) are in rows too.
func (a *atomicityChecker) checkAtomicRead(read keyRead, start, end ByteString, rows []Row) {
	for index := range rows {
		row := &rows[index]
		key := a.keys[row.Key]
		if key == nil {
			continue
		}
		isMissing := func(part *Operation) bool {
			var other *Row
			if found, isFound := slices.BinarySearchFunc(rows, part.Key, func(row Row, key ByteString) int { return cmp.Compare(row.Key, key) }); isFound {
				other = &rows[found]
			}
			return part.Key >= start && isBelowEnd(part.Key, end) && !a.includesPart(other, part, row.Revision)
		}
		isExplained := slices.ContainsFunc(key.writes, func(write *Operation) bool {
			isSource := write.Outcome == OutcomeUnknown || (write.Outcome == OutcomeOK && write.Revision == row.Revision)
			return isSource && canStore(write, row) && !slices.ContainsFunc(a.listImpliedParts(write), isMissing)
		})
		if read.row = row; a.report.countCheck(PromiseAtomic, !isExplained) {
			a.report.addViolation(PromiseAtomic, "a read has a row of a transaction, but not all of its writes: %v", read)
			return
		}
	}
}

func canStore(write *Operation, row *Row) bool {
	return write.Kind == KindIncrement || (write.Kind == KindPut && write.Value == row.Value)
}

// includesPart reports whether row, which is nil for an absent key, can be the state of the key
// of part at or after its effect at revision.
func (a *atomicityChecker) includesPart(row *Row, part *Operation, revision int64) bool {
	if row != nil {
		return row.Revision > revision || (row.Revision == revision && canStore(part, row))
	}
	return part.Kind == KindDelete || slices.ContainsFunc(a.keys[part.Key].writes, func(write *Operation) bool {
		return write.Kind == KindDelete && (write.Outcome == OutcomeUnknown || (write.Outcome == OutcomeOK && write.Revision > revision))
	})
}
