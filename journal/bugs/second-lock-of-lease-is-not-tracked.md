# The second lock of a lease was not tracked

**Found by** an audit of the lock fixes that followed 7bd288b.

**Symptom.** One lease holds two locks. Deleting the second left two valid fences, and losing the first invalidates both.

**Cause.** A fence named a lease and no key, and only the first key of a lease was its lock. A second lock and a task that the holder hands over send the same requests, except for
the revision of the token.

**Fix.** From `FeatureLevelExtendedState` on, a fence is accepted only if a cell tracks the acquisition that its token names.

1. A cell tracks all keys of the first acquisition of a lease. It rejects any other acquisition once, and the repeated lease check clears `HasOnlyTrackedAcquisition`. Failed puts and updates of the lock do not count.
2. Without that flag, a token needs its revision. `ActionVerifyToken` finds the tracked lock of that revision, or tracks the keys whose last write has it. The lease caches 16 verified revisions.
3. Once a lease has tried to acquire several keys at once, only its first acquisition verifies a token, because one key of a later one does not show that the others remain.

**Failed attempt.** With the first *key* as the lock, the lease workload of `TestReturningMajorityIsFenced` was fenced: it puts a key without a condition, acquires a lock, and sends no revision.
The lock is now the first *acquisition*.

**Later change.** Cells now [record every acquisition](owner-key-verifies-token-of-lost-lock.md), so step 2 tracks keys only for tokens from before the upgrade.

**Cost.** A token without a revision stops working at the second acquisition of its lease, even if that is only a task. That acquisition takes two more commits, once for each lease, and so does
the first write with an unverified token. If its lease is from before the upgrade, a token that names no lock visits all keys of that lease at each write. Cell state format 5, and about 20 bytes in a lease.

**What remains.** If a transaction acquired
several keys before the upgrade, nothing stored says so, and its first key verifies the token although another may be gone.

**Tests.** `TestNextHolderOfSecondLockFencesFormerHolder`, `TestLocksOfOneTxnFenceTheirHolderAfterSplitAndRestart`, `TestTokenWithoutRevisionIsValidUntilSecondAcquisition`,
`TestFirstAcquisitionAfterUnconditionalKeyIsLock`, `TestRemainingKeyOfLaterTxnDoesNotVerifyItsToken`. `TestKnownBugSecondLockOfTxnFromBeforeUpgradeIsNotTracked` shows the rest.

**Later.** [One fencing mechanism](../keyed-fences.md) has replaced this fix and its tests, and has ended the rest.
