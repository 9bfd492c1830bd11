# A canceled `Lock` left a key that blocked the lock until its lease ended

**Found by.** `TestEtcdLockServiceExcludesThroughFaults`, which hung in 22 of 250 runs on a busy machine, and in none of 250 with the fix.

**Symptom.** A `Lock` waited in the socket of a paused node. Its client repeated it on another node, and released the lock. When the node resumed, the lease got a new key that nobody held.

**Cause.** The call saw its cancellation and tried to withdraw its key, which failed in two ways. The canceled put could commit after the withdrawal had found no key.
And a key that had become the owner always remained, because a retry might have returned it.

**Fix.** A put is awaited until its own timeout, also after the cancellation. A call that returns the unique key of another call first raises its version, so the creator can delete a key of version 1 even as the owner.

**Failed attempt.** The first version waited for 2 s, and dropped the deadline of the call. Independent testing showed that a cut-off node then routed the put of a call of 0.5 s for 10 s, and committed it after the partition. The second kept the deadline, but waited for only 10 s of a longer one.

**Limit.** As in etcd, a delayed `Lock` that completes before its node sees the cancellation takes the lock. A `Campaign` that leads keeps its key, because `concurrency.Election` shares that without a write.

**Cost.** A repeated `Lock` makes one write, and so takes a revision. It fails more often with `session is expired`: 0.76 instead of 0.32 times per acquisition, in a test of constant cancellations and concurrent retries.

**Test.** `etcdapi.TestCanceledLockAwaitsPutOfItsKey`, `etcdapi.TestAcquisitionKeepsDeadlineOfItsCall`, `etcdapi.TestCanceledLockReleasesKeyThatNoCallHasReturned`, `etcdapi.TestLateCancellationKeepsKeyThatRetryOwns`.
