# A Compact during a large deletion failed a running read of an earlier revision

**Found by** independent testing of the clients, after the [fix for cuts with half of a deletion](cuts-hold-half-of-etcd-transaction.md).

**Symptom.** A `RangeStream` of an earlier revision that started during a deletion of 200,000 keys ended with `ErrCompacted` after a `Compact`.

**Cause.** Under the intent of the deletion, the purge of the `Compact` got the cell revision of the first step. The native snapshot from which the read continues therefore lacked its history too.

**Fix.** No command purges events under an intent. A `Compact` only raises the floor, and the purge follows the last step. Intents exist only with `FeatureLevelCorrectedApply`, so the logs of earlier releases apply as before.

**Cost.** The first 1,024 compacted events stay in memory until the deletion ends, as the others already did.

**Test.** `cell.TestCompactionDuringNamespaceStepsChangesNoEarlierSnapshot`.
