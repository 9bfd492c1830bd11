# `restore --overwrite --rate` wrote expired rows

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** A row was written seconds after its deadline, which deleted a permanent key.

**Cause.** The deadline was checked before the waits for the rate limit.

**Fix.** The writer removes expired rows directly before each request. A request that starts before a deadline can still commit after it; its result
is that of a commit just before the deadline.

**Cost.** One more pass over each batch of a restore.

**Tests.** `tests.TestRowThatExpiresDuringRateLimitDoesNotOverwriteLiveKey`.
