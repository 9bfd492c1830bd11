# A put with ignore_value after a delete stored an empty value

**Found by.** Independent review of the code at a6f3282a.

**Symptom.** A `Txn` deleted from `a` without an end, and then put `m` with `ignore_value`. `m` had an empty value.

**Cause.** The check of the put saw the state before the transaction, and etcd's check for duplicate keys ignores such a delete.

**Fix.** The cell refuses such a put, also with `ignore_lease`, as `ErrKeyNotFound`. A check on the node would also refuse branches that do not run. This needs `FeatureLevelCorrectedApply`; the test also replays the earlier commands.

**Cost.** None.

**Test.** `cell.TestNamespacePutKeepsNothingOfKeyThatItsTxnHasDeleted`.
