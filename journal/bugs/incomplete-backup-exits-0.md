# A backup without its pin schedules and lease TTLs exited 0

**Found by.** Independent testing of backups during outages at a6f3282a.

**Symptom.** With the root and the region of a lease down, only standard error named the omissions.

**Cause.** They were a list of messages, which no result depended on.

**Fix.** Such a backup is still written, but ends with `ErrIncompleteBackup` and exit code 1, and its JSON lists the omissions. It first waits for the root until the timeout, so that a failover causes no omission.

**Cost.** A backup without the root takes the timeout longer, and exits 1, unless it has `--allow-incomplete`.

**Tests.** `TestBackupWaitsForRootAndReportsItsAbsence`, `tests.TestBackupOmitsLaterNamespaceAndKeepsLeaseWithoutKeys`.
