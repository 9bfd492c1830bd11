# `restore --overwrite` deleted a live key

**Found by.** Independent testing of the bulk commands at 7bd288b.

**Symptom.** A permanent key was replaced by a row whose deadline had passed, and expired at once.

**Cause.** The restore wrote expired rows.

**Fix.** It skips them by cluster time, and counts them in `expired_count`.

**Cost.** None.

**Tests.** `tests.TestExpiredRowDoesNotOverwriteLiveKey`.
