# An unused token was valid after a transaction across cells had deleted its lock

**Found by** independent testing of leases at a6f3282a.

**Symptom.** The first write with a token succeeded after the acknowledged delete.

**Cause.** Opening a fence read the record of the lock between the decision and its Resolve.

**Fix.** `ActionOpenFence` waits for an exclusive intent on the key. It needs `FeatureLevelCorrectedApply`.

**Cost.** The first write with a token waits while a transaction that may write its lock is unresolved.

**Test.** `TestFirstUseOfTokenWaitsForTransactionThatDeletesLock`, which also applies the command without the flag.
