# A repeated `restore --prefix` lost leased keys

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** The leases that an interrupted attempt had granted expired during the repetition, which exited 0.

**Cause.** Only `--resume` renewed existing leases, and nothing checked the others.

**Fix.** `GetLease` reports whether a restore has granted the lease, and every restore renews such leases. It renews no other without `--resume`,
since that would extend the lock of a dead holder. At its end it reads each unrenewed lease that has a stored or kept key, and exits 1 if one has
ended.

**Cost.** The field `Lease.restored`, and one or two reads for each lease.

**Tests.** `tests.TestRepeatedPrefixRestoreRenewsLeasesOfEarlierAttempt`, `tests.TestRestoreReportsEndOfLeaseThatItDidNotGrant`.
