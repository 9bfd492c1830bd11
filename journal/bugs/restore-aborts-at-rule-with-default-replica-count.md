# A backup dropped `--replicas 3` below a rule of five voters

**Found by.** Independent testing of backups at a6f3282a.

**Symptom.** An identical cluster could not restore the backup, because the inner rule inherited five voters in three zones.

**Cause.** A count was omitted if it equalled that of the empty prefix.

**Fix.** A backup stores each count that differs from that of the enclosing rule. If a cluster rejects the inherited count of a rule of an earlier backup, the rule gets three replicas, and the restore exits 1.

**Cost.** With five zones, a backup of 0.4 still gives such a rule five replicas, because it does not record the count.

**Tests.** `tests.TestRestoredClusterHasVotersOfSource`, `TestRuleOfEarlierBackupFallsBackToThreeReplicas`.
