package main

import (
	"slices"
)

func cloneReversed[T any](elements []T) []T {
	reversed := slices.Clone(elements)
	slices.Reverse(reversed)
	return reversed
}

// mutateSnapshotPage changes a reverse page that has reached its limit of several rows.
func mutateSnapshotPage(mutate func(*SnapshotPage)) func(*History) bool {
	return func(history *History) bool {
		return mutateElement(&history.Pages, func(page *SnapshotPage) bool {
			if !page.Options.IsReverse || page.Options.Limit < 3 || len(page.Snapshot.Rows) < page.Options.Limit {
				return false
			}
			mutate(page)
			return true
		})
	}
}

// mutateCallPage changes a reverse page of kind that has several rows with values.
func mutateCallPage(kind string, mutate func(*Call)) func(*History) bool {
	return mutateCall(leaseSpace, kind, func(call *Call) bool {
		if !call.Page.IsReverse || call.Page.IsKeysOnly || len(call.Page.RowKeys) < 20 {
			return false
		}
		call.Page = new(*call.Page)
		mutate(call)
		return true
	})
}

func shiftRowCount(offset int64) func(*Call) bool {
	return func(call *Call) bool {
		call.RowCount = new(*call.RowCount)
		call.RowCount.Count += offset
		return true
	}
}

func shiftCurrentCount(offset int64) func(*History) bool {
	return mutateCallIf(transferSpace, "list-count", (*CallChecker).hasSettledAccounts, shiftRowCount(offset))
}

// removeOverwrittenChange removes, from the first partition, a change whose key has a later one. Without its only
// change, a key would be in no partition, which is another violation.
func removeOverwrittenChange(history *History) bool {
	isRemoved := false
	return mutatePartitions(func(first, _ *Feed) {
		laterKeys := map[string]bool{}
		for index, change := range slices.Backward(first.Changes) {
			if isRemoved = laterKeys[change.Key]; isRemoved {
				first.Changes = slices.Concat(first.Changes[:index], first.Changes[index+1:])
				return
			}
			laterKeys[change.Key] = true
		}
	})(history) && isRemoved
}

// mutatePartitions changes copies of the first two partitions.
func mutatePartitions(mutate func(first, second *Feed)) func(*History) bool {
	return func(history *History) bool {
		if len(history.Partitions) < len(regionNames) {
			return false
		}
		first, second := *history.Partitions[0], *history.Partitions[1]
		mutate(&first, &second)
		history.Partitions = append([]*Feed{&first, &second}, history.Partitions[2:]...)
		return true
	}
}

// mutateRevert changes a complete revert, whose entry at index has restored a deleted key.
func mutateRevert(mutate func(history *RevertHistory, revert *Revert, index int)) func(*History) bool {
	return func(history *History) bool {
		return mutateElement(&history.Reverted.Reverts, func(revert *Revert) bool {
			index := slices.IndexFunc(revert.Entries, func(entry RevertEntry) bool {
				return entry.Revision != 0 && entry.Difference.Previous.Revision == 0
			})
			if !revert.IsComplete || index < 0 {
				return false
			}
			revert.Entries = slices.Clone(revert.Entries)
			mutate(&history.Reverted, revert, index)
			return true
		})
	}
}

// insertLaterRevocation makes a writer create and delete a key just before revert restores it.
func insertLaterRevocation(history *RevertHistory, revert *Revert, index int) {
	key, revision := revert.Entries[index].Difference.Key, revert.Entries[index].Revision
	isRestore := func(version Version) bool { return version.Key == key && version.Revision == revision }
	history.Log = slices.Insert(slices.Clone(history.Log), slices.IndexFunc(history.Log, isRestore),
		Version{Key: key, Value: 1, Revision: revision - 2}, Version{Key: key, Revision: revision - 1, Deleted: true})
	history.Deletes = append(slices.Clone(history.Deletes), KeyRevision{key, revision - 1})
}

// repeatAuditRecord replaces the record of an acknowledged pin by recordCount copies.
func repeatAuditRecord(recordCount int) func(*History) bool {
	return func(history *History) bool {
		records := history.Audit.Records
		index := slices.IndexFunc(records, func(record AuditRecord) bool {
			return slices.Contains(history.Audit.PinNames, record.getCreatedPin())
		})
		if index < 0 || history.Audit.HasGaps {
			return false
		}
		copies := slices.Repeat(records[index:index+1], recordCount)
		history.Audit.Records = slices.Concat(records[:index], copies, records[index+1:])
		return true
	}
}

var rangeMutations = []Mutation{
	{"reverse page in ascending order", "pages", "not exact", mutateSnapshotPage(func(page *SnapshotPage) {
		page.Snapshot.Rows = cloneReversed(page.Snapshot.Rows)
	})},
	{"page below its limit", "pages", "not exact", mutateSnapshotPage(func(page *SnapshotPage) {
		page.Snapshot.Rows = page.Snapshot.Rows[:page.Options.Limit-1]
	})},
	{"wrong count at a pin", "pages", "counted", func(history *History) bool {
		return mutateElement(&history.Counts, func(count *SnapshotCount) bool {
			if count.Snapshot.IsPinned {
				count.RowCount++
			}
			return count.Snapshot.IsPinned
		})
	}},
	{"missing line in a diff from a pin", "diffs", "not exact", func(history *History) bool {
		return mutateElement(&history.Diffs, func(diff *SnapshotDiff) bool {
			if !diff.From.IsPinned || len(diff.Differences) < 3 {
				return false
			}
			diff.Differences = removeMiddle(diff.Differences)
			return true
		})
	}},
	{"reverse list in ascending order", "leases", "out of order", mutateCallPage("list-page", func(call *Call) {
		call.Page.RowKeys = cloneReversed(call.Page.RowKeys)
	})},
	{"list above its limit", "leases", "above its limit", mutateCallPage("list-page", func(call *Call) {
		call.Page.Limit = len(call.Page.RowKeys) - 1
	})},
	{"reverse list without its rows", "leases", "lacks",
		mutateCallIf(leaseSpace, "list-page", (*CallChecker).hasStableRow, func(call *Call) bool {
			return call.Page.IsReverse && removeReads(call)
		})},
	{"values in a scan of keys", "leases", "not exact", mutateCallPage("scan-page", func(call *Call) {
		call.Page.IsKeysOnly = true
	})},
	{"wrong count of a snapshot", "leases", "counted", mutateCall(leaseSpace, "scan-count", shiftRowCount(1))},
	{"current count too high", "transfers", "counted", shiftCurrentCount(1)},
	{"current count too low", "transfers", "counted", shiftCurrentCount(-1)},
	{"diff in the wrong direction", "transfers", "not exact", mutateCall(transferSpace, "diff", func(call *Call) bool {
		call.Diff = &Diff{call.Diff.Keys, call.Diff.To, call.Diff.From, call.Diff.Differences}
		return len(call.Diff.Differences) > 0
	})},
	{"gap in a partition", "partitions", "differs", removeOverwrittenChange},
	{"write in two partitions", "partitions", "is in both", mutatePartitions(func(first, second *Feed) {
		second.Changes = slices.Concat(second.Changes, first.Changes[:1])
	})},
	{"key in no partition", "partitions", "in no partition", mutatePartitions(func(first, _ *Feed) {
		key := first.Changes[0].Key
		first.Changes = slices.DeleteFunc(slices.Clone(first.Changes), func(change Change) bool { return change.Key == key })
	})},
	{"empty partition", "partitions", "uneven share", mutatePartitions(func(first, _ *Feed) { first.Changes = nil })},
	{"revert of a later revocation", "reverts", "wrong outcome", mutateRevert(insertLaterRevocation)},
	{"unreported key of a revert", "reverts", "not exact", mutateRevert(func(_ *RevertHistory, revert *Revert, _ int) {
		revert.Entries = removeMiddle(revert.Entries)
	})},
	{"conflict with a write", "reverts", "wrong outcome", mutateRevert(func(_ *RevertHistory, revert *Revert, index int) {
		revert.Entries[index].Outcome = revertOutcomeModified
	})},
	{"writes of dry runs", "reverts", "no revert may write", mutateRevert(func(history *RevertHistory, _ *Revert, _ int) {
		for index := range history.Reverts {
			history.Reverts[index].IsDryRun = true
		}
	})},
	{"missing audit record", "audit", "has no record", repeatAuditRecord(0)},
	{"repeated audit record", "audit", "repeats record", repeatAuditRecord(2)},
	{"repeated audit number", "audit", "does not increase", repeatAuditRecord(2)},
}
