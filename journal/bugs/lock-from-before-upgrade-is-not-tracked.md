# A lock from before the upgrade is not tracked (open)

**Found by.** Independent testing of the lease fixes that followed 7bd288b.

**Symptom.** A lock is held through a rolling upgrade. After a delete of its key and the next acquisition, both holders have valid fences, as in 7bd288b.

**Cause.** Only an acquisition at `FeatureLevelStrictApply` records a holder.

**Fix.** None yet. The cell of an older key does not know whether it is the first of its lease. The changelog asks for a new acquisition after the upgrade.

**Test.** `TestKnownBugLockFromBeforeUpgradeIsNotTracked`.
