# A node failure aborted a restore, and its repetition omitted the settings

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** After exit code 6, `restore --prefix ''` exited 0 without rules, grants or schedules.

**Cause.** Changes of settings were not retried, and the only way to repeat a restore skipped them.

**Fix.** They are idempotent, so they are retried until the timeout. `--resume` adds the missing settings and rows. `--prefix ''` still adds no
setting, because undoing a delete must not bring back a revoked grant.

**Cost.** None.

**Tests.** `tests.TestRestoreOfSettingsSurvivesNodeFailureAndIsResumable`.
