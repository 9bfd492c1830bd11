# The backup command of 33a7810 drops TTLs and leases (open)

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** Against a later cluster it exits 0, and the restored keys are permanent.

**Cause.** That program writes only the fields that it knows.

**Why it is open.** Its files hold no trace of the fields, and its requests are ordinary scans. A node could refuse them only by refusing every scan
of an existing client. The changelog tells operators to upgrade the command.

**Test.** The script `tests/knownbugs/testdata/first-release-backup-drops-ttls-and-leases`. It builds 33a7810 from the git history, so CI does not run it.
