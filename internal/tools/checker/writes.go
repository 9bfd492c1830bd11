package checker

import (
	"cmp"
	"slices"
	"sort"
)

// The checks in this file need no search. The searches in linearize.go imply most
// of them, but these name the promise and the two events that conflict.

// checkProvenance traces each row to the put with its value. An increment can
// produce any number, so counters are left to the searches.
func (v *verifier) checkProvenance(key *keyHistory) {
	putsByValue := map[ByteString][]*Operation{}
	for _, write := range key.writes {
		if write.Outcome != OutcomeOK && write.Outcome != OutcomeUnknown {
			v.report.countCheck(PromiseRefusal, false)
		}
		if write.Kind == KindPut {
			putsByValue[write.Value] = append(putsByValue[write.Value], write)
		}
	}
	if key.isCounter() {
		return
	}
	firstRevisions := map[*Operation]int64{}
	for _, read := range key.reads {
		if read.row == nil {
			continue
		}
		puts := putsByValue[read.row.Value]
		if len(puts) == 0 {
			v.report.addViolation(read.getPromise(), "no put has this value: %v", read)
		}
		if len(puts) != 1 {
			continue
		}
		put := puts[0]
		if read.row.SourceRevision != put.SourceRevision {
			v.report.addViolation(read.getPromise(), "%s has another source revision than %v", formatEvent(put), read)
		}
		if put.Outcome != OutcomeOK && put.Outcome != OutcomeUnknown {
			v.report.addViolation(PromiseRefusal, "%s took effect: %v", formatEvent(put), read)
			continue
		}
		if _, isKnown := firstRevisions[put]; !isKnown {
			firstRevisions[put] = read.row.Revision
			if put.Outcome == OutcomeOK {
				firstRevisions[put] = put.Revision
			} else {
				v.checkAssignedRevision(put, read.row.Revision)
			}
		}
		if v.report.countCheck(PromiseAtMostOnce, read.row.Revision != firstRevisions[put]) {
			v.report.addViolation(PromiseAtMostOnce, "%s took effect at revision %d and again: %v", formatEvent(put), firstRevisions[put], read)
		}
	}
}

// checkRevisions checks the revision of each acknowledged write.
func (v *verifier) checkRevisions(key *keyHistory) {
	var responses []revisionEvent
	for _, write := range key.writes {
		if write.isAnswered() {
			responses = append(responses, revisionEvent{write.Return, write.Revision})
		}
	}
	for _, read := range key.reads {
		responses = append(responses, revisionEvent{read.getReturn(), read.position})
	}
	highest := newRevisionMaximum(responses)
	isUsed := map[int64]bool{}
	newestCut := v.getNewestCut()
	for _, write := range key.writes {
		if write.Outcome != OutcomeOK {
			continue
		}
		earlierRevision := highest.getBefore(write.Call)
		if v.report.countCheck(PromiseRevisionOrder, write.Revision <= earlierRevision || isUsed[write.Revision]) {
			v.report.addViolation(PromiseRevisionOrder, "the revision is not unique, or not above %d, which was returned before the call: %s",
				earlierRevision, formatEvent(write))
		}
		isUsed[write.Revision] = true
		v.checkAssignedRevision(write, write.Revision)
		isOmitted := newestCut == nil || newestCut.getPosition(key.key) < write.Revision
		if !v.options.lacksFinalCut && v.report.countCheck(PromiseCutInclusion, isOmitted) {
			v.report.addViolation(PromiseCutInclusion, "no recorded cut contains %s", formatEvent(write))
		}
	}
}

// checkAssignedRevision checks the lower bounds for the revision of write that
// come from other keys and from cuts.
func (v *verifier) checkAssignedRevision(write *Operation, revision int64) {
	if write.AfterRevision != 0 && v.report.countCheck(PromiseCausalOrder, revision <= write.AfterRevision) {
		v.report.addViolation(PromiseCausalOrder, "revision %d is not above after_revision: %s", revision, formatEvent(write))
	}
	if cut := v.findCutBefore(write.Call); cut != nil && v.report.countCheck(PromiseCutFinal, revision <= cut.getReportedPosition(write.Key)) {
		v.report.addViolation(PromiseCutFinal, "cut %d had position %d before this write was sent, which got revision %d: %s",
			cut.Number, cut.getReportedPosition(write.Key), revision, formatEvent(write))
	}
}

// checkDurability checks that a write, once acknowledged or read, is visible in
// each later linearizable read, unless a newer write replaced it.
func (v *verifier) checkDurability(key *keyHistory) {
	lastReadCall := Timestamp(-1)
	for _, read := range key.reads {
		if read.operation != nil {
			lastReadCall = max(lastReadCall, read.operation.Call)
		}
	}
	for _, write := range key.writes {
		if write.Outcome != OutcomeOK {
			continue
		}
		if v.report.countCheck(PromiseDurable, lastReadCall <= write.Return) {
			v.report.addInconclusive("no linearizable read follows %s", formatEvent(write))
		}
	}
	highest := key.listSavedRevisions()
	deletes := key.findWrites(KindDelete, OutcomeOK)
	hasUnknownDelete := len(key.findWrites(KindDelete, OutcomeUnknown)) > 0
	for _, read := range key.reads {
		if read.operation == nil {
			continue
		}
		revision := highest.getBefore(read.operation.Call)
		isLost := read.row != nil && read.row.Revision < revision
		if read.row == nil && revision != 0 && !hasUnknownDelete {
			isLost = !slices.ContainsFunc(deletes, func(write *Operation) bool {
				return write.Revision >= revision && write.Call <= read.operation.Return
			})
		}
		if isLost {
			v.report.addViolation(PromiseDurable, "key %q had a write at revision %d, and then %v", key.key, revision, read)
			return
		}
	}
}

// listSavedRevisions returns the revisions of the writes to k, by the time at which each was acknowledged or read.
func (k *keyHistory) listSavedRevisions() revisionMaximum {
	saved := []revisionEvent{}
	for _, read := range k.reads {
		if read.row != nil {
			saved = append(saved, revisionEvent{read.getReturn(), read.row.Revision})
		}
	}
	for _, write := range k.writes {
		if write.Outcome == OutcomeOK {
			saved = append(saved, revisionEvent{write.Return, write.Revision})
		}
	}
	return newRevisionMaximum(saved)
}

// revisionEvent is a revision that a client received at a time.
type revisionEvent struct {
	timestamp Timestamp
	revision  int64
}

// revisionMaximum is the running maximum of revisions, sorted by time.
type revisionMaximum []revisionEvent

func newRevisionMaximum(events []revisionEvent) revisionMaximum {
	slices.SortFunc(events, func(a, b revisionEvent) int { return cmp.Compare(a.timestamp, b.timestamp) })
	var highest int64
	for index := range events {
		highest = max(highest, events[index].revision)
		events[index].revision = highest
	}
	return events
}

// getBefore returns the highest revision that was received before timestamp, or 0.
func (m revisionMaximum) getBefore(timestamp Timestamp) int64 {
	count := sort.Search(len(m), func(index int) bool { return m[index].timestamp >= timestamp })
	if count == 0 {
		return 0
	}
	return m[count-1].revision
}
