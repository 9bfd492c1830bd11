package cell

import (
	"iter"
	"slices"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// Below directory.FeatureLevelExpiryGrace, leaders replicated their commit delays by range of deadlines. This file
// applies those entries.
//
// The ranges of lease.CommitDelays also hold the deadlines of other writes. A record from after the last long delay
// cannot be one of its writes, so it gets at most a short one.

const (
	// maxShortDelay, in microseconds, leaves an expiry within twice ExpiryDelay of its deadline.
	maxShortDelay = 150_000
	// maxPassedRecordCount bounds the delayed records that one scan passes in search of later writes.
	maxPassedRecordCount = 1024
)

func (c *Cell) addCommitDelays(added lease.CommitDelays) {
	state := &c.expiry
	state.commitDelays = state.commitDelays.AddDelays(added...)
	hasLongDelay := slices.ContainsFunc(added, func(delay lease.CommitDelay) bool { return delay.Delay > maxShortDelay })
	if hasLongDelay && (c.hasCheckedRules || state.longDelayRevision != 0) {
		state.longDelayRevision = c.revision
	}
}

func (s *expiryState) dropElapsedDelays(measuredTime int64) {
	if s.commitDelays = s.commitDelays.DropElapsed(measuredTime); len(s.commitDelays) == 0 {
		s.longDelayRevision = 0
	}
}

// keepCommitDelay must precede the storing of version. An increment or an attachment raises the revision of previous,
// and keeps its deadline.
func (s *expiryState) keepCommitDelay(previous, version *record.Record) {
	if previous.Revision <= s.longDelayRevision && previous.Expiry.ExpiresAt != 0 && version.Expiry == previous.Expiry &&
		s.commitDelays.FindDelay(previous.Expiry.Basis) > maxShortDelay {
		s.longDelayRevision = version.Revision
	}
}

// followsLongDelays reports whether the record of key was written after all long delays.
func (c *Cell) followsLongDelays(key []byte) bool {
	var current record.Record
	c.table.Find(key, &current)
	return current.Revision > c.expiry.longDelayRevision
}

// scanDueRecords is scanSelectedKeys for an OperationExpire.
func (c *Cell) scanDueRecords(clusterTime int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		lastDeadline := c.getLastDueDeadline(clusterTime)
		if c.yieldDueKeys(c.leases.scanDeadlines, lastDeadline, yield) {
			c.yieldDueKeys(c.scanKeyDeadlines, lastDeadline, yield)
		}
	}
}

// yieldDueKeys yields the keys of an index whose deadline plus commit delay is at most lastDeadline. It returns false
// once yield does. Whether it yields a key depends on no entry of another cell, because replicas purge at
// different times.
func (c *Cell) yieldDueKeys(scanFrom deadlineScanner, lastDeadline int64, yield func([]byte) bool) bool {
	passedCount := 0
	for firstDeadline, hasMore := int64(endedLeaseBasis+1), true; hasMore; {
		hasMore = false
		for entry := range scanFrom(firstDeadline) {
			deadline, key := entry.deadline, entry.getKey()
			if deadline > lastDeadline {
				break
			}
			if delayed := c.expiry.commitDelays.FindRange(deadline); delayed.Delay > lastDeadline-deadline {
				if c.expiry.longDelayRevision == 0 || lastDeadline-deadline < maxShortDelay || passedCount == maxPassedRecordCount {
					firstDeadline, hasMore = delayed.LastDeadline+1, delayed.LastDeadline < lastDeadline
					break
				}
				if !c.keys.Contains(key) {
					continue
				}
				if !c.followsLongDelays(key) {
					passedCount++
					continue
				}
			}
			if !yield(key) {
				return false
			}
		}
	}
	return true
}

// applyLegacyExpire executes an OperationExpire. With a step or a stall, that remains the command for all feature levels.
func (c *Cell) applyLegacyExpire(arguments *lease.Arguments, observer Observer) {
	if arguments.Action == lease.ActionExcludeStall {
		// skippedUntil stays, so the leader still proposes each step of its clock from before the end of the stall.
		c.expiry.skippedTime = max(c.expiry.skippedTime, arguments.Time)
		return
	}
	c.addCommitDelays(arguments.CommitDelays)
	if arguments.StepEnd != 0 {
		// The leader may know further steps, so nothing expires yet.
		c.expiry.skipTime(arguments.StepStart, arguments.StepEnd)
		return
	}
	c.expiry.dropElapsedDelays(c.getLastDueDeadline(arguments.Time))
	c.expireRecords(c.scanDueRecords(arguments.Time), false, observer)
}

// takeLegacyDelays removes the commit delays, and returns a grace period that covers them.
func (s *expiryState) takeLegacyDelays() (covering gracePeriod) {
	for _, delay := range s.commitDelays {
		covering.extendPeriod(gracePeriod{length: delay.Delay, lastDeadline: delay.LastDeadline})
	}
	s.commitDelays = nil
	s.longDelayRevision = 0
	return covering
}

// NeedsLegacyExpire reports whether the cell has yet to apply its first CommandReportCommits, as during an upgrade.
// Its leader then proposes an OperationExpire at the result of FindLegacyExpiryTime.
func (c *Cell) NeedsLegacyExpire() bool { return !c.expiry.grace.isEnabled }

// FindLegacyExpiryTime returns the last cluster time at which no record that selection excludes is due.
func (c *Cell) FindLegacyExpiryTime(selection *ExpirySelection) int64 {
	clusterTime := selection.clusterTime
	for _, excluded := range [][]deadlineRange{selection.excludedLeases, selection.excludedKeys} {
		if len(excluded) > 0 {
			clusterTime = min(clusterTime, excluded[0].first-1+c.expiry.skippedTime+ExpiryDelay)
		}
	}
	return clusterTime
}
