# A second `put-file` of standard input stored an empty value

**Found by** independent testing of the clients at 7bd288b.

**Symptom.** `cutline txn` exited 0 after it had overwritten a key with an empty value.

**Cause.** Each clause read its file, and the second read of a pipe returns no bytes.

**Fix.** Each path is read once, and the names of standard input count as one path.

**Cost.** None.

**Tests.** `TestTxnStoresStandardInputUnderEachKey`.
