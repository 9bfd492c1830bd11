# An acquisition with a second key broke both fences

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A transaction acquired a lock and attached another key to the lease. The next holder did not fence it, and the former one could not reacquire the lock.

**Cause.** Only a transaction with one key of the lease counted as an acquisition, and the rejection of the cell did not name the lock.

**Fix.** The lock is the first attached key that the transaction requires to be absent. The rejection names it.

**Cost.** None. A second lock of one lease remains untracked, also in the same transaction.

**Test.** `TestAcquisitionWithSecondKeyHasOnlyValidFence`.
