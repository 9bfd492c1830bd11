package main

import (
	"slices"

	"github.com/muralto/cutline/client"
)

// A recovery compacts a namespace, so no etcd watch can be its reference. With -recover, Log is the native history of
// its rows instead. That has the values which have survived, in order, but with the revisions of the cell. The etcd
// revision of a value comes from the responses that have shown it.

// maxRenumberedRevisionCount bounds the revisions that the reopening entries of a cell take after a lost interval.
const maxRenumberedRevisionCount = 100_000

// etcdValue identifies one put of one call.
type etcdValue struct {
	key   string
	value int64
}

// EtcdChecker checks etcdSpace across recoveries.
type EtcdChecker struct {
	*CallChecker
	// intervals are the lost intervals of the cell of the namespace.
	intervals []LostInterval
	// revisions has the lowest etcd revision of each value that a response has shown.
	revisions map[etcdValue]int64
	// logIndexes has the index of each surviving value among the versions of its key.
	logIndexes map[etcdValue]int
}

func (e *CallChecker) checkEtcdAcrossRecoveries() {
	c := &EtcdChecker{CallChecker: e, revisions: map[etcdValue]int64{}, logIndexes: map[etcdValue]int{}}
	c.intervals = slices.DeleteFunc(slices.Clone(e.base.LostIntervals), func(lost LostInterval) bool {
		return lost.Keys.Intersect(client.Prefix(e.base.NamespacePrefix)).IsEmpty()
	})
	c.checkMeanings()
	c.checkSurvivors()
	c.checkHeaders()
	for _, call := range c.Calls {
		c.checkCall(call)
	}
	for _, subscription := range c.Subscriptions {
		c.checkWatch(subscription)
	}
}

// overlapsLoss reports whether a lost interval may include a write between the times first and last.
func (c *EtcdChecker) overlapsLoss(first, last int64) bool {
	return slices.ContainsFunc(c.intervals, func(lost LostInterval) bool {
		return lost.After < last+clockTolerance && first-clockTolerance <= lost.Through
	})
}

// countRecoveriesBelow returns the number of recoveries that precede revision. Each raises the revision to the time.
func (c *EtcdChecker) countRecoveriesBelow(revision int64) (count int) {
	for _, lost := range c.intervals {
		if revision > lost.After {
			count++
		}
	}
	return count
}

// checkMeanings fills revisions. It requires that no revision has two calls, even if lost, and no value two revisions
// unless isRenumbering permits them.
func (c *EtcdChecker) checkMeanings() {
	callIDs, revisionsByValue := map[int64]int64{}, map[etcdValue][]int64{}
	addRow := func(row Version) {
		value, callID := etcdValue{row.Key, row.Value}, row.Value/valueFactor
		if earlier, isKnown := callIDs[row.Revision]; isKnown && earlier != callID {
			c.addViolation("namespace", "revision %d has two meanings: %+v, and a put of call %d", row.Revision, row, earlier)
		}
		callIDs[row.Revision] = callID
		if !slices.Contains(revisionsByValue[value], row.Revision) {
			revisionsByValue[value] = append(revisionsByValue[value], row.Revision)
		}
		c.requireWriter(row)
	}
	for _, call := range c.Calls {
		for _, put := range call.Puts {
			if call.Outcome == outcomeSucceeded {
				addRow(Version{Key: put.Key, Value: call.ID * valueFactor, Revision: call.Revision})
			}
		}
		for _, read := range call.Reads {
			for _, row := range read.Rows {
				addRow(row)
			}
		}
	}
	for _, subscription := range c.Subscriptions {
		for _, event := range subscription.Events {
			if !event.Version.Deleted {
				addRow(event.Version)
			}
		}
	}
	for value, revisions := range revisionsByValue {
		slices.Sort(revisions)
		c.revisions[value] = revisions[0]
		for index, revision := range revisions[1:] {
			if !c.isRenumbering(value, revisions[index], revision) {
				c.addViolation("namespace", "%+v has revision %d, and also %d", value, revisions[index], revision)
			}
		}
	}
}

// isRenumbering reports whether a recovery may have moved value from the revision former to the end of its lost interval. That
// interval must hold the put, as its native version shows, or an earlier renumbering, after which former is a time.
func (c *EtcdChecker) isRenumbering(value etcdValue, former, revision int64) bool {
	return slices.ContainsFunc(c.intervals, func(lost LostInterval) bool {
		isInInterval := func(revision int64) bool { return lost.After < revision && revision <= lost.Through }
		isLostPut := func(version Version) bool { return version.Value == value.value && isInInterval(version.Revision) }
		isAtEnd := former <= lost.Through && lost.Through < revision && revision <= lost.Through+maxRenumberedRevisionCount
		return isAtEnd && (isInInterval(former) || slices.ContainsFunc(c.versionsByKey[value.key], isLostPut))
	})
}

func (c *EtcdChecker) requireWriter(row Version) {
	call := c.callByID[row.Value/valueFactor]
	if call == nil || !call.mayHaveEffect() || !slices.ContainsFunc(call.Puts, func(put Put) bool { return put.Key == row.Key }) {
		c.addViolation("refusal", "no call that can have an effect requested %+v", row)
	}
}

// checkSurvivors fills logIndexes. It requires that each put survives at most once, in the order of the etcd revisions.
func (c *EtcdChecker) checkSurvivors() {
	for key, versions := range c.versionsByKey {
		lastRevision := int64(0)
		for index, version := range versions {
			if version.Deleted {
				continue
			}
			c.requireWriter(version)
			value := etcdValue{key, version.Value}
			if _, isRepeated := c.logIndexes[value]; isRepeated {
				c.addViolation("at_most_once", "%+v was applied before", version)
			}
			c.logIndexes[value] = index
			if revision, isKnown := c.revisions[value]; isKnown {
				if revision <= lastRevision {
					c.addViolation("namespace", "%+v has etcd revision %d, after %d", version, revision, lastRevision)
				}
				lastRevision = revision
			}
		}
	}
}

func (c *EtcdChecker) checkCall(call *Call) {
	survivorCount := 0
	for _, put := range call.Puts {
		if _, hasSurvived := c.logIndexes[etcdValue{put.Key, call.ID * valueFactor}]; hasSurvived {
			survivorCount++
		}
	}
	mayBeLost := c.overlapsLoss(call.CallTime, call.ReturnTime)
	switch {
	case call.Outcome == "invalid" || call.Outcome == "expired" && !c.overlapsLoss(0, call.ReturnTime):
		c.addViolation("api", "a valid call failed: %+v", *call)
	case survivorCount > 0 && survivorCount < len(call.Puts):
		c.addViolation("atomic", "%d of the puts of %+v have survived", survivorCount, *call)
	case survivorCount < len(call.Puts) && call.Outcome == outcomeSucceeded && !mayBeLost:
		c.addViolation("durable", "acknowledged write is missing outside the lost intervals: %+v", *call)
	}
	for _, read := range call.Reads {
		if !read.IsCurrent && c.countRecoveriesBelow(read.Revision) < c.countRecoveriesBelow(call.Header) {
			c.addViolation("lost_interval", "%+v has read a revision from before a recovery", *call)
		}
		if !mayBeLost {
			c.checkRead(call, read)
		}
	}
}

// checkRead requires that each row of read has survived, and that no put lies between it and the revision of read.
func (c *EtcdChecker) checkRead(call *Call, read Read) {
	nextIndexes := map[string]int{}
	for _, row := range read.Rows {
		index, hasSurvived := c.logIndexes[etcdValue{row.Key, row.Value}]
		if !hasSurvived || row.Revision > read.Revision {
			c.addViolation("exact_read", "%s returned %+v at revision %d, which is lost or later", call.describeTimes(), row, read.Revision)
		}
		nextIndexes[row.Key] = index + 1
	}
	for _, key := range c.listKeys(read.Keys) {
		versions := c.versionsByKey[key]
		nextIndex, isPresent := nextIndexes[key]
		last := c.findLastPut(key, read.Revision)
		isDeleted := func(version Version) bool { return version.Deleted }
		if isPresent && last >= nextIndex ||
			!isPresent && last >= 0 && !slices.ContainsFunc(versions[last:c.findNextPut(key, last)], isDeleted) {
			c.addViolation("exact_read", "%s lacks %+v at revision %d", call.describeTimes(), versions[last], read.Revision)
		}
	}
}

// findLastPut returns the index of the last surviving put of key that is known to be at or below revision, or -1.
func (c *EtcdChecker) findLastPut(key string, revision int64) int {
	for index, version := range slices.Backward(c.versionsByKey[key]) {
		if known, isKnown := c.revisions[etcdValue{key, version.Value}]; isKnown && known <= revision {
			return index
		}
	}
	return -1
}

// findNextPut returns the index of the first put of key after index whose revision is known, or the number of versions.
func (c *EtcdChecker) findNextPut(key string, index int) int {
	versions := c.versionsByKey[key]
	for index++; index < len(versions); index++ {
		if _, isKnown := c.revisions[etcdValue{key, versions[index].Value}]; isKnown {
			break
		}
	}
	return index
}

// checkWatch requires that s has ended at each recovery and only there, and has each surviving put until then.
func (c *EtcdChecker) checkWatch(s *Subscription) {
	if c.countRecoveriesBelow(s.FromRevision) != c.countRecoveriesBelow(max(s.FromRevision, s.ClosedRevision)) {
		c.addViolation("lost_interval", "%s went from %d to %d, across a recovery", s.Name, s.FromRevision, s.ClosedRevision)
	}
	if s.CompactedAt != 0 && !c.overlapsLoss(0, s.CompactedAt) {
		c.addViolation("api", "%s from revision %d was compacted without a recovery", s.Name, s.FromRevision)
	}
	isReceived, lastRevision := map[etcdValue]bool{}, int64(0)
	for _, event := range s.Events {
		if event.Version.Revision < lastRevision || event.Version.Revision <= max(s.FromRevision, event.ClosedRevision) {
			c.addViolation("feed_order", "%s delivered %+v after revision %d", s.Name, event, lastRevision)
		}
		isReceived[etcdValue{event.Version.Key, event.Version.Value}], lastRevision = true, event.Version.Revision
	}
	for _, key := range c.listKeys(s.Keys) {
		for _, version := range c.versionsByKey[key] {
			value := etcdValue{key, version.Value}
			if revision := c.revisions[value]; s.FromRevision < revision && revision <= s.ClosedRevision && !isReceived[value] {
				c.addViolation("feed_complete", "%s from %d through %d lacks %+v", s.Name, s.FromRevision, s.ClosedRevision, version)
			}
		}
	}
}
