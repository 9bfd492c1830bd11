# A lock was not tracked after a failed acquisition

**Found by.** Independent testing of the lease fixes at 6ef1ecb.

**Symptom.** A lease failed to create one key and created another. After a delete of that key, it and the next holder both had valid fences.

**Cause.** The node recognized the first key of a lease by its ranges, which also hold the keys of failed puts.

**Fix.** If the lease has other ranges, the node searches them for a key. The lease records a success, so no search follows it. If the search fails,
the put is refused. Tracking every key that is created if absent was rejected: each Kubernetes event would be in the cell state, and
the loss of any such key would invalidate the fence of a lock that is still held.

**Cost.** One read for each range of the lease until a key is found, and then one commit. A second lock of one lease remains untracked.

**Test.** `TestLockAfterFailedAcquisitionFencesItsHolder`, `TestLossOfSecondKeyKeepsFenceValid`.
