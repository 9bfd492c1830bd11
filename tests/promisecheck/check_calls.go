package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/muralto/cutline/client"
)

// clockTolerance bounds the difference between a revision and the wall clock of the recorder, in microseconds.
const clockTolerance = 250_000

// CallChecker checks a CallHistory. Each response carries a revision, so it needs no search:
// Log must agree with the writes, each read with Log, and the revisions with real time.
type CallChecker struct {
	*CallHistory
	base          *Checker
	space         KeySpace
	callByID      map[int64]*Call
	versionsByKey map[string][]Version
	sortedKeys    []string
	// observeTimes holds the time at which any client first saw each version, or a later one of its key.
	observeTimes map[KeyRevision]int64
	// appliedVersions maps a call ID to the versions that it has written.
	appliedVersions map[int64][]Version
	callsByLease    map[int64][]*Call
}

func (c *Checker) checkCalls(space KeySpace) {
	if c.Spaces[space].FinalRevision == 0 {
		if len(c.Spaces[space].Calls) > 0 {
			fmt.Printf("the calls of key space %v are unchecked, because its change feed is incomplete\n", space)
			c.isInconclusive = true
		}
		return
	}
	e := c.createCallChecker(&c.Spaces[space])
	e.space = space
	if space == etcdSpace && c.UsesRecovery {
		e.checkEtcdAcrossRecoveries()
		return
	}
	e.checkPuts()
	e.checkDeletes()
	e.checkReads()
	e.checkBounds()
	e.checkLists()
	e.checkRangeQueries()
	e.checkLeases()
	e.checkFences()
	e.checkSubscriptions()
	switch space {
	case leaseSpace:
		e.checkMovedDeadlines()
	case etcdSpace:
		e.checkHeaders()
		e.checkDenseRevisions()
	case transferSpace:
		e.checkSums()
		e.checkConflictOrder()
	case openLoopSpace:
		e.checkRevocations()
	}
}

func (c *Checker) createCallChecker(history *CallHistory) *CallChecker {
	e := &CallChecker{
		CallHistory:     history,
		base:            c,
		callByID:        map[int64]*Call{},
		versionsByKey:   map[string][]Version{},
		observeTimes:    map[KeyRevision]int64{},
		appliedVersions: map[int64][]Version{},
		callsByLease:    map[int64][]*Call{},
	}
	e.buildIndexes()
	return e
}

func (e *CallChecker) addViolation(promise, format string, arguments ...any) {
	e.base.violations = append(e.base.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
}

func (e *CallChecker) addObservation(key string, revision, time int64) {
	if earlier, isKnown := e.observeTimes[KeyRevision{key, revision}]; !isKnown || time < earlier {
		e.observeTimes[KeyRevision{key, revision}] = time
	}
}

func (e *CallChecker) getObserveTime(version Version) int64 {
	return e.observeTimes[KeyRevision{version.Key, version.Revision}]
}

func (e *CallChecker) buildIndexes() {
	for _, version := range e.Log {
		e.versionsByKey[version.Key] = append(e.versionsByKey[version.Key], version)
	}
	e.sortedKeys = slices.Sorted(maps.Keys(e.versionsByKey))
	for _, call := range e.Calls {
		e.callByID[call.ID] = call
		lease := cmp.Or(call.Lease, int64(call.Fence.Lease))
		for _, put := range call.Puts {
			if lease = cmp.Or(lease, put.Lease); call.Outcome == outcomeSucceeded {
				e.addObservation(put.Key, call.Revision, call.ReturnTime)
			}
		}
		if lease != 0 {
			e.callsByLease[lease] = append(e.callsByLease[lease], call)
		}
		for _, read := range call.Reads {
			for _, key := range e.listKeys(read.Keys) {
				if index := e.findNextIndex(key, read.Revision); index > 0 {
					e.addObservation(key, e.versionsByKey[key][index-1].Revision, call.ReturnTime)
				}
			}
		}
	}
	for _, subscription := range e.Subscriptions {
		for _, event := range subscription.Events {
			e.addObservation(event.Version.Key, event.Version.Revision, event.ReceiveTime)
		}
	}
	for key, versions := range e.versionsByKey {
		earliest := int64(math.MaxInt64)
		for _, version := range slices.Backward(versions) {
			e.addObservation(key, version.Revision, earliest)
			earliest = e.getObserveTime(version)
		}
	}
}

func (e *CallChecker) listKeys(keys client.Range) []string {
	startIndex := sort.SearchStrings(e.sortedKeys, keys.Start)
	return e.sortedKeys[startIndex:sort.SearchStrings(e.sortedKeys, max(keys.Start, keys.End))]
}

// findNextIndex returns the index of the first version of key above revision.
func (e *CallChecker) findNextIndex(key string, revision int64) int {
	versions := e.versionsByKey[key]
	return sort.Search(len(versions), func(index int) bool { return versions[index].Revision > revision })
}

func (e *CallChecker) findNextVersion(key string, revision int64) (Version, bool) {
	if index := e.findNextIndex(key, revision); index < len(e.versionsByKey[key]) {
		return e.versionsByKey[key][index], true
	}
	return Version{}, false
}

// findRow returns the zero Version if key is absent at revision.
func (e *CallChecker) findRow(key string, revision int64) Version {
	if index := e.findNextIndex(key, revision); index > 0 && !e.versionsByKey[key][index-1].Deleted {
		return e.versionsByKey[key][index-1]
	}
	return Version{}
}

func (c *Call) isRevocation() bool { return strings.HasSuffix(c.Kind, "revoke") || c.Kind == "close" }

func (c *Call) mayHaveEffect() bool {
	return c.Outcome == outcomeSucceeded || c.Outcome == outcomeUnknown
}

func formatCalls(calls []*Call, isIncluded func(*Call) bool) (text string) {
	for _, call := range calls {
		if isIncluded(call) {
			text += fmt.Sprintf("%+v ", *call)
		}
	}
	return text
}

func (c *Call) describeTimes() string {
	return fmt.Sprintf("%s %v on %q, called at %d, returned at %d, with revision %d", c.Kind, c.Puts, c.Node,
		c.CallTime, c.ReturnTime, c.Revision)
}
