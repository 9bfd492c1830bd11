# `restore --overwrite --rate` wrote expired rows

**Found by.** Independent testing of the fixes for backups and clients at 4267493.

**Symptom.** A row was written seconds after its deadline, which deleted a permanent key.

**Cause.** The deadline was checked before the waits for the rate limit.

**Fix.** The writer removes expired rows directly before each request. A request can still commit after a deadline. From `FeatureLevelCheckedState` on,
the cell then keeps an existing key, and the row counts as skipped.

**Cost.** One more pass over each batch of a restore, and the command flag `hasCheckedRules`.

**Tests.** `tests.TestRowThatExpiresDuringRateLimitDoesNotOverwriteLiveKey`, `TestRestoredRowThatExpiresInFlightKeepsLiveKey`.
