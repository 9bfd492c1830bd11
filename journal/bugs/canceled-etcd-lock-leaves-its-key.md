# A canceled `Lock` left a key that blocked the lock until its lease ended

**Found by.** `TestEtcdLockServiceExcludesThroughFaults`, which hung in 22 of 250 runs on a busy machine, and in none of 250 with the fix.

**Symptom.** A `Lock` waited in the socket of a paused node. Its client repeated it on another node, and released the lock. When the node resumed, the lease got a new key that nobody held.

**Cause.** The call saw its cancellation and tried to withdraw its key, which failed in two ways. The canceled put could commit after the withdrawal had found no key.
And a key that had become the owner always remained, because a retry might have returned it.

**Fix.** A put is awaited for up to 2 s after the cancellation. A call that returns the unique key of another call first raises its version, so the creator can delete a key of version 1 even as the owner.

**Limit.** As in etcd, a delayed `Lock` that completes before its node sees the cancellation takes the lock. A `Campaign` that leads keeps its key, because `concurrency.Election` shares that without a write.

**Cost.** A repeated `Lock` makes one write, and so takes a revision.

**Test.** `etcdapi.TestCanceledLockAwaitsPutOfItsKey`, `etcdapi.TestCanceledLockReleasesKeyThatNoCallHasReturned`, `etcdapi.TestLateCancellationKeepsKeyThatRetryOwns`.
