# A restore omitted leased keys and exited 0

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** Keys whose lease belonged to a service, or expired during the restore, were counted as existing.

**Cause.** An administrator could not attach keys to another's lease, nothing renewed the granted leases, and both failures counted as success.

**Fix.** `TxnPut.lease_owner` lets an administrator attach a key for the owner in the backup. Leased rows come last, and their leases are renewed
until the end. Every omitted row makes the restore exit 1.

**Cost.** A backup with leases is read once more. Its restore needs `FeatureLevelStrictApply`.

**Tests.** `tests.TestRestoredLeaseKeepsTTLAndOwnerOfSnapshot`, `tests.TestRestoreRenewsItsLeasesAndLimitsTheirRows`.
