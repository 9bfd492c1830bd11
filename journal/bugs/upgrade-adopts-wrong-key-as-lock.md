# The upgrade recorded the wrong key as a lock

**Found by** independent testing of locks at b39ac9e.

**Symptom.** On 7bd288b, a lease acquired a lock and then overwrote an existing key. After the upgrade it made a fenced write. The lock was deleted and acquired by another lease, and both had valid fences.

**Cause.** The [adoption of earlier locks](lock-from-before-upgrade-is-not-tracked.md) selected the key with the lowest create revision. That is the age of the key, not of its attachment.

**Failed attempt.** Counting a key from before the grant from its last write missed the reported case, whose other key was created after the grant.

**Fix.** From `FeatureLevelExtendedState` on, [the revision of the token selects the key](lock-from-before-upgrade-is-not-tracked.md), and a token without one is invalid for such a lease.

**Test.** `TestLockFromBeforeUpgradeFencesItsHolder` has a second key that is older than the lease, and `TestSecondKeyDoesNotHideLossOfLockFromBeforeUpgrade` a newer one.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), the simulation cannot write locks of 0.3. `TestEarlierReleaseLocksFenceTheirHoldersAfterUpgrade` and `TestFixturesOpen` use those of the real release.
