package main

import (
	"cmp"
	"fmt"
	"slices"
)

func (e *CallChecker) checkPuts() {
	for key, versions := range e.versionsByKey {
		for index, version := range versions {
			previous := e.findRow(key, version.Revision-1)
			if index > 0 && versions[index-1].Revision >= version.Revision || version.Deleted && previous.Revision == 0 {
				e.addViolation("feed_order", "%+v follows %+v", version, versions[max(index-1, 0)])
			}
			if version.Deleted {
				continue
			}
			callID := version.Value / valueFactor
			if version.Value%valueFactor != 0 || e.space == transferSpace {
				callID = max(version.Value-previous.Value, previous.Value-version.Value)
			}
			call, putIndex := e.callByID[callID], -1
			if call != nil {
				putIndex = slices.IndexFunc(call.Puts, func(put Put) bool { return put.Key == key })
			}
			if putIndex < 0 {
				e.addViolation("linearizable", "no call requested %+v", version)
				continue
			}
			e.appliedVersions[callID] = append(e.appliedVersions[callID], version)
			put := call.Puts[putIndex]
			expected := Version{
				Key:            key,
				Value:          version.Value,
				Revision:       version.Revision,
				CreateRevision: cmp.Or(previous.CreateRevision, version.Revision),
				Version:        previous.Version + 1,
				Lease:          put.Lease,
			}
			switch {
			case call.Kind == "acquire" && call.Outcome != outcomeSucceeded:
				expected.Lease = version.Lease
			case put.KeepsExpiry:
				expected.ExpiresAt, expected.Lease = previous.ExpiresAt, previous.Lease
			case put.TTL != 0:
				expected.ExpiresAt = version.Revision + put.TTL
			}
			if version != expected {
				e.addViolation("feed_content", "%+v wrote %+v, expected %+v", *call, version, expected)
			}
			if e.getObserveTime(version) < call.CallTime {
				e.addViolation("linearizable", "%+v is ordered before a version that was visible before the call %+v",
					version, *call)
			}
		}
	}
	for _, call := range e.Calls {
		versions := e.appliedVersions[call.ID]
		switch {
		case call.Outcome == "invalid" || call.Outcome == "expired":
			e.addViolation("api", "a valid call failed: %+v", *call)
		case slices.ContainsFunc(versions, func(version Version) bool { return version.Revision != versions[0].Revision }):
			e.addViolation("at_most_once", "write applied more than once: %+v by %+v", versions, *call)
		case call.Outcome == outcomeSucceeded && len(call.Puts) > 0 && (len(versions) != len(call.Puts) ||
			versions[0].Revision != call.Revision || call.Kind == "write-rows" && call.Count != int64(len(versions))):
			e.addViolation("durable", "acknowledged write is missing: %+v has the versions %+v", *call, versions)
		case len(versions) > 0 && call.Outcome != outcomeSucceeded && call.Outcome != outcomeUnknown:
			e.addViolation("refusal", "rejected write took effect: %+v has the versions %+v", *call, versions)
		case len(versions) > 0 && len(versions) != len(call.Puts) && call.Kind != "write-rows" &&
			!e.base.mayHaveLostPut(call, versions[0].Revision):
			e.addViolation("atomic", "%+v has only the versions %+v", *call, versions)
		}
	}
}

// checkDeletes requires a cause for each delete, and the deletes of each acknowledged call.
func (e *CallChecker) checkDeletes() {
	callsByKey := map[string][]*Call{}
	for _, call := range e.Calls {
		for _, keys := range call.Deletes {
			deletedCount := int64(0)
			for _, key := range e.listKeys(keys) {
				if call.mayHaveEffect() {
					callsByKey[key] = append(callsByKey[key], call)
				}
				if call.Outcome != outcomeSucceeded {
					continue
				}
				if call.Kind != "delete-range" {
					if e.findRow(key, call.Revision-1).Revision != 0 {
						deletedCount++
					}
					if e.findRow(key, call.Revision).Revision != 0 {
						e.addViolation("durable", "%+v did not delete key %q", *call, key)
					}
					continue
				}
				if row := e.findRow(
					key,
					call.ReturnTime+clockTolerance,
				); row.Revision != 0 &&
					e.getObserveTime(row) < call.CallTime {
					e.addViolation("range_delete", "%+v did not delete %+v", *call, row)
				}
				startIndex := e.findNextIndex(key, call.CallTime-clockTolerance)
				endIndex := e.findNextIndex(key, call.ReturnTime+clockTolerance)
				for _, version := range e.versionsByKey[key][startIndex:endIndex] {
					if version.Deleted && !version.Expired {
						deletedCount++
					}
				}
			}
			if call.Outcome == outcomeSucceeded &&
				(call.Count > deletedCount || call.Count < deletedCount && call.Kind != "delete-range") {
				e.addViolation("range_delete", "%+v deleted %d keys", *call, deletedCount)
			}
		}
	}
	var delays []int64
	for key, versions := range e.versionsByKey {
		for _, version := range versions {
			previous, observeTime := e.findRow(key, version.Revision-1), e.getObserveTime(version)
			if !version.Deleted {
				continue
			}
			liveUntil, revokeTime := e.getLeaseBounds(previous.Lease)
			deleteTime := min(observeTime, version.Revision+clockTolerance)
			if e.space == etcdSpace {
				deleteTime = observeTime // The revisions of a namespace are not times.
			}
			if version.Expired && version.Revision < previous.ExpiresAt {
				deleteTime = version.Revision
			}
			switch {
			case e.isLeaseAffectedByLoss(previous.Lease):
			case version.Expired && previous.ExpiresAt == 0 && previous.Lease == 0:
				e.addViolation("no_early_expiry", "the permanent row %+v expired at %d", previous, version.Revision)
			case version.Expired && deleteTime < max(previous.ExpiresAt, liveUntil):
				e.addViolation("no_early_expiry", "%+v expired early, at %d; its lease lasts until %d", previous,
					version.Revision, liveUntil)
			case version.Expired:
				if previous.ExpiresAt != 0 {
					delays = append(delays, (version.Revision-previous.ExpiresAt)/1000)
				}
			case previous.Lease != 0 && e.space == etcdSpace && liveUntil <= deleteTime:
			case previous.Lease != 0 && (revokeTime <= deleteTime || len(e.callsByLease[previous.Lease]) == 0):
			case !slices.ContainsFunc(callsByKey[key], func(call *Call) bool {
				return call.Revision == version.Revision || call.Revision == 0 && call.CallTime <= deleteTime &&
					(version.Revision <= call.ReturnTime+clockTolerance ||
						call.Outcome == outcomeUnknown && version.Revision < call.CallTime+15e6)
			}) && !e.isPartOfFailedRangeDelete(version):
				e.addViolation("feed_content", "no call requested the deletion of %+v at %d; calls of its lease: %s",
					previous, version.Revision, formatCalls(e.callsByLease[previous.Lease], (*Call).isRevocation))
			}
		}
		if last := versions[len(versions)-1]; last.ExpiresAt != 0 || last.Lease != 0 {
			e.addViolation("lease_end", "%+v has not expired by %d", last, e.FinalRevision)
		}
	}
	if slices.Sort(delays); len(delays) > 0 && !e.base.isQuiet {
		fmt.Printf("ttl_expiries=%d delay_ms: minimum=%d median=%d maximum=%d\n", len(delays), delays[0],
			delays[len(delays)/2], delays[len(delays)-1])
	}
}

// isPartOfFailedRangeDelete reports whether a DeleteRange can have written version before a later step was refused.
func (e *CallChecker) isPartOfFailedRangeDelete(version Version) bool {
	return slices.ContainsFunc(e.Calls, func(call *Call) bool {
		return call.Kind == "delete-range" && call.Count > 0 && call.Deletes[0].Contains(version.Key) &&
			call.CallTime-clockTolerance <= version.Revision && version.Revision <= call.ReturnTime+clockTolerance
	})
}
