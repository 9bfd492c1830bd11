# A lost interval omitted a step that was shorter than the downtime of its source

**Found by.** The simulation of lost intervals at ae64f4ee.

**Symptom.** A region stepped 20 s ahead in a partition. Its third voter stored that time, was down for 33 s, and became the source. The interval ended below a revision of the lost voters.

**Cause.** The wall clock of a restarted source counted only if its log was still ahead of the cluster time.

**Fix.** It also counts if the log has not continued since the start of that node. The lead is limited to the distance between the log and the last position that the root has,
because a step that the root has not seen lies between them. A clock that became wrong on that node alone therefore delays no write, unless the cell was cut off before.

**Limits.** If the wall clock of the source was corrected during its downtime, the survivors again have the inputs of a run with correct clocks; see [the end of a lost interval](../lost-interval-end.md).
A lead that the root had already recorded is not added to that limit. While the surviving root replicas run 0.4, which reports no positions, the wall clock does not count: the first form of the fix then had no limit,
and independent testing stopped the writes of a cell for 5 hours with one wrong clock.

**Cost.** Each root replica sends the positions of its latest cut in a survey. With a wrong clock on a restarted source, writes wait for up to the length of the earlier partition.

**Tests.** `TestLostIntervalCoversStepBelowDowntimeOfSource`, and `TestWrongClockOfRestartedSourceDelaysNoWrite` and `recovery.TestWallClockOfRestartedSourceNeedsReportedPosition` for the limit.
