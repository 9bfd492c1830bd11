# A restore dropped live keys whose deadline an outage had moved

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** A key that the source still served counted as expired in a restore.

**Cause.** A snapshot has the deadline of the write, without the outages since.

**Fix.** With `ScanRequest.current_deadlines`, which a backup sets, the replica adds its skipped time to the measured deadline of each row of the
snapshot. That needs no current read, so it also works for a key that has changed since, and on a mirror. An outage that the replica has not applied
when it is read still counts, like the time after the backup.

**Cost.** A field in `ScanRequest` and in the page request between nodes. It has no effect below `FeatureLevelStrictApply`. The first incremental
backup after an outage stores the rows with a TTL again.

**Tests.** `tests.TestRestoredDeadlineIncludesOutageOfSource`.
