package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

func (e *CallChecker) checkReads() {
	for _, call := range e.Calls {
		for _, read := range call.Reads {
			var expected []Version
			for _, key := range e.listKeys(read.Keys) {
				if row := e.findRow(key, read.Revision); row.Revision != 0 {
					if call.Page != nil && call.Page.IsKeysOnly {
						row.Value = 0
					}
					expected = append(expected, row)
				}
				if next, exists := e.findNextVersion(
					key,
					read.Revision,
				); exists && read.IsCurrent &&
					e.getObserveTime(next) < call.CallTime {
					e.addViolation("linearizable", "%s on %s at time %d is stale: revision %d lacks %+v", call.Kind, call.Node,
						call.CallTime, read.Revision, next)
				}
			}
			if call.Kind == "restore" {
				read.Rows, expected = selectRestoredFields(read.Rows), selectRestoredFields(expected)
			}
			if difference := describeDifference(read.Rows, applyMovedDeadlines(call, read, expected)); difference != "" {
				e.addViolation("exact_read", "%s of %q on %s at time %d, revision %d, is not exact: %s", call.Kind, read.Keys,
					call.Node, call.CallTime, read.Revision, difference)
			}
		}
	}
}

// checkLists requires that a list has each row that existed during the whole call.
func (e *CallChecker) checkLists() {
	for _, call := range e.Calls {
		if !call.isList() || call.Outcome != outcomeSucceeded ||
			e.base.overlapsLoss(call.ListedKeys, call.CallTime, call.ReturnTime) {
			continue
		}
		for _, key := range e.listKeys(call.ListedKeys) {
			row := e.findRow(key, call.ReturnTime+clockTolerance)
			if row.Revision != 0 && e.getObserveTime(row) < call.CallTime &&
				!slices.ContainsFunc(call.Reads, func(read Read) bool { return read.Keys.Start == key }) &&
				!e.base.overlapsLoss(getKeyRange(key), row.Revision, row.Revision) {
				e.addViolation("lists", "the list of %q on %s at time %d lacks %+v", call.ListedKeys, call.Node, call.CallTime, row)
			}
		}
	}
}

func (e *CallChecker) checkSubscriptions() {
	callTimes := map[KeyRevision]int64{}
	for callID, versions := range e.appliedVersions {
		for _, version := range versions {
			callTimes[KeyRevision{version.Key, version.Revision}] = e.callByID[callID].CallTime
		}
	}
	compareEvents := func(left, right Version) int {
		return cmp.Or(cmp.Compare(left.Revision, right.Revision), cmp.Compare(left.Key, right.Key))
	}
	if e.space == etcdSpace {
		// As in etcd, the events of a revision have the order of its operations, which is the same for all watches.
		logIndexes := map[Version]int{}
		for index, version := range e.Log {
			logIndexes[version] = index
		}
		compareEvents = func(left, right Version) int { return cmp.Compare(logIndexes[left], logIndexes[right]) }
	}
	for _, s := range e.Subscriptions {
		name := fmt.Sprintf("%s of %q from %d through %d (ordered=%t, first update at %d)", s.Name, s.Keys,
			s.FromRevision, s.ClosedRevision, s.IsOrdered, s.FirstUpdateTime)
		lastRevisions, updateByTransaction := map[string]int64{}, map[KeyRevision]int{}
		for index, event := range s.Events {
			version := event.Version
			if version.Revision > e.FinalRevision {
				continue
			}
			expected, _ := e.findNextVersion(version.Key, cmp.Or(lastRevisions[version.Key], s.FromRevision))
			if lastRevisions[version.Key] = version.Revision; version != expected || !s.Keys.Contains(version.Key) {
				e.addViolation("feed_complete", "%s has %+v, expected %+v", name, version, expected)
			}
			if previous := e.findRow(version.Key, version.Revision-1); s.HasPrevious && event.Previous != previous {
				e.addViolation("feed_content", "%s has the previous row %+v, expected %+v", name, event.Previous, previous)
			}
			if version.Revision <= event.ClosedRevision {
				e.addViolation("feed_order", "%s delivered %+v after it announced %d", name, version, event.ClosedRevision)
			}
			if last := s.Events[max(index-1, 0)].Version; s.IsOrdered && compareEvents(last, version) > 0 {
				e.addViolation("feed_order", "%s delivered %+v after %+v", name, version, last)
			}
			if transaction := (KeyRevision{version.Key[:len(version.Key)-1], version.Revision}); strings.Contains(
				version.Key,
				"/g/",
			) {
				if earlier, isKnown := updateByTransaction[transaction]; isKnown && earlier != event.UpdateIndex {
					e.addViolation("atomic", "%s delivered the revision of %+v in several updates", name, version)
				}
				updateByTransaction[transaction] = event.UpdateIndex
			}
		}
		for _, key := range e.listKeys(s.Keys) {
			if next, exists := e.findNextVersion(
				key,
				cmp.Or(lastRevisions[key], s.FromRevision),
			); exists &&
				next.Revision <= s.ClosedRevision {
				e.addViolation("feed_complete", "%s lacks %+v", name, next)
			}
			if row := e.findRow(
				key,
				s.FromRevision,
			); s.FirstUpdateTime != 0 &&
				callTimes[KeyRevision{key, row.Revision}] > s.FirstUpdateTime {
				e.addViolation("feed_complete", "%s lacks %+v, which began at %d", name, row,
					callTimes[KeyRevision{key, row.Revision}])
			}
		}
	}
}

// checkHeaders requires that the revisions of a namespace follow real time, and that Log has each of them.
func (e *CallChecker) checkHeaders() {
	byCallTime := slices.DeleteFunc(slices.Clone(e.Calls), func(call *Call) bool { return call.Header == 0 })
	byReturnTime := slices.Clone(byCallTime)
	slices.SortFunc(byCallTime, func(left, right *Call) int { return cmp.Compare(left.CallTime, right.CallTime) })
	slices.SortFunc(byReturnTime, func(left, right *Call) int { return cmp.Compare(left.ReturnTime, right.ReturnTime) })
	highest := &Call{}
	for _, call := range byCallTime {
		for ; len(byReturnTime) > 0 && byReturnTime[0].ReturnTime < call.CallTime; byReturnTime = byReturnTime[1:] {
			if byReturnTime[0].Header > highest.Header {
				highest = byReturnTime[0]
			}
		}
		if call.Header < highest.Header || call.Header == highest.Header && len(call.Puts) > 0 {
			e.addViolation("namespace", "the header of %+v is too low after %+v", *call, *highest)
		}
	}
}

func (e *CallChecker) checkDenseRevisions() {
	lastRevision := int64(1)
	for _, version := range e.Log {
		if version.Revision != lastRevision && version.Revision != lastRevision+1 {
			e.addViolation("namespace", "%+v follows revision %d", version, lastRevision)
		}
		lastRevision = version.Revision
	}
}
