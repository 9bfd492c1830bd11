# A lock from before the upgrade was not tracked

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A lock is held through a rolling upgrade. After a delete of its key and the next acquisition, both holders had valid fences, as in 7bd288b.

**Cause.** Only an acquisition at `FeatureLevelStrictApply` recorded a holder.

**Fix.** The first fenced write after the upgrade makes each cell of the lease record its oldest key as a lock. The first version took the lowest create revision, and independent testing at b39ac9e showed that an older key
that the holder had overwritten then passed for the lock. A key from before the grant now counts from its last write. That does not fix the tester's own case, in which the other key was created after
the grant: its row equals that of a lock that its holder has rewritten. If the lease has no key, its fence is invalid.

**Remaining limit.** If the lock is deleted before that write and the lease has another key, that key passes for the lock. 7bd288b stored nothing that names the first key.
Invalidating all older fences would close this, but would leave each holder with a key that it keeps renewing and a fence that never works.

7437957 has not recorded a lock from a compare-and-swap, an `Else` branch or a nested transaction (same testing). Its leases do not say whether their lock was recorded. Adopting them
all would make a lock of the second keys of every correct holder, so they are left as they are.

**Cost.** That write takes three more rounds, needs all cells of the lease, and visits all its keys once. A fence whose older lease has no key stops working at the upgrade.

**Tests.** `TestLockFromBeforeUpgradeFencesItsHolder`. `TestKnownBugSecondKeyHidesLossOfLockFromBeforeUpgrade` and `TestKnownBugSwappedLockFromBeforeUpgradeIsNotTracked` show the limits.
