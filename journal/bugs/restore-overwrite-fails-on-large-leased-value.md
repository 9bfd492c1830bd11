# `restore --overwrite` failed at a leased value of 1 MiB

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** The restore exited 6, because a transaction exceeded 2 MiB.

**Cause.** Both branches held the put.

**Fix.** The failure branch only tests the lease of the key. If that is the lease of the row, a second transaction follows.

**Cost.** One more transaction for each key that is overwritten with its own lease.

**Tests.** `tests.TestRestoreOverwritesLeasedValueOfMaximumSize`.
