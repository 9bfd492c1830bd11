# After a merge, `recover` dropped keys that kept replicas had

**Found by.** Independent testing of [kept checkpoints](recover-ignores-and-deletes-restored-replicas.md).

**Symptom.** If the cell had merged just before the copy, the plan had no source. If it had merged after the copy, the recovery used the parent alone, and named
no other checkpoint.

**Cause.** A kept replica was judged by the keys of its checkpoint, without the commit of a merge in its WAL. A source has one donor.

**Fix.** The derivation applies the committed steps of merges. The plan names every checkpoint with keys of the cell.

For a merge after the copy, the plan selects the most recent checkpoint for each range between the bounds of all checkpoints, and the directory records them (`Recovery.LaterParts`). The source derives the first part as before.
The node of each other part derives it in memory, and sends it in the form of a merge. Unlike a merge, the source accepts intents, and replaces lost intervals that differ by one that covers them.

**Rejected.** Recovering the parts as separate cells needs a root that undoes a recorded merge, and new IDs for cells that nodes know as absorbed.

**Limits.** A later part keeps at most 256 MiB of history; otherwise reads before the recovery fail as expired. Two parts whose pending decisions of transactions have the same revision, or a part with locks of
release 0.3, cannot be joined. The first checkpoint then counts as corrupt, and the next plan selects another.

**Cost.** Both nodes hold a later part in memory during the recovery.

**Tests.** `TestAbandonedReplicaHasKeysOfMergeInItsLog`, `TestMergedCellContinuesFromKeptReplicaOfEachPart`, `TestMergedCellResolvesIntentOfLaterKeptReplica`.
