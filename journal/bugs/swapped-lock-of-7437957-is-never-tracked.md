# A lock that 7437957 acquired by compare-and-swap was never recorded

**Found by** independent testing of locks at b39ac9e.

**Symptom.** On 7437957, a lease took its only key with `--if-revision`. After the upgrade and a fenced write, the key was deleted and acquired by another lease. Both had valid fences.

**Cause.** 7437957 records only a lock that is created under a condition of absence, but sets `FirstKeyRevision` for every lease. The [adoption of earlier locks](lock-from-before-upgrade-is-not-tracked.md)
skips a lease with that field. By the code, `Else` branches and nested transactions have the same gap.

**Fix.** The first fenced write after the upgrade [verifies its token](lock-from-before-upgrade-is-not-tracked.md), which records the key of that revision.

**Cost.** A token of such a lock is invalid if it has no revision, or if the key was written again.

**Test.** `TestSwappedLockFromBeforeUpgradeFencesItsHolder`.
