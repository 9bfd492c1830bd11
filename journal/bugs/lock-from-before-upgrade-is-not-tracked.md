# A lock from before the upgrade was not tracked

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A lock is held through a rolling upgrade. After a delete of its key and the next acquisition, both holders had valid fences, as in 7bd288b.

**Cause.** Only an acquisition at `FeatureLevelStrictApply` recorded a holder.

**Fix.** The first fenced write after the upgrade makes each cell of the lease record its oldest key as a lock. That [can be the wrong key](upgrade-adopts-wrong-key-as-lock.md).
If the lease has no key, its fence is invalid.

**Remaining limit.** If the lock is deleted before that write and the lease has another key, that key passes for the lock. 7bd288b stored nothing that names the first key.
Invalidating all older fences would close this, but would leave each holder with a key that it keeps renewing and a fence that never works.

A lock that 7437957 acquired by compare-and-swap [is not adopted](swapped-lock-of-7437957-is-never-tracked.md).

**Cost.** That write takes three more rounds, needs all cells of the lease, and visits all its keys once. A fence whose older lease has no key stops working at the upgrade.

**Tests.** `TestLockFromBeforeUpgradeFencesItsHolder`. `TestKnownBugSecondKeyHidesLossOfLockFromBeforeUpgrade` shows the limit.
