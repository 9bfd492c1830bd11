# A lock that 7437957 acquired by compare-and-swap is never recorded

**Open.** **Found by** independent testing of locks at b39ac9e.

**Symptom.** On 7437957, a lease took its only key with `--if-revision`. After the upgrade and a fenced write, the key was deleted and acquired by another lease. Both had valid fences.

**Cause.** 7437957 records only a lock that is created under a condition of absence, but sets `FirstKeyRevision` for every lease. The [adoption of earlier locks](lock-from-before-upgrade-is-not-tracked.md)
skips a lease with that field. By the code, `Else` branches and nested transactions have the same gap.

**Fix.** None. These leases do not say whether their lock was recorded. Adopting them all was rejected: it would make a lock of the second keys of every correct holder.

**Cost.** Such a lock must be broken by revoking its lease, as the README and the changelog say.

**Test.** `TestKnownBugSwappedLockFromBeforeUpgradeIsNotTracked`.
