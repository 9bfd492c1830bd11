# The restore of a prefix stopped at the quota that it had set

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** A tenant above its quota got half of its rows, and `--resume` set the quota again.

**Cause.** All rules preceded the rows, and only a cluster that is being restored suspends quotas.

**Fix.** A live cluster gets the quotas after the rows.

**Cost.** The prefix has no quota of its own until the restore ends.

**Tests.** `TestLiveClusterGetsQuotaAfterRows`.
