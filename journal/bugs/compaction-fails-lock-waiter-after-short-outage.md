# A compaction failed a waiting Lock after a short outage

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** After a partition of 9 s, a waiting `Lock` failed as compacted and lost its position.

**Cause.** Its watch resumed at the revision at which the wait had begun.

**Fix.** The service repeats the acquisition, which keeps the key.

**Cost.** None. A client that runs package `concurrency` itself still gets the error, as from etcd after a reconnection.

**Test.** `etcdapi.TestWaiterKeepsItsKeyAfterCompaction`.
