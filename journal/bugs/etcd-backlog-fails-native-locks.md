# A backlog of etcd transactions failed the native locks of its cell

**Found by.** Independent testing of the revision slots at 8ef5a0f. A regression of the [slot queue](hot-late-cell-fails-etcd-writes.md).

**Symptom.** Beside 300 etcd callers on a cell that takes 122 transactions per second, all 36 calls of `AcquireLock` with a timeout of 1 s failed.

**Cause.** Native leased puts waited in the queue of the etcd transactions, although they need only the class of the cell.

**Fix.** They bypass the queue, and have the limit of a30d092 again: one per 16 µs, with a retried refusal. In the same run, all 415 locks succeeded, with a median of 62 ms.

**Cost.** Both kinds raise the revision of the cell, so each leased put postpones the queue by 16 µs.

**Test.** `TestLeasedPutDoesNotWaitForEtcdTransactions`.
