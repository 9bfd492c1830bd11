package main

import "fmt"

// checkBounds requires that each read satisfies the bounds of its call. checkReads requires that it is exact.
// It prints how many reads were stale, because a linearizable read satisfies every staleness bound.
func (e *CallChecker) checkBounds() {
	readCount, staleCount := 0, 0
	for _, call := range e.Calls {
		if !call.isBounded() {
			continue
		}
		for _, read := range call.Reads {
			readCount++
			if e.checkReadBounds(call, read) {
				staleCount++
			}
		}
	}
	if readCount > 0 && !e.base.isQuiet {
		fmt.Printf("%-10v bounded_reads=%d stale_bounded_reads=%d\n", e.space, readCount, staleCount)
	}
}

// checkReadBounds also reports whether read lacks a write that was visible before call.
func (e *CallChecker) checkReadBounds(call *Call, read Read) (isStale bool) {
	bounds := call.Bounds
	addViolation := func(problem string, expected any) {
		e.addViolation("bounded_read", "%s of %.40q on %s at time %d with %+v has revision %d, %s %+v", call.Kind,
			read.Keys, call.Node, call.CallTime, bounds, read.Revision, problem, expected)
	}
	if read.Revision < bounds.MinRevision {
		addViolation("below the minimum", bounds.MinRevision)
	}
	if read.Keys.Contains(bounds.OwnWrite.Key) && read.Revision < bounds.OwnWrite.Revision {
		addViolation("without the own write", bounds.OwnWrite)
	}
	for _, key := range e.listKeys(read.Keys) {
		next, exists := e.findNextVersion(key, read.Revision)
		if !exists || e.getObserveTime(next) >= call.CallTime {
			continue
		}
		isStale = true
		if bounds.MaxStaleness != 0 && e.getObserveTime(next) < call.CallTime-bounds.MaxStaleness {
			addViolation("beyond the staleness bound, without", next)
		}
	}
	return isStale
}
