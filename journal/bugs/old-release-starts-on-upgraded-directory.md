# 33a7810 started on an upgraded directory

**Found by** independent testing of upgrades at 7bd288b.

**Symptom.** Some nodes run, and others report corrupt data.

**Cause.** That release ignores the JSON field of the feature level, and stops only at history of format 5.

**Fix.** The identity file, which every release reads first, gets format version 2 with the same content. A node writes it at its first start after 33a7810, or once
`FeatureLevelCheckedState` is enabled. Doing so at every upgrade would prevent the documented return to 7bd288b or 7437957.

**Cost.** A directory that went through one of those two releases is not protected until that level is enabled.

**Tests.** `TestUpgradedIdentityStopsEarlierReleases`.
