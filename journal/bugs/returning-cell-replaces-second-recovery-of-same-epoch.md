# Returning nodes undid a recovery of a cell that had the epoch of an earlier one

**Found by** independent testing of recoveries at ae64f4ee. Release 0.4 has it too.

**Symptom.** A cell was recovered while one region was down. Later the root and that cell were recovered from that region alone. When the other regions returned, puts that the second recovery had acknowledged were gone, outside every lost interval.

**Cause.** An epoch was the highest that a survivor knew, plus 1. Both recoveries chose 1, so neither fenced the other, and the lineage with more changes of membership won.

**Fix.** Under epoch e of the root, a cell gets an epoch above 32e. It thus exceeds those that any earlier epoch of the root has given, unless that gave one cell over 32.

**Cost.** The epochs of cells in logs and audit records are no longer consecutive. After 120 epochs of the root, the last 255 of a cell are again used one by one.

**Test.** `TestRecoveryOfCellSupersedesOneThatTheRootHasLost`.

## Open: two recoveries of the root that miss each other

The root has no group above it, so two such recoveries still share an epoch, and so do the recoveries of cells under them. It needs two disasters, and nodes that were
named in `--stopped` and return in each. The simulation shows the shared epoch (`TestKnownBugRecoveriesOfRootThatMissEachOtherShareEpoch`). Three real runs lost nothing, because the later lineage won or had the same data.

| Option, on paper | Result |
| --- | --- |
| An epoch that depends on the source | One lineage fences the other, but it may be the earlier one. Each source has the same state whichever recovery came first, so only clocks can order them. |
| An epoch from the time | It has 12 bits in generations, replica IDs, node IDs and reports. |
| Compare the times of the recoveries when the lineages meet | Complete, if their Raft messages are kept apart until then and the later one recovers all shared groups again. Not built. |
