package main

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/muralto/cutline/client"
)

// getLeaseBounds returns the time until which lease must not expire, and the time of its first revocation.
func (e *CallChecker) getLeaseBounds(lease int64) (liveUntil, revokeTime int64) {
	revokeTime = math.MaxInt64
	for _, call := range e.callsByLease[lease] {
		if call.isRevocation() && call.mayHaveEffect() {
			revokeTime = min(revokeTime, call.CallTime)
		} else if call.Outcome == outcomeSucceeded && call.Kind != "session-is-live" {
			liveUntil = max(liveUntil, call.CallTime+call.TTL)
		}
	}
	return liveUntil, revokeTime
}

func (c *Call) reportsEndedLease() bool {
	return c.Outcome == outcomeNotFound || c.Kind == "fenced-put" && c.Outcome == outcomeConditionFailed ||
		c.isRevocation() && c.Outcome == outcomeSucceeded
}

func (e *CallChecker) checkLeases() {
	rowsByLease := map[int64][]Version{}
	for _, version := range e.Log {
		rowsByLease[version.Lease] = append(rowsByLease[version.Lease], version)
	}
	for lease, calls := range e.callsByLease {
		if e.isLeaseAffectedByLoss(lease) {
			continue
		}
		liveUntil, revokeTime := e.getLeaseBounds(lease)
		endTime := int64(math.MaxInt64)
		revisionByGroup := map[string]int64{}
		for _, row := range rowsByLease[lease] {
			if next, _ := e.findNextVersion(row.Key, row.Revision); next.Expired {
				endTime = min(endTime, e.getObserveTime(next))
				if group := row.Key[:len(row.Key)-1]; strings.Contains(group, "/g/") {
					if revisionByGroup[group] = cmp.Or(
						revisionByGroup[group],
						next.Revision,
					); revisionByGroup[group] != next.Revision {
						e.addViolation("atomic", "the keys of lease %d in group %q expired at several revisions", lease, group)
					}
				}
			}
		}
		for _, call := range calls {
			if !call.reportsEndedLease() {
				continue
			}
			if endTime = min(endTime, call.ReturnTime); call.ReturnTime < min(liveUntil, revokeTime) {
				e.addViolation("no_early_expiry", "lease %d lasts until %d, but has ended in %+v; revocations: %s", lease,
					liveUntil, *call, formatCalls(calls, (*Call).isRevocation))
			}
			for _, row := range rowsByLease[lease] {
				if next, exists := e.findNextVersion(
					row.Key,
					row.Revision,
				); call.isRevocation() && call.Revision != 0 &&
					(!exists || next.Revision > call.Revision) {
					e.addViolation("lease_end", "%+v lasts until %d, after the revocation %+v", row, next.Revision, *call)
				}
			}
		}
		for _, call := range calls {
			if call.Outcome == outcomeSucceeded && !call.isRevocation() && call.CallTime > endTime {
				e.addViolation("lease_end", "lease %d had ended by %d, but %+v succeeded", lease, endTime, *call)
			}
			if call.Outcome == outcomeSucceeded && call.Kind == "lease-keys" {
				e.checkLeaseKeys(call, rowsByLease[lease])
			}
		}
	}
}

// checkLeaseKeys requires that a list has each key that was attached during the whole call, and only keys of its lease.
func (e *CallChecker) checkLeaseKeys(call *Call, rows []Version) {
	keys := strings.Fields(call.LockKey)
	for _, row := range rows {
		if next, _ := e.findNextVersion(
			row.Key,
			row.Revision,
		); e.getObserveTime(row) < call.CallTime && next.Revision > call.ReturnTime+clockTolerance &&
			!slices.Contains(keys, row.Key) {
			e.addViolation("lease-keys", "%+v lacks %+v", *call, row)
		}
	}
	for index, key := range keys {
		if index > 0 && keys[index-1] >= key || !slices.ContainsFunc(rows, func(row Version) bool {
			next, exists := e.findNextVersion(key, row.Revision)
			return row.Key == key && (!exists || e.getObserveTime(next) > call.CallTime)
		}) {
			e.addViolation("lease-keys", "%+v must not have key %q at index %d", *call, key, index)
		}
	}
}

func (e *CallChecker) checkFences() {
	for _, call := range e.Calls {
		for _, version := range e.appliedVersions[call.ID] {
			if release, exists := e.findNextVersion(
				call.LockKey,
				call.Fence.Revision,
			); call.Kind == "fenced-put" && exists && version.Revision >= release.Revision &&
				!e.isLeaseAffectedByLoss(int64(call.Fence.Lease)) {
				e.addViolation("fencing", "%+v took effect at %d, after the release %+v", *call, version.Revision, release)
			}
			if call.Kind == "acquire" && version.Version != 1 {
				e.addViolation("fencing", "%+v replaced the row of another holder", *call)
			}
		}
	}
}

// isLeaseAffectedByLoss reports whether a recovery may have lost a call of lease, or its end.
func (e *CallChecker) isLeaseAffectedByLoss(lease int64) bool {
	return slices.ContainsFunc(e.callsByLease[lease], func(call *Call) bool {
		return e.base.overlapsLoss(client.Range{}, call.CallTime, call.ReturnTime+call.TTL+1e6)
	})
}
