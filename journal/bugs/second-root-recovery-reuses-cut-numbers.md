# A root recovery that knew no earlier one reused its cut numbers

**Found by.** Independent testing of disaster recovery at ae64f4ee. Cut 1,000,000,000,014 read two values.

**Symptom.** The root was recovered in one region, which was then destroyed, and again in a region that had returned. Or the copies of one region were restored twice.

**Cause.** Both recoveries selected epoch 1. The first cut had an offset from the time only if every voter ran on a confirmed copy.

**Fix.** Every recovery of the root has that offset. It uses the later of cluster time and wall time, because cluster time stays at the last record of a copy that is older than 7 days.

**Cost.** The first cut of an epoch is no round number. The offset needs `FeatureLevelCorrectedApply`, and a time at the second recovery that is later than at the first.
The two epochs still have the same number, so the IDs of their new nodes and principals can repeat.

**Test.** `TestRootRecoveryWithoutSurvivorOfEarlierOneRepeatsNoCutNumber`.
