package main

import (
	"slices"
)

// hasLaterWrite reports whether an acknowledged call has overwritten the first account of transfer.
func (e *CallChecker) hasLaterWrite(transfer *Call) bool {
	return slices.ContainsFunc(e.Calls, func(call *Call) bool {
		return call.Outcome == outcomeSucceeded && call.Revision > transfer.Revision && call.writesKey(transfer.Puts[0].Key)
	})
}

func (c *Call) writesKey(key string) bool {
	return slices.ContainsFunc(c.Puts, func(put Put) bool { return put.Key == key })
}

// hasSettledAccounts reports whether the range of count has accounts, and each had an acknowledged write before count.
// No account is deleted, so only one result is then correct. An account that is being created may be counted or not.
func (e *CallChecker) hasSettledAccounts(count *Call) bool {
	keys := e.listKeys(count.RowCount.Keys)
	for _, key := range keys {
		if !slices.ContainsFunc(e.Calls, func(call *Call) bool {
			return call.Outcome == outcomeSucceeded && call.ReturnTime < count.CallTime && call.writesKey(key)
		}) {
			return false
		}
	}
	return len(keys) > 0
}

var transferMutations = []Mutation{
	{"wrong sum at a cut", "transfers", "accounts have the sum",
		mutateCall(transferSpace, "scan-at-cut", func(call *Call) bool {
			return call.ReadsAllAccounts && removeReadRow(call)
		})},
	{"transfer against real time", "transfers", "is serialized before",
		mutateCallIf(transferSpace, "transfer", (*CallChecker).hasLaterWrite, delayCall)},
	{"missing row in a restore", "transfers", "not exact", mutateCall(transferSpace, "restore", removeReadRow)},
	{"transfer in two cuts", "transfers", "at the end of cut", func(history *History) bool {
		return mutateElement(&history.Spaces[transferSpace].LogCuts, func(cut *uint64) bool { *cut = 0; return true })
	}},
	{"partial transfer", "transfers", "has only the versions",
		mutateCall(transferSpace, "transfer", func(call *Call) bool {
			call.Outcome = outcomeUnknown
			call.Puts = append(slices.Clone(call.Puts), Put{Key: transferSpace.getKeys().Start})
			return true
		})},
	{"transfer applied twice", "transfers", "more than once", func(history *History) bool {
		log := history.Spaces[transferSpace].Log
		for _, version := range slices.Backward(log) {
			if version.Key == log[0].Key {
				version.Value += log[0].Value
				version.Revision++
				history.Spaces[transferSpace].Log = append(slices.Clone(log), version)
				return true
			}
		}
		return false
	}},
}
