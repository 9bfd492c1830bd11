# The final scans of a recorded run required a pin in a lost interval

**Found by** a run of `TestMirroredRegionIsRecoveredAndReturns`.

**Symptom.** The test reported that the cluster had not recovered. Each final scan at the oldest pin failed with the lost interval of the recovered cell.

**Cause.** The test was wrong. Its workload had pinned a time between the loss of the region and the recovery, and [such a read must fail](../../docs/recovery.md#lost-intervals).

**Fix.** The recorder continues with the next pin if every replica answers with a lost interval. The failed read stays in the history, where the checker requires a reported interval
that contains its position. The scans at the latest cut and its watermark must still succeed.

**Test.** `TestSnapshotIsLostOnlyIfAllReplicasAgree`. None forces the timing of that pin.
