# A backup omitted each lease that had no key

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** After a restore that had exited 0, the holder of such a lease could not renew it.

**Cause.** The backup learned of leases only from its rows.

**Fix.** The scans of a backup of all keys also return the live leases, and the restore of a cluster grants them.

**Rejected.** A separate call that lists them: it went through the gateway, and so failed in a partition in which the scans read from the replicas directly.

**Cost.** The manifest has an entry for each lease.

**Tests.** `tests.TestBackupOmitsLaterNamespaceAndKeepsLeaseWithoutKeys`.
