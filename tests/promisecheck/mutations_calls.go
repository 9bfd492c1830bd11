package main

import (
	"math"
	"slices"
)

// mutateCall changes a copy of one successful call of kind for which mutate returns true.
func mutateCall(space KeySpace, kind string, mutate func(*Call) bool) func(*History) bool {
	return func(history *History) bool {
		return mutateElement(&history.Spaces[space].Calls, func(call **Call) bool {
			changed := **call
			if changed.Kind != kind || changed.Outcome != outcomeSucceeded || !mutate(&changed) {
				return false
			}
			*call = &changed
			return true
		})
	}
}

func mutateSubscription(space KeySpace, mutate func(*Subscription)) func(*History) bool {
	return func(history *History) bool {
		return mutateElement(&history.Spaces[space].Subscriptions, func(subscription **Subscription) bool {
			changed := **subscription
			count, lastRevision := len(changed.Events), min(changed.ClosedRevision, history.Spaces[space].FinalRevision)
			if count < 3 || max(changed.Events[0].Version.Revision, changed.Events[count/2].Version.Revision) > lastRevision {
				return false
			}
			mutate(&changed)
			*subscription = &changed
			return true
		})
	}
}

// mutateReadRow changes a copy of one row that a successful call of kind has read, and for which mutate returns true.
func mutateReadRow(kind string, mutate func(*Version) bool) func(*History) bool {
	return mutateCall(leaseSpace, kind, func(call *Call) bool {
		return mutateElement(&call.Reads, func(read *Read) bool {
			return mutateElement(&read.Rows, func(row *Version) bool {
				changed := *row
				if !mutate(&changed) {
					return false
				}
				*row = changed
				return true
			})
		})
	})
}

// shiftDeadline adds offset microseconds to the deadline of a row that has one.
func shiftDeadline(offset int64) func(*Version) bool {
	return func(row *Version) bool {
		hasDeadline := row.ExpiresAt != 0
		row.ExpiresAt += offset
		return hasDeadline
	}
}

// moveDeadlineAfterExpiry makes a get report a deadline 1 microsecond after the expiry of its row.
func moveDeadlineAfterExpiry(history *History) bool {
	lastRevisions, expiryRevisions := map[string]int64{}, map[KeyRevision]int64{}
	for _, version := range history.Spaces[leaseSpace].Log {
		if version.Expired {
			expiryRevisions[KeyRevision{version.Key, lastRevisions[version.Key]}] = version.Revision
		}
		lastRevisions[version.Key] = version.Revision
	}
	return mutateReadRow("get", func(row *Version) bool {
		revision, isExpired := expiryRevisions[KeyRevision{row.Key, row.Revision}]
		return isExpired && shiftDeadline(revision+1-row.ExpiresAt)(row)
	})(history)
}

func delayCall(call *Call) bool {
	call.CallTime, call.ReturnTime = call.CallTime+3600e6, call.ReturnTime+3600e6
	return true
}

// mutateCallIf is mutateCall for the calls that isSuitable accepts. isSuitable gets the indexes of the valid history.
func mutateCallIf(space KeySpace, kind string, isSuitable func(*CallChecker, *Call) bool, mutate func(*Call) bool) func(*History) bool {
	return func(history *History) bool {
		valid := (&Checker{History: history}).createCallChecker(new(history.Spaces[space]))
		return mutateCall(space, kind, func(call *Call) bool { return isSuitable(valid, call) && mutate(call) })(history)
	}
}

// hasObservedOverwrite reports whether a client has seen a later version of a key that call has read.
// Otherwise call may return the same rows at any later time.
func (e *CallChecker) hasObservedOverwrite(call *Call) bool {
	return slices.ContainsFunc(call.Reads, func(read Read) bool {
		return slices.ContainsFunc(e.listKeys(read.Keys), func(key string) bool {
			next, exists := e.findNextVersion(key, read.Revision)
			return exists && e.getObserveTime(next) != math.MaxInt64
		})
	})
}

// hasStableRow reports whether call has listed a row that was visible before call, and unchanged until after its return.
// A list may omit any other row.
func (e *CallChecker) hasStableRow(call *Call) bool {
	return slices.ContainsFunc(call.Reads, func(read Read) bool {
		return slices.ContainsFunc(read.Rows, func(row Version) bool {
			next, exists := e.findNextVersion(row.Key, row.Revision)
			return e.getObserveTime(row) < call.CallTime && (!exists || next.Revision > call.ReturnTime+clockTolerance)
		})
	})
}

func removeReads(call *Call) bool {
	call.Reads = nil
	return true
}

// extendRenewalPastExpiry makes a renewal last 1 microsecond beyond clockTolerance after the expiry of a row of its lease.
func extendRenewalPastExpiry(history *History) bool {
	leaseByKey, expiryByLease := map[string]int64{}, map[int64]int64{}
	for _, version := range history.Spaces[leaseSpace].Log {
		if lease := leaseByKey[version.Key]; version.Expired && lease != 0 {
			expiryByLease[lease] = version.Revision
		}
		leaseByKey[version.Key] = version.Lease
	}
	return mutateCall(leaseSpace, "renew", func(call *Call) bool {
		revision, isExpired := expiryByLease[call.Lease]
		call.TTL = revision + clockTolerance + 1 - call.CallTime
		return isExpired
	})(history)
}

// removeEtcdDeletes removes all calls that delete keys, if a row without a lease was deleted.
func removeEtcdDeletes(history *History) bool {
	space := &history.Spaces[etcdSpace]
	space.Calls = slices.DeleteFunc(slices.Clone(space.Calls), func(call *Call) bool { return len(call.Deletes) > 0 })
	leaseByKey := map[string]int64{}
	for _, version := range space.Log {
		if version.Deleted && leaseByKey[version.Key] == 0 {
			return true
		}
		leaseByKey[version.Key] = version.Lease
	}
	return false
}

var callMutations = []Mutation{
	{"early expiry of a lease", "leases", "lasts until", extendRenewalPastExpiry},
	{"repeated expiry", "leases", "follows", func(history *History) bool {
		index := slices.IndexFunc(history.Spaces[leaseSpace].Log, func(version Version) bool { return version.Expired })
		if index >= 0 {
			history.Spaces[leaseSpace].Log = slices.Insert(slices.Clone(history.Spaces[leaseSpace].Log), index,
				history.Spaces[leaseSpace].Log[index])
		}
		return index >= 0
	}},
	{
		"refused leased put applied",
		"leases",
		"rejected write",
		mutateCall(
			leaseSpace,
			"put",
			func(call *Call) bool { call.Outcome = outcomeRefused; return call.Puts[0].Lease != 0 },
		),
	},
	{
		"fenced write after the release",
		"leases",
		"after the release",
		mutateCall(leaseSpace, "fenced-put", func(call *Call) bool { call.Fence.Revision--; return true }),
	},
	{"stale get", "leases", "is stale", mutateCallIf(leaseSpace, "get", (*CallChecker).hasObservedOverwrite, func(call *Call) bool {
		return len(call.Reads[0].Rows) > 0 && call.Reads[0].Rows[0].Lease != 0 && delayCall(call)
	})},
	{"incomplete etcd range", "etcd", "not exact", mutateCall(etcdSpace, "etcd-range", func(call *Call) bool {
		read := call.Reads[0]
		call.Reads = []Read{{Keys: read.Keys, Revision: read.Revision}}
		return len(read.Rows) > 0
	})},
	{"earlier deadline in a current read", "leases", "not exact", mutateReadRow("get", func(row *Version) bool {
		return shiftDeadline(row.CreateRevision - row.ExpiresAt)(row)
	})},
	{
		"missing deadline in a current read",
		"leases",
		"not exact",
		mutateReadRow("list", func(row *Version) bool { return shiftDeadline(-row.ExpiresAt)(row) }),
	},
	{
		"deadline on a row without a TTL",
		"leases",
		"not exact",
		mutateReadRow("get", func(row *Version) bool { return !shiftDeadline(1)(row) }),
	},
	{
		"wrong value with a moved deadline",
		"leases",
		"not exact",
		mutateReadRow("txn", func(row *Version) bool { row.Value++; return shiftDeadline(1)(row) }),
	},
	{"moved deadline in a scan at a cut", "leases", "not exact", mutateReadRow("scan-at-cut", shiftDeadline(1))},
	{"moved deadline in a scan as of a time", "leases", "not exact", mutateReadRow("scan-as-of", shiftDeadline(1))},
	{"moved deadline in a get as of a time", "leases", "not exact", mutateReadRow("get-as-of", shiftDeadline(1))},
	{"expiry before the moved deadline", "leases", "before the moved deadline", moveDeadlineAfterExpiry},
	{
		"old etcd header",
		"etcd",
		"too low",
		mutateCall(etcdSpace, "etcd-put", func(call *Call) bool { call.Header -= 20e6; return true }),
	},
	{
		"stale get of a fast client",
		"open-loop",
		"is stale",
		mutateCallIf(openLoopSpace, "fast-get", (*CallChecker).hasObservedOverwrite, delayCall),
	},
	{
		"lost write of a fast client",
		"open-loop",
		"write is missing",
		mutateCall(openLoopSpace, "fast-put", func(call *Call) bool {
			call.ID = -call.ID
			return true
		}),
	},
	{"missing row in a get at a cut", "open-loop", "not exact", mutateCall(openLoopSpace, "get-at-cut", removeReadRow)},
	{"request with a revoked grant", "open-loop", "without a grant", func(history *History) bool {
		history.Revocations = []Revocation{{Prefix: openLoopSpace.getKeys().Start, EndTime: math.MaxInt64}}
		return slices.ContainsFunc(history.Spaces[openLoopSpace].Calls, func(call *Call) bool {
			return call.Kind == "fast-put" && call.Outcome == outcomeSucceeded
		})
	}},
	{"empty list", "leases", "lacks", mutateCallIf(leaseSpace, "list", (*CallChecker).hasStableRow, removeReads)},
	{"unrequested deletion", "etcd", "no call requested the deletion", removeEtcdDeletes},
	{
		"gap in an etcd watch",
		"etcd",
		"etcd watch",
		mutateSubscription(etcdSpace, func(s *Subscription) { s.Events = removeMiddle(s.Events) }),
	},
	{
		"duplicate in a native watch",
		"leases",
		"watch",
		mutateSubscription(leaseSpace, func(s *Subscription) { s.Events = slices.Concat(s.Events, s.Events[:1]) }),
	},
}

// removeReadRow removes one row with a nonzero value from the reads of call.
func removeReadRow(call *Call) bool {
	return mutateElement(&call.Reads, func(read *Read) bool {
		if len(read.Rows) == 0 || read.Rows[0].Value == 0 {
			return false
		}
		read.Rows = read.Rows[1:]
		return true
	})
}
