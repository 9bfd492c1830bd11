package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// applyLegacyVerification executes the two releases of v0.3 whose counter says whether a lease holds a lock.
func (c *Cell) applyLegacyVerification(write *command, arguments *lease.Arguments) Outcome {
	state := &c.expiry.leases
	if arguments.Action == lease.LegacyActionConfirmHolder {
		return Outcome{revision: c.revision, detail: state.ConfirmLegacyHolder(c, arguments.ID, write.key)}
	}
	if state.IsLegacyCheckStale(arguments) {
		return c.rejectCommand(leasing.Rejection{Kind: leasing.StaleCheck})
	}
	c.expiry.markUsed(c.revision)
	if verdict := state.VerifyLegacyToken(c, arguments); verdict != lease.TokenInvalid {
		return Outcome{revision: c.revision, detail: verdict}
	}
	nextKey := c.findNextCellKey(keyspace.Range{Start: write.key, End: arguments.End})
	return c.storeResult(write, &cutlinev1.Result{NextKey: nextKey})
}

// NeedsLockMigration reports whether the next keyed command would convert locks of v0.3.
func (c *Cell) NeedsLockMigration() bool { return c.expiry.leases.NeedsMigration() }
