package main

import (
	"slices"
)

var transferMutations = []Mutation{
	{"wrong sum at a cut", "transfers", "accounts have the sum",
		mutateCall(transferSpace, "scan-at-cut", func(call *Call) bool {
			return call.ReadsAllAccounts && removeReadRow(call)
		})},
	{"transfer against real time", "transfers", "is serialized before", mutateCall(transferSpace, "transfer", delayCall)},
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
