# A restore dropped live keys whose deadline an outage had moved

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** A key that the source still served counted as expired in a restore.

**Cause.** A snapshot has the deadline of the write, without the outages since.

**Fix.** With `ScanRequest.current_deadlines`, which a backup sets, the replica adds its skipped time to the measured deadline of each row of the
snapshot. That needs no current read, so it also works for a key that has changed since, and on a mirror. A replica without an entry for more than 2 s
adds that time too, because a mirror cannot know whether its voters are down. Below `FeatureLevelStrictApply`, the scan fails at a row with a deadline. Bounding the outages
by the age of the key was rejected: an overwritten key or a counter would get its whole age added.

**Cost.** A field in `ScanRequest` and in the page request between nodes. The first incremental backup after an outage stores the rows with a TTL again. A backup from a
lagging mirror lengthens TTLs by the lag. During an upgrade from 7bd288b, upgraded nodes refuse a backup of keys with a TTL; a node of 7bd288b still returns the deadlines of the writes.

**Tests.** `tests.TestRestoredDeadlineIncludesOutageOfSource`, `tests.TestBackupOfMirrorIncludesOutageThatContinues`, `TestScanForBackupFailsAtDeadlineThatItCannotMove`.
