# A split in an isolated region refused etcd transactions

**Found by.** Independent testing of the etcd API at 8663d7a. A regression of the [revision slots](etcd-transactions-of-distant-cells-share-revision.md).

**Symptom.** After a split in a region that was cut off from the root, each `Txn`, delete and lock in the child failed with `ErrNoLeader` until the partition ended.

**Cause.** Only the root assigned slots, and a cell without one refused.

**Fix.** Class 0, which no recorded cell has, is divided among the nodes by their index in the directory. A leader lends one of its slots to each cell that has none. A command
above its deadline has no effect, so the slot is free again after the last deadline of its holder.

| Rejected | Reason |
| --- | --- |
| Deferring splits without the root | A partition can also begin just after a split, and a cell would grow without bound. |
| A slot from the hash of the child's ID | Two children could share it. |
| A spare slot for each cell | It covers one split. |

**Cost.** Such a cell takes 122 etcd transactions per second, and fewer on a node that joined late.

**What remains.** A node has 2 to 16 slots, and none from the 1,105th on. Further cells refuse (`TestKnownBugUnrecordedCellsExhaustProvisionalSlots`). A restart forgets the loans.
A tie would then need revisions that lead the clock by more than the restart and an election, on a write that no surveyed node has applied; no test produced one.

**Test.** `TestEtcdTransactionsOfUnrecordedCellsHaveDistinctRevisions`, `TestProvisionalSlotsAreDisjoint`, `TestProvisionalSlotIsReusedOnlyAfterLastDeadline`.
