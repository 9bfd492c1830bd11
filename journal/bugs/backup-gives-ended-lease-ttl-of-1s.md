# A backup gave a TTL of 1 s to a lease that had ended since its snapshot

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** The keys of a lease of 720 h vanished 1 s after the restore of a pin that preceded its revocation.

**Cause.** The backup read leases in the present.

**Fix.** `Bulk.GetKeyLease` reads the record at the snapshot. In a cut, the lease's cell may be before the grant or after the removal, so the node
then reads at the position of the key's cell. If a pin of a prefix has outlived the lease's history, it takes the live lease, provided that it was
granted before that position. Otherwise the lease is [unknown](backup-from-mirror-fails-on-leased-key.md).

**Cost.** Two snapshot reads for each lease. The backup holds one key of each lease in memory, and needs upgraded nodes if it has leased keys.

**Tests.** `tests.TestRestoredLeaseKeepsTTLAndOwnerOfSnapshot`.
