package main

import (
	"cmp"
	"slices"
)

// checkSums requires the sum 0 in each read of all accounts, and at each end of a cut in the change feed.
func (e *CallChecker) checkSums() {
	for _, call := range e.Calls {
		var sum int64
		for _, read := range call.Reads {
			for _, row := range read.Rows {
				sum += row.Value
			}
		}
		if call.ReadsAllAccounts && sum != 0 {
			e.addViolation("constant_sum", "the accounts have the sum %d in %+v", sum, *call)
		}
	}
	var sum int64
	balances := map[string]int64{}
	for index, cut := range e.LogCuts {
		version := e.Log[index]
		sum += version.Value - balances[version.Key]
		balances[version.Key] = version.Value
		if isLast := index+1 == len(e.LogCuts) || e.LogCuts[index+1] != cut; isLast && sum != 0 {
			e.addViolation("constant_sum", "the change feed has the sum %d at the end of cut %d", sum, cut)
		}
	}
}

// checkConflictOrder requires that no chain of conflicts leads from a call to one that had returned before it was
// sent. Conflicts follow the order of revisions, so one descending pass finds the earliest return after each call.
func (e *CallChecker) checkConflictOrder() {
	type orderedCall struct {
		*Call
		// order is twice the revision, plus 1 for a read, which follows the write with its revision.
		order int64
	}
	var calls []orderedCall
	for _, call := range e.Calls {
		if versions := e.appliedVersions[call.ID]; len(versions) > 0 && len(versions) == len(call.Puts) {
			calls = append(calls, orderedCall{call, 2 * versions[0].Revision})
		} else if len(call.Puts) == 0 && len(call.Reads) > 0 && call.Reads[0].IsCurrent && !call.isList() {
			calls = append(calls, orderedCall{call, 2*call.Reads[0].Revision + 1})
		}
	}
	slices.SortFunc(calls, func(left, right orderedCall) int { return cmp.Compare(right.order, left.order) })
	// These map a key to the call that returned first among its later writes, or all its later calls, and their chains.
	afterWrites, afterCalls := map[string]*Call{}, map[string]*Call{}
	for _, call := range calls {
		var earliest *Call
		if call.Outcome == outcomeSucceeded {
			earliest = call.Call
		}
		for _, read := range call.Reads {
			earliest = selectFirstReturned(earliest, afterWrites[read.Keys.Start])
		}
		for _, put := range call.Puts {
			earliest = selectFirstReturned(earliest, afterCalls[put.Key])
		}
		if earliest != nil && earliest.ReturnTime < call.CallTime {
			e.addViolation("strictly_serializable", "%+v is serialized before the earlier %+v", *call.Call, *earliest)
		}
		for _, read := range call.Reads {
			afterCalls[read.Keys.Start] = selectFirstReturned(afterCalls[read.Keys.Start], earliest)
		}
		for _, put := range call.Puts {
			afterWrites[put.Key], afterCalls[put.Key] = earliest, earliest
		}
	}
}

// selectFirstReturned ignores a nil argument.
func selectFirstReturned(left, right *Call) *Call {
	if left == nil || right != nil && right.ReturnTime < left.ReturnTime {
		return right
	}
	return left
}
