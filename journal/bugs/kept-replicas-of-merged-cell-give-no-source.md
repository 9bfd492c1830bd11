# After a merge, `recover` dropped keys that kept replicas had

**Found by.** Independent testing of [kept checkpoints](recover-ignores-and-deletes-restored-replicas.md).

**Symptom.** If the cell had merged just before the copy, the plan had no source. If it had merged after the copy, the recovery used the parent alone, and named
no other checkpoint.

**Cause.** A kept replica was judged by the keys of its checkpoint, without the commit of a merge in its WAL. A source has one donor.

**Fix.** The derivation applies the committed steps of merges. The plan names every checkpoint with keys of the cell.

**Failed attempts and what remains.** A source from several kept replicas was not tried for lack of time, so a merge after the copy still loses the other part
(`TestKnownBugMergedCellContinuesFromOneKeptReplica`).

**Cost.** None.

**Test.** `TestAbandonedReplicaHasKeysOfMergeInItsLog`.
