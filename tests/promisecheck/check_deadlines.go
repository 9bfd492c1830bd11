package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// allowsMovedDeadlines reports whether read is a current or bounded read of the native API. By docs/leases.md,
// only those show the moved deadline. Snapshots, history and feeds show the deadline of the write.
func allowsMovedDeadlines(call *Call, read Read) bool {
	return read.IsCurrent && !call.IsEtcd || call.isBounded()
}

// applyMovedDeadlines returns expected with the deadlines of read, where they are later and may have moved.
func applyMovedDeadlines(call *Call, read Read, expected []Version) []Version {
	if !allowsMovedDeadlines(call, read) {
		return expected
	}
	moved := slices.Clone(expected)
	for index := range min(len(read.Rows), len(moved)) {
		if row := read.Rows[index]; isMovedVersion(row, moved[index]) {
			moved[index].ExpiresAt = row.ExpiresAt
		}
	}
	return moved
}

// isMovedVersion reports whether written has a deadline, and row differs from it only by a later one.
func isMovedVersion(row, written Version) bool {
	isLater := written.ExpiresAt != 0 && row.ExpiresAt > written.ExpiresAt
	row.ExpiresAt = written.ExpiresAt
	return isLater && row == written
}

// checkMovedDeadlines requires that no row expires before a moved deadline that a read has shown.
// It prints the shifts by the last fault that started before the read returned.
func (e *CallChecker) checkMovedDeadlines() {
	shiftsByFault, deadlineCount, movedCount := map[string][]int64{}, 0, 0
	for _, call := range e.Calls {
		for _, read := range call.Reads {
			for _, row := range read.Rows {
				if !allowsMovedDeadlines(call, read) || row.ExpiresAt == 0 {
					continue
				}
				deadlineCount++
				written := e.findRow(row.Key, read.Revision)
				if !isMovedVersion(row, written) {
					continue
				}
				movedCount++
				fault := e.findLastFault(call.ReturnTime)
				shiftsByFault[fault] = append(shiftsByFault[fault], row.ExpiresAt-written.ExpiresAt)
				if next, _ := e.findNextVersion(row.Key, row.Revision); next.Expired && next.Revision < row.ExpiresAt {
					e.addViolation("moved-deadline", "%+v expired at %d, before the moved deadline %d of %s", written,
						next.Revision, row.ExpiresAt, call.describeTimes())
				}
			}
		}
	}
	if e.base.isQuiet {
		return
	}
	fmt.Printf("moved_deadlines=%d of %d deadlines in current reads\n", movedCount, deadlineCount)
	for _, fault := range slices.Sorted(maps.Keys(shiftsByFault)) {
		shifts := shiftsByFault[fault]
		fmt.Printf("moved_deadlines after %-24s rows=%d shift_ms: minimum=%d maximum=%d\n", fault, len(shifts),
			slices.Min(shifts)/1000, slices.Max(shifts)/1000)
	}
}

// findLastFault returns the name of the last fault that started at or before unixMicroseconds.
func (e *CallChecker) findLastFault(unixMicroseconds int64) string {
	elapsed := time.Duration(unixMicroseconds-e.base.StartUnixMicroseconds) * time.Microsecond
	for _, episode := range slices.Backward(e.base.Episodes) {
		if episode.StartTime <= elapsed {
			return episode.Fault
		}
	}
	return "no fault"
}
