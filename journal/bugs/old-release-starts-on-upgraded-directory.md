# 33a7810 starts on an upgraded directory (open)

**Found by** independent testing of upgrades at 7bd288b.

**Symptom.** Some nodes run, and others report corrupt data.

**Cause.** That release ignores the JSON field of the feature level, and stops only at history of format 5.

**Fix.** Not attempted yet.

**Cost.** None.

**Tests.** `tests/knownbugs/testdata/old-release-starts-on-upgraded-directory`.
