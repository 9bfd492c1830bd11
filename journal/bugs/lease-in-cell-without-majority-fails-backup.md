# A lease in a cell without a majority failed a backup

**Found by.** Independent testing of backups and restores at 7b5ef8f6.

**Symptom.** A backup of all keys exited 5, although no row had a TTL.

**Cause.** The backup scans the records of leases, which a lagging replica refused as rows with a deadline.

**Fix.** `hasDeadline` excludes those records. The TTL bounds the estimate of the remaining time, as for `GetKeyLease`.

**Cost.** A lease without keys that is read from a lagging replica can be restored with up to its whole TTL.

**Tests.** `TestLeaseRecordNeedsNoCurrentDeadline`.
