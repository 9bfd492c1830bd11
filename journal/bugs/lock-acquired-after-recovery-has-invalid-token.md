# A lock acquired just after the recovery of a region that was ahead has a token that is never valid

**Found by** independent testing that recorded the fenced writes of live locks. Release 0.4 has it too.

**Symptom.** A region that is 2.5 or 4.5 s ahead is lost and recovered. In the first second after `recover` has exited, `AcquireLock` succeeds for its keys, but each fenced put fails with `ErrConditionFailed`, also 12 s later.
The context of the lock stays live, so a holder that waits for it keeps the lock and cannot write. On real nodes that affected 11 or 12 of 60 locks in each of three runs, and none without the offset.

Calls that wait during a recovery get such a token without any offset, as 30 of 120 did. Their leases [had a key before the recovery](../../docs/recovery.md), but `AcquireLock` does not report it.

**Cause.** `mayHaveLostLock` compares the revision of the first key of a lease, which is from the region of that lease, with the end of the lost interval, which is still in the future there. The put of the lock then waits and succeeds without a new attachment.

**Open.** No fix was attempted. `AcquireLock` could detect both cases and repeat with a new lease.

**Test.** `TestKnownBugLockAfterRecoveryOfRegionThatWasAheadHasInvalidToken` shows it on 12 of 12 seeds. The token is valid without the offset, or if the lease is granted one offset later. No test covers a call that waits during the recovery.
