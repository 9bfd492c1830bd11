# A cell with a lock of release 0.3 could not be merged while its holder lived

**Found by** independent testing of upgrades at a6f3282a.

**Symptom.** `cell merge` exited 6 with "has TTLs or locks in the format of an earlier release".

**Cause.** Only keyed lease commands convert such locks, and nothing proposed one.

**Fix.** Once the cluster has keyed fences, the leader proposes keyed commands of no lease until no such lock is left.

**Cost.** One entry for each 256 locks, once after the upgrade.

**Test.** `TestCellWithLockFromBeforeUpgradeMerges`.

**Later.** With [0.5 as the oldest peer](../minimum-release.md), the simulation cannot write locks of 0.3. `TestEarlierReleaseLocksFenceTheirHoldersAfterUpgrade` and `TestFixturesOpen` use those of the real release.
