# One etcd watch of a long key ended all watches of its client

**Found by** independent testing of the etcd API at 7437957. 7bd288b did not have it.

**Symptom.** A watch of a key of 5,000 bytes ended its stream as `INVALID_ARGUMENT`, so clientv3 closed every other watch on it for good.

**Cause.** The bound on the fields of requests exempted the native `Watch`, whose handler refuses one watch at a time, but not that of etcd.

**Fix.** It exempts both. The handler checks the keys, and retains only bounded options.

**Cost.** None.

**Test.** `tests.TestEtcdWatchOfOversizedKeyFailsAlone`.
