# A lock from before the upgrade was not tracked

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A lock is held through a rolling upgrade. After a delete of its key and the next acquisition, both holders had valid fences, as in 7bd288b.

**Cause.** Only an acquisition at `FeatureLevelStrictApply` recorded a holder.

**Failed attempt.** At `FeatureLevelCheckedState`, the first fenced write makes each cell of the lease record its oldest key as a lock. That [can be the wrong key](upgrade-adopts-wrong-key-as-lock.md), and
if the lock is already deleted, another key passes for it. 7bd288b stored nothing that names the lock.

**Fix.** From `FeatureLevelExtendedState` on, the revision of the token [selects the key](second-lock-of-lease-is-not-tracked.md). A token without one is accepted only if 7437957 or later has recorded the lock,
the lease still has it, and no second acquisition was seen.

**Cost.** The clients of 7bd288b send no revision, so the upgrade invalidates the fences of their locks, as a recovery does. The holder keeps its key until it closes the lock.

**Tests.** `TestLockFromBeforeUpgradeFencesItsHolder`, `TestSecondKeyDoesNotHideLossOfLockFromBeforeUpgrade`, `TestTrackedLockFromBeforeUpgradeAcceptsTokenWithoutRevision`.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), the simulation cannot write locks of 0.3. `TestEarlierReleaseLocksFenceTheirHoldersAfterUpgrade` and `TestFixturesOpen` use those of the real release.
