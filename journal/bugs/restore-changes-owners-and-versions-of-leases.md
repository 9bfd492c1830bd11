# A restore changed the owners of leases and the versions of their keys

**Found by.** The review of the known limits of 7bd288b.

**Symptom.** The restoring principal owned each lease, so its holder could not renew it. A lease that the backup's author could not read got one hour.
Leased keys lost their versions and writers.

**Cause.** Backup and restore used the ordinary calls of leases.

**Fix.** A read grant for a key also covers the TTL and the owner of its lease. `Bulk.RestoreLease` and three fields of `TxnPut` restore the rest. The
lease still gets its whole TTL: its holder may have renewed it after the snapshot, and the remaining time of the snapshot would then end it early. The backup
is the same with and without that renewal, so no shorter TTL is safe for both.

**Cost.** Readers of a key learn its lease's TTL and owner ID.

**Tests.** `tests.TestRestoredLeaseKeepsTTLAndOwnerOfSnapshot`, `tests.TestKnownBugRestoredLeaseGetsItsWholeTTL`.
