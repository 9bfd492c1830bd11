package cell

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// announcedOffset is below the distance between the ends of two lost intervals. Releases up to 7437957 apply it too.
const announcedOffset = 1

// GetRecoveryVersion returns the directory.Directory.RecoveryVersion of the last barrier that has reached the cell.
func (c *Cell) GetRecoveryVersion() uint64 { return c.expiry.leases.Barrier.RecoveryVersion }

// FindUnsettledLoss returns the end of the last lost interval if its barrier is incomplete, or else 0.
func (c *Cell) FindUnsettledLoss() (lostThrough int64) {
	if count := len(c.lostIntervals); count > 0 && c.lostIntervals[count-1].Through > c.expiry.leases.Barrier.SettledThrough {
		return c.lostIntervals[count-1].Through
	}
	return 0
}

// FindUnannouncedLoss returns the EndRevision of a lease.ActionSettleRecovery which records that every cell knows of the
// last recovery of this one. It returns 0 if that is recorded, or the cell was never recovered.
func (c *Cell) FindUnannouncedLoss() (endRevision int64) {
	if count := len(c.lostIntervals); count > 0 && c.lostIntervals[count-1].Through >= c.expiry.leases.Barrier.SettledThrough {
		return c.lostIntervals[count-1].Through + announcedOffset
	}
	return 0
}

// MayHaveLostRanges reports whether a recovered cell may lack ranges of the lease with id, or the lease itself.
func (c *Cell) MayHaveLostRanges(id int64) bool {
	stored, isFound := c.findLease(lease.BuildKey(id))
	return !isFound || c.mayHaveLostEnd(&stored)
}

// RecoveredLease describes a lease whose grant precedes a recovery of its cell.
type RecoveredLease struct {
	// Ranges alias the cell. They are nil once every cell knows of the recovery.
	Ranges []keyspace.Range
	// IsConfirmed is set if a renewal was confirmed since the last recovery.
	IsConfirmed bool
}

// FindRecoveredLease reports whether key has such a lease.
func (c *Cell) FindRecoveredLease(key []byte) (_ RecoveredLease, isFound bool) {
	if len(c.lostIntervals) == 0 {
		return RecoveredLease{}, false
	}
	stored, isFound := c.findLease(key)
	if !isFound || !c.mayHaveLostEnd(&stored) {
		return RecoveredLease{}, false
	}
	recovered := RecoveredLease{IsConfirmed: !c.precedesLoss(stored.ConfirmedRevision)}
	if c.FindUnannouncedLoss() != 0 {
		recovered.Ranges = stored.ListRanges()
	}
	return recovered, true
}

// findAnnouncedRevision returns a revision below which every cell has reported the ends of all lost intervals, or 0. A
// barrier that has timed out overwrites that record, and the intervals before its own may be unannounced too.
func (c *Cell) findAnnouncedRevision() int64 {
	settledThrough := c.expiry.leases.Barrier.SettledThrough
	if slices.ContainsFunc(c.lostIntervals, func(lost directory.LostInterval) bool { return lost.Through+announcedOffset == settledThrough }) {
		return settledThrough
	}
	return 0
}

// DescribeRecovery returns the recovery with version, while FindUnannouncedLoss is not 0.
func (c *Cell) DescribeRecovery(version uint64) lease.Recovery {
	intervals, announcedRevision := c.lostIntervals, c.findAnnouncedRevision()
	recovery := lease.Recovery{Version: version, Keys: c.keys.Intersect(lease.Keys)}
	recovery.FindLostInterval = func(liveRevision int64) (after, through int64) {
		lost, _ := directory.FindNextLostInterval(intervals, max(liveRevision, announcedRevision))
		return lost.After, lost.Through
	}
	recovery.LostAfter, _ = recovery.FindLostInterval(0)
	return recovery
}

// listReleases evaluates a lease.ActionListReleases.
func (c *Cell) listReleases(requested keyspace.Range, arguments *lease.Arguments, buffer *ResultBuffer) *cutlinev1.Result {
	result := buffer.startResult(c.revision)
	releases := c.expiry.leases.ListReleases(arguments.CellKeys, arguments.EndRevision)
	result.Row = &cutlinev1.Row{Value: leasing.AppendReleases(nil, releases, c.expiry.leases.GetDroppedEnds())}
	result.NextKey = c.findNextCellKey(requested)
	return result
}

// repeatLostEnd executes a lease.ActionRepeatEnd. A lease that was granted after that end only has the same ID. The new
// end is no expiry, because an unconfirmed renewal may have restarted the TTL.
func (c *Cell) repeatLostEnd(stored *storedLease, arguments *lease.Arguments, observer Observer) {
	if stored.EndRevision == 0 && stored.row.CreateRevision < arguments.EndRevision && c.mayHaveLostEnd(stored) {
		c.endLease(stored, observer)
	}
}

// markMissingKeys executes a lease.ActionMarkMissingKeys. After a confirmed renewal, the holder may have replaced or
// deleted the keys from before the recovery, so a repeated or delayed search proves nothing.
func (c *Cell) markMissingKeys(stored *storedLease, observer Observer) {
	if stored.EndRevision == 0 && !stored.MayHaveLostKeys && c.precedesLoss(max(stored.row.CreateRevision, stored.ConfirmedRevision)) {
		stored.MayHaveLostKeys = true
		c.storeLease(stored, stored.row.Expiry, observer)
	}
}
