package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// GetRecoveryVersion returns the directory.Directory.RecoveryVersion of the last barrier that has reached the cell.
func (c *Cell) GetRecoveryVersion() uint64 { return c.expiry.leases.Barrier.RecoveryVersion }

// FindUnsettledLoss returns the end of the last lost interval if its barrier is incomplete, or else 0.
func (c *Cell) FindUnsettledLoss() (lostThrough int64) {
	if count := len(c.lostIntervals); count > 0 && c.lostIntervals[count-1].Through > c.expiry.leases.Barrier.SettledThrough {
		return c.lostIntervals[count-1].Through
	}
	return 0
}

// MayHaveLostRanges reports whether a recovered cell may lack ranges of the lease with id, or the lease itself.
func (c *Cell) MayHaveLostRanges(id int64) bool {
	stored, isFound := c.findLease(lease.BuildKey(id))
	return !isFound || c.mayHaveLostEnd(&stored)
}

// HasUnrenewableLease reports whether key has a live lease whose end a recovery may have lost. That excludes a lease for
// which release 0.5 has confirmed a renewal since.
func (c *Cell) HasUnrenewableLease(key []byte) bool {
	if len(c.lostIntervals) == 0 {
		return false
	}
	stored, isFound := c.findLease(key)
	return isFound && stored.EndRevision == 0 && c.precedesLoss(max(stored.row.CreateRevision, stored.ConfirmedRevision))
}

// Only release 0.5 sends the remaining operations.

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
