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
			if count := len(changed.Events); count < 3 || changed.Events[count/2].Version.Revision > changed.ClosedRevision {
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

var callMutations = []Mutation{
	{"early expiry of a lease", "leases", "lasts until", func(history *History) bool {
		history.Spaces[leaseSpace].Calls = slices.Clone(history.Spaces[leaseSpace].Calls)
		for index, call := range history.Spaces[leaseSpace].Calls {
			if call.Kind == "renew" {
				history.Spaces[leaseSpace].Calls[index] = new(*call)
				history.Spaces[leaseSpace].Calls[index].TTL += 500_000
			}
		}
		return len(history.Spaces[leaseSpace].Calls) > 0
	}},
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
	{"stale get", "leases", "is stale", mutateCall(leaseSpace, "get", func(call *Call) bool {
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
	{"stale get of a fast client", "open-loop", "is stale", mutateCall(openLoopSpace, "fast-get", delayCall)},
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
		return true
	}},
	{"empty list", "leases", "lacks", mutateCall(leaseSpace, "list", func(call *Call) bool {
		rowCount := len(call.Reads)
		call.Reads = nil
		return rowCount > 30
	})},
	{"unrequested deletion", "etcd", "no call requested the deletion", func(history *History) bool {
		calls := &history.Spaces[etcdSpace].Calls
		*calls = slices.DeleteFunc(slices.Clone(*calls), func(call *Call) bool { return call.Kind == "etcd-delete" })
		return len(*calls) > 0
	}},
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
