package main

import (
	"slices"
)

func (c *Call) isList() bool { return c.Kind == "list" || c.Kind == "list-page" }

func (e *CallChecker) checkRangeQueries() {
	for _, call := range e.Calls {
		switch {
		case call.Page != nil:
			e.checkPage(call)
		case call.Diff != nil:
			e.checkDiff(call)
		case call.RowCount != nil:
			e.checkRowCount(call)
		}
	}
}

// checkPage verifies the order, the range and the limit. checkReads and checkLists verify the rows.
func (e *CallChecker) checkPage(call *Call) {
	page := call.Page
	if page.Limit > 0 && len(page.RowKeys) > page.Limit {
		e.addViolation("pages", "%s has %d rows, above its limit %d", call.describeTimes(), len(page.RowKeys), page.Limit)
	}
	ascending := slices.Clone(page.RowKeys)
	if page.IsReverse {
		slices.Reverse(ascending)
	}
	for index, key := range ascending {
		if !page.Keys.Contains(key) || index > 0 && ascending[index-1] >= key {
			e.addViolation("pages", "%s with %+v has a key out of order or range: %.200q in %.200q", call.describeTimes(),
				page.PageOptions, key, page.Keys)
		}
	}
}

// findRowAtPositions returns the row of key at the revision of the element of positions that contains key.
func (e *CallChecker) findRowAtPositions(key string, positions []Read) Version {
	index := slices.IndexFunc(positions, func(position Read) bool { return position.Keys.Contains(key) })
	return e.findRow(key, positions[index].Revision)
}

// hasSameContent is the negation of "differs" in docs/ranges.md.
func (v Version) hasSameContent(other Version) bool {
	hasSameExpiry := v.Lease == other.Lease && (v.ExpiresAt == 0) == (other.ExpiresAt == 0)
	return (v.Revision == 0) == (other.Revision == 0) && v.Value == other.Value && hasSameExpiry
}

// listDifferences returns the lines of diff according to Log.
func (e *CallChecker) listDifferences(diff *Diff) (differences []Difference[Version]) {
	for _, key := range e.listKeys(diff.Keys) {
		previous, row := e.findRowAtPositions(key, diff.From), e.findRowAtPositions(key, diff.To)
		if !previous.hasSameContent(row) {
			differences = append(differences, Difference[Version]{key, previous, row})
		}
	}
	return differences
}

func (e *CallChecker) checkDiff(call *Call) {
	if difference := describeDifference(call.Diff.Differences, e.listDifferences(call.Diff)); difference != "" {
		e.addViolation("diffs", "%s is not exact: %s; from %+v to %+v", call.describeTimes(), difference,
			call.Diff.From, call.Diff.To)
	}
}

// checkRowCount requires that a count of a snapshot is exact, and that any other sees each key at some instant of call.
func (e *CallChecker) checkRowCount(call *Call) {
	count := call.RowCount
	var minimum, maximum int64
	for _, key := range e.listKeys(count.Keys) {
		var mayExist, mayBeAbsent bool
		if len(count.Positions) == 0 {
			mayExist, mayBeAbsent = e.findPossibleStates(key, call)
		} else {
			mayExist = e.findRowAtPositions(key, count.Positions).Revision != 0
			mayBeAbsent = !mayExist
		}
		if mayExist {
			maximum++
		}
		if !mayBeAbsent {
			minimum++
		}
	}
	if count.Count < minimum || count.Count > maximum {
		e.addViolation("counts", "%s counted %d rows, expected %d to %d: %+v", call.describeTimes(), count.Count,
			minimum, maximum, *count)
	}
}

// findPossibleStates examines the versions of key from the last one that a client saw before call until its return.
func (e *CallChecker) findPossibleStates(key string, call *Call) (mayExist, mayBeAbsent bool) {
	for _, version := range slices.Backward(e.versionsByKey[key][:e.findNextIndex(key, call.ReturnTime+clockTolerance)]) {
		mayExist = mayExist || !version.Deleted
		mayBeAbsent = mayBeAbsent || version.Deleted
		if e.getObserveTime(version) < call.CallTime {
			return mayExist, mayBeAbsent
		}
	}
	return mayExist, true
}
