# A recovery of the root dropped a pin and a schedule that a survivor had acknowledged

**Found by.** Independent testing of recovery at a6f3282a.

**Symptom.** The source had missed both. The result named them as possibly lost, and the snapshot was collected.

**Cause.** A node remembered only the names of its changes, and a recovery restored only pins below the retention floor.

**Fix.** A node keeps the result and the root index of each acknowledged change, and the cut of such a pin. The new epoch repeats the last change of each name
that its source lacks, as ordinary entries, so it needs no feature level. A pin keeps its cut readable inside the lost interval. Deletions have their own limit,
because those of scans displaced the creations.

**Cost.** One more fetch of a cut for each pin of a cut, and up to 1 MiB for each node. A change that only lost or restarted nodes have sent is still lost, and
reported by its time.

**Test.** `TestRecoveryOfRootRepeatsAcknowledgedPinChanges`, `TestRecoveryOfRootReportsLostPinWithinWindow`.
