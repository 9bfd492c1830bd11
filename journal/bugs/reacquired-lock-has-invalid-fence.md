# A reacquired lock had an invalid fence

**Found by.** Independent testing of the lease fixes at 6ef1ecb.

**Symptom.** Two leases alternated on one lock. From the third acquisition on, the fenced writes of the holder failed.

**Cause.** Nothing cleared `HasLostLock`.

**Fix.** The lease records which lock it has lost, and a reacquisition of that lock clears the flag before it returns. Revisions of the cell of the lock
order losses and reacquisitions, so a delayed step of a takeover has no effect. Once that cell has rejected a successor, the former holder completes the takeover
before its own reacquisition. A write that passed its check before the loss stays fenced.

A fence names only a lease, so it cannot be valid for one lock and invalid for another. A lease that has served as a fence and has lost its lock therefore
gets INVALID for another acquisition. For the same reason, a request that first reaches a node after the reacquisition counts as one of the new tenure.

**Cost.** One more commit for such a reacquisition. The lease record, its arguments and cell state format 3 have new fields.

**Test.** `TestReacquiredLockHasValidFence`, `TestWinnerOfConcurrentAcquisitionsHasOnlyValidFence`, `TestFenceFollowsOrderInCellOfLock`.
