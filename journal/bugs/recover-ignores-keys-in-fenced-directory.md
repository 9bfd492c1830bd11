# `recover` reported no source although running nodes had the keys in `fenced/`

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** After a second disaster without a mirror, the plan advised `--allow-empty`.

**Cause.** The survey reported only running replicas.

**Fix.** That of [the restored replicas](recover-ignores-and-deletes-restored-replicas.md). A checkpoint is a source only if it has all keys of the cell, which
a merge may have widened; the others are named. A fenced checkpoint includes uncommitted entries and does not tell the first one, so the lost interval covers
its whole history.

**Cost.** No snapshot from before such a recovery is readable in that cell. It needs `--replace-source`.

**Test.** `TestRecoveryContinuesFromFencedReplica`, `TestKeptCheckpointIsSourceOnlyWithAllKeys`.
