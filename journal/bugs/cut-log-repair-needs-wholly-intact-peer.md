# The repair of a cut log needed a wholly intact peer

**Found by.** The design of [its repair](corrupt-cut-log-accumulates-and-stops-root.md).

**Symptom.** With another corrupt file on each root replica, none was repaired, although every cut was intact on two of them.

**Cause.** A copy failed at the first file with a wrong checksum. Replicas write their files at different cuts, so a third replica cannot supply that file.

**Fix.** A replica under repair keeps the intact segments of such a file, and rebuilds the others from its own checkpoint. The index of the file names the header of the last cut of each segment, which must match.
If that index is corrupt, all cuts of the file come from the own checkpoint. No format or protocol changes. The first version always did the latter, so unrelated local damage or a lag of one cut prevented the repair.

**Cost and limits.** After a rebuild the source is not told of its corrupt file, and finds it by its own verification. One copy combines two replicas, so each cut must be readable on the repairing node or on
one and the same peer. A file that the peer cannot read is not rebuilt.

**Tests.** `TestCutLogIsRepairedFromPartlyIntactPeers`, `TestCorruptFilesOfCopyAreRebuiltFromLocalFiles`, `TestRebuildKeepsIntactSegmentsOfCorruptFile`, `TestRebuildFailsWithoutIntactCopyOfCut`.
