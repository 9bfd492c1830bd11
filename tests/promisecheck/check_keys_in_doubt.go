package main

import (
	"fmt"
	"math"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	// maxPrepareDelay exceeds the timeout of each Call, in microseconds. A transaction takes no lock after it.
	maxPrepareDelay = 5_000_000
	// From 32 locks, a recovery reports at least minCoveringRangeCount ranges that also have the keys between locks.
	minCoveringRangeCount = 16
)

var crossCellKinds = []string{"transfer", "conditional-transfer", "cross-cell-txn"}

// InDoubtReport is the claim of a recovery that Ranges have also lost the revisions above LostAfter through
// SourceRevision, because transactions had locked them.
type InDoubtReport struct {
	Ranges                                 []client.Range
	LostAfter, SourceRevision, LostThrough int64
}

// recordRecovery adds the lost intervals and the keys in doubt of group, unless h has them.
func (h *History) recordRecovery(group *cutlinev1.GroupRecovery) {
	isNew := false
	for _, interval := range listLostIntervals(group) {
		if interval.Through != 0 && !slices.Contains(h.LostIntervals, interval) {
			h.LostIntervals, isNew = append(h.LostIntervals, interval), true
		}
	}
	if isNew && len(group.KeysInDoubt) > 0 {
		report := InDoubtReport{LostAfter: group.LostAfter, SourceRevision: group.SourceRevision, LostThrough: group.LostThrough}
		for _, keys := range group.KeysInDoubt {
			report.Ranges = append(report.Ranges, client.Between(string(keys.Start), string(keys.End)))
		}
		h.InDoubtReports = append(h.InDoubtReports, report)
	}
}

// checkKeysInDoubt bounds what excludeLostIntervals excuses, and must precede it. A recorded transaction must explain
// each range in doubt, and the interval must not start before the oldest of those transactions.
func (h *History) checkKeysInDoubt() (violations []Violation) {
	for _, report := range h.InDoubtReports {
		oldestCallTime := int64(math.MaxInt64)
		for _, keys := range report.Ranges {
			if len(report.Ranges) >= minCoveringRangeCount {
				keys = getKeyRange(keys.Start)
			}
			holders := h.listPossibleHolders(keys, report)
			if len(holders) == 0 {
				violations = append(violations, Violation{"lost_interval", fmt.Sprintf(
					"no transaction can have locked the keys in doubt %q at source_revision %d", keys, report.SourceRevision)})
			}
			for _, holder := range holders {
				oldestCallTime = min(oldestCallTime, holder.CallTime)
			}
		}
		// The oldest lock may be inside a covering range.
		isExact := len(report.Ranges) < minCoveringRangeCount && oldestCallTime != math.MaxInt64
		if isExact && report.LostAfter < oldestCallTime-clockTolerance {
			violations = append(violations, Violation{"lost_interval", fmt.Sprintf(
				"lost_after is %d, but no lock of the keys in doubt %q precedes time %d", report.LostAfter, report.Ranges, oldestCallTime)})
		}
	}
	return violations
}

// listPossibleHolders returns the transactions across cells that may have locked all of keys in the source of report.
// An acknowledged transaction that the source has shows that each earlier lock of its key has ended.
func (h *History) listPossibleHolders(keys client.Range, report InDoubtReport) (holders []*Call) {
	space := findKeySpace(keys.Start)
	if space < 0 {
		return nil
	}
	calls, lastWriteTime := h.Spaces[space].Calls, int64(0)
	for _, call := range calls {
		isInSource := call.Outcome == outcomeSucceeded && call.Revision != 0 && call.Revision <= report.SourceRevision
		wasLostEarlier := func(lost LostInterval) bool {
			return lost.Through < report.LostThrough && lost.After < call.Revision && call.Revision <= lost.Through &&
				!lost.Keys.Intersect(keys).IsEmpty()
		}
		if isInSource && slices.Contains(crossCellKinds, call.Kind) && call.writesAll(keys) &&
			!slices.ContainsFunc(h.LostIntervals, wasLostEarlier) {
			lastWriteTime = max(lastWriteTime, call.CallTime)
		}
	}
	for _, call := range calls {
		mayHoldLock := call.CallTime+maxPrepareDelay >= lastWriteTime && call.CallTime-clockTolerance <= report.SourceRevision
		if mayHoldLock && slices.Contains(crossCellKinds, call.Kind) && call.writesAll(keys) {
			holders = append(holders, call)
		}
	}
	return holders
}

// writesAll reports whether one put or one deletion of c includes keys.
func (c *Call) writesAll(keys client.Range) bool {
	return slices.ContainsFunc(c.Puts, func(put Put) bool { return getKeyRange(put.Key) == keys }) ||
		slices.ContainsFunc(c.Deletes, func(deleted client.Range) bool { return deleted.Intersect(keys) == keys })
}
