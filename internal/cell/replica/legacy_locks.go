package replica

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// migrationCommandCount is the number of commands of one round of a migration. Each converts a few locks.
const migrationCommandCount = 16

// migrateLegacyLocks proposes keyed commands of no lease while the cell has locks of v0.3, which prevent its merge.
func (r *replica) migrateLegacyLocks() {
	if r.expiry.isBusy || !r.cell.NeedsLockMigration() {
		return
	}
	arguments := lease.Arguments{Action: lease.ActionCloseFences, End: r.cell.GetRange().End}
	for range migrationCommandCount {
		r.proposeLeaseCommand(cutlinev1.OperationReleaseKeys, &arguments)
	}
}
