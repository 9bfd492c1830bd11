# A live restore raised a retention that it reported as kept

**Found by.** Independent testing of backups and restores at 7b5ef8f6.

**Symptom.** With 720h for `app/` and 5m for `app/heartbeats/` in the backup, the restore said that the inner prefix keeps its 1h, but it inherited 720h.

**Cause.** `keepLongerRetention` dropped the inner retention, although the restore raised the outer one.

**Fix.** In that case the inner rule gets its current retention.

**Cost.** None.

**Tests.** `TestInnerPrefixKeepsRetentionBelowRaisedOuterRule`.
