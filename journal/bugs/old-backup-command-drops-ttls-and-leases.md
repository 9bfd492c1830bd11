# The backup command of 33a7810 drops TTLs and leases

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** Against a later cluster it exits 0, and the restored keys are permanent.

**Cause.** That program writes only the fields that it knows.

**Fix.** Its files hold no trace of the fields, and its scans are ordinary ones. A node therefore [recognizes that client](../minimum-release.md#clients) by its headers, and refuses the
call that precedes its first row.

**Test.** `TestEarlierReleaseClients`, which `make test-upgrade` runs with a build of 33a7810.
