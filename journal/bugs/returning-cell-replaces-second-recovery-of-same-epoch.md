# Returning nodes undid a recovery of a cell that had the epoch of an earlier one

**Found by** independent testing of recoveries at ae64f4ee. Release 0.4 has it too.

**Symptom.** A cell was recovered while one region was down. Later the root and that cell were recovered from that region alone. When the other regions returned, puts that the second recovery had acknowledged were gone, outside every lost interval.

**Cause.** An epoch was the highest that a survivor knew, plus 1. Both recoveries chose 1, so neither fenced the other, and the lineage with more changes of membership won.

**Fix.** Under epoch e of the root, a cell gets an epoch above 32e. It thus exceeds those that any earlier epoch of the root has given, unless that gave one cell over 32.

**Cost.** The epochs of cells in logs and audit records are no longer consecutive. After 120 epochs of the root, the last 255 of a cell are again used one by one.

The root has no group above it, and needs [another fix](recoveries-of-root-that-miss-each-other-share-epoch.md).

**Test.** `TestRecoveryOfCellSupersedesOneThatTheRootHasLost`.
