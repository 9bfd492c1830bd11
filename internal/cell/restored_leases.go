package cell

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// restoreOrigin gives the key that put has created its version and its writer from a backup.
func (t *transaction) restoreOrigin(put *cutlinev1.TxnPut) {
	created := t.writes.findVersion(put.Key)
	created.Version = max(created.Version, put.SourceVersion)
	created.Principal = cmp.Or(put.SourcePrincipal, created.Principal)
}

// needsRestoredClusters reports whether c needs directory.FeatureLevelRestoredClusters.
func (c *command) needsRestoredClusters() bool {
	if !c.operationType.HasLeaseArguments() {
		return c.recordsRestoredBy
	}
	arguments, _ := lease.DecodeArguments(c.value) // Apply refuses malformed arguments.
	return arguments.RemainingTTL != 0
}

// renewForRemainingTTL makes a live lease due no earlier than after remainingTTL, or after its whole TTL if that is less.
// It never moves the deadline back, because the holder may have renewed the lease.
func (c *Cell) renewForRemainingTTL(id int64, stored *storedLease, remainingTTL int64, observer Observer) {
	expiry := c.newDeadline(c.revision + min(remainingTTL, stored.TTL))
	expiry.Lease = id
	if !stored.entry.Exists() || expiry.Basis > stored.row.Expiry.Basis {
		c.storeLease(stored, expiry, observer)
	}
}
