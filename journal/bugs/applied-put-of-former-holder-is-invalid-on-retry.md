# The retry of an applied put was INVALID

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A holder created a key if absent and then lost its lock. The retry of that put got INVALID, although the key existed.

**Cause.** The node refused the put before the cell could find the stored result.

**Fix.** The node only sets `LeaseCheck.has_lost_other_lock`. The cell fails the transaction if it really creates the key.

**Cost.** A new field in the log, at `FeatureLevelStrictApply`. The refusal takes a commit.

**Test.** `TestRetryAfterLossOfLockReturnsFirstResult`.
