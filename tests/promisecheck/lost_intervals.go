package main

import (
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// LostInterval holds the revisions above After and through Through, which a recovery may have lost for Keys.
type LostInterval struct {
	Keys           client.Range
	After, Through int64
}

// listLostIntervals returns the interval of the keys of group, and the longer one of each range in doubt.
func listLostIntervals(group *cutlinev1.GroupRecovery) []LostInterval {
	keys := client.Between(string(group.Start), string(group.End))
	intervals := []LostInterval{{keys, max(group.LostAfter, group.SourceRevision), group.LostThrough}}
	for _, inDoubt := range group.KeysInDoubt {
		if locked := keys.Intersect(client.Between(string(inDoubt.Start), string(inDoubt.End))); !locked.IsEmpty() {
			intervals = append(intervals, LostInterval{locked, group.LostAfter, group.LostThrough})
		}
	}
	return intervals
}

// overlapsLoss reports whether a lost interval of keys has a revision from first through last.
func (h *History) overlapsLoss(keys client.Range, first, last int64) bool {
	return slices.ContainsFunc(h.LostIntervals, func(lost LostInterval) bool {
		return lost.After < last && first <= lost.Through && !lost.Keys.Intersect(keys).IsEmpty()
	})
}

// followsRecovery reports whether a read of keys at revision began after the recovery that lost revision.
func (h *History) followsRecovery(keys client.Range, revision, callTime int64) bool {
	return slices.ContainsFunc(h.LostIntervals, func(lost LostInterval) bool {
		return lost.After < revision && revision <= lost.Through && callTime > lost.Through+5e6 &&
			!lost.Keys.Intersect(keys).IsEmpty()
	})
}

// excludeLostIntervals makes the outcome of each request within a lost interval unknown.
func (h *History) excludeLostIntervals() {
	for index := range h.Operations {
		operation := &h.Operations[index]
		first, last := operation.Revision, operation.Revision
		if first == 0 {
			first = h.StartUnixMicroseconds + operation.CallTime.Microseconds() - clockTolerance
			last = h.StartUnixMicroseconds + operation.ReturnTime.Microseconds() + clockTolerance
		}
		if operation.Outcome != outcomeRefused && h.overlapsLoss(getKeyRange(operation.Group), first, last) {
			operation.Outcome, operation.Reads = outcomeUnknown, nil
		}
	}
	isLost := func(snapshot Snapshot) bool {
		return h.isUnknownCut(snapshot.Cut) || slices.ContainsFunc(h.LostIntervals, func(lost LostInterval) bool {
			keys, cut := lost.Keys.Intersect(snapshot.Keys), h.getCut(snapshot.Cut)
			return slices.ContainsFunc(append([]string{keys.Start}, cut.Starts...), func(key string) bool {
				position := max(snapshot.AsOf, cut.getPosition(key))
				return keys.Contains(key) && lost.After < position && position <= lost.Through
			})
		})
	}
	h.Snapshots = slices.DeleteFunc(h.Snapshots, isLost)
	h.Pages = slices.DeleteFunc(h.Pages, func(page SnapshotPage) bool { return isLost(page.Snapshot) })
	h.Counts = slices.DeleteFunc(h.Counts, func(count SnapshotCount) bool { return isLost(count.Snapshot) })
	h.Diffs = slices.DeleteFunc(h.Diffs, func(diff SnapshotDiff) bool { return isLost(diff.From) || isLost(diff.To) })
	for space := range keySpaceCount {
		// The revisions of a namespace are not those of its cell; see checkEtcdAcrossRecoveries.
		if space != etcdSpace {
			h.excludeLostCalls(&h.Spaces[space])
		}
	}
}

// mayHaveLostPut reports whether revision is in a lost interval of a key that call writes.
func (h *History) mayHaveLostPut(call *Call, revision int64) bool {
	return slices.ContainsFunc(call.Puts, func(put Put) bool {
		return h.overlapsLoss(getKeyRange(put.Key), revision, revision)
	})
}

func (h *History) excludeLostCalls(calls *CallHistory) {
	for _, call := range calls.Calls {
		// Sums hold only up to the first lost interval, which can divide a transfer.
		if call.ReadsAllAccounts && len(call.Reads) > 0 &&
			h.overlapsLoss(transferSpace.getKeys(), 0, call.Reads[0].Revision) {
			call.ReadsAllAccounts = false
		}
		isLost := func(read Read) bool {
			// A bounded read may return a lost write within its staleness bound, and at any time without one.
			permitsAnyAge := call.isBounded() && call.Bounds.MaxStaleness == 0
			if !read.IsCurrent && !permitsAnyAge &&
				h.followsRecovery(read.Keys, read.Revision, call.CallTime-call.Bounds.MaxStaleness) {
				h.Violations = append(
					h.Violations,
					Violation{
						"lost_interval",
						fmt.Sprintf(
							"%s on %s at time %d read %q at the lost revision %d",
							call.Kind,
							call.Node,
							call.CallTime,
							read.Keys,
							read.Revision,
						),
					},
				)
			}
			return h.overlapsLoss(read.Keys, read.Revision, read.Revision)
		}
		call.Reads = slices.DeleteFunc(call.Reads, isLost)
		if call.Diff != nil && slices.ContainsFunc(slices.Concat(call.Diff.From, call.Diff.To), isLost) {
			call.Diff = nil
		}
		if count := call.RowCount; count != nil {
			maySeeLoss := len(count.Positions) == 0 && h.overlapsLoss(count.Keys, call.CallTime, call.ReturnTime+clockTolerance)
			if maySeeLoss || slices.ContainsFunc(count.Positions, isLost) {
				call.RowCount = nil
			}
		}
		if call.Outcome == "expired" {
			call.Outcome = outcomeRefused
		}
		ranges := slices.Clone(call.Deletes)
		for _, put := range call.Puts {
			ranges = append(ranges, getKeyRange(put.Key))
		}
		for _, keys := range ranges {
			if h.overlapsLoss(keys, call.Revision, call.Revision) ||
				call.Kind == "delete-range" && h.overlapsLoss(keys, call.CallTime, call.ReturnTime+clockTolerance) {
				call.Outcome, call.Revision = outcomeUnknown, 0
			}
		}
	}
	for _, s := range calls.Subscriptions {
		s.Events = slices.DeleteFunc(s.Events, func(event Event) bool {
			return h.overlapsLoss(getKeyRange(event.Version.Key), event.Version.Revision, event.Version.Revision)
		})
		for _, lost := range h.LostIntervals {
			if !lost.Keys.Intersect(s.Keys).IsEmpty() && s.FromRevision < lost.Through {
				if s.ClosedRevision > lost.Through {
					h.Violations = append(
						h.Violations,
						Violation{
							"lost_interval",
							fmt.Sprintf("%s of %q went from %d to %d, across %+v", s.Name, s.Keys, s.FromRevision, s.ClosedRevision, lost),
						},
					)
				}
				s.ClosedRevision = min(s.ClosedRevision, lost.After)
			}
		}
	}
}
