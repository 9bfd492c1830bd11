# The restore of a prefix copied each enclosing grant

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** After a restore of `tenants/42/`, a principal kept its access there although its only grant, on `tenants/`, was deleted.

**Cause.** The backup narrows an enclosing grant to its prefix, and the restore compared exact prefixes.

**Fix.** A grant is omitted if its principal has at least that level on a prefix around the backup. The command names each grant that it adds to a live cluster.

**Cost.** A covered grant of the backup is not restored, even if it had been set separately.

**Tests.** `tests.TestPrefixRestoreKeepsHistoryAndAccessOfLiveCluster`.
