# On full disks, a large etcd deletion blocked all deletes of its cell

**Found by.** Independent testing of the etcd API at a6f3282a.

**Symptom.** A `DeleteRange` of 290 MB with a reserve of 32 MiB never ended. Its unflushed history then refused every write that would free space.

**Cause.** A deletion copies each value to the history of the namespace, and so needs as much disk as it deletes.

**Fix.** While no majority of the cell has disk space, the node that sends a deletion or a step sets `Target.DiscardsValues`. The history then keeps only the metadata, so counts and events stay right, and the floor rises. A read that needs such a value waits or fails as compacted. This needs `FeatureLevelCorrectedApply`.

The command of an expiry carries the same flag after its selection. A request that returns rows discards their values too: its node reads each from the native history, just before the revision of the deletion.

**Cost.** On full disks, earlier revisions and `prev_kv` are lost at once. A response with 15,000 discarded values took 14 s on three shared cores. If the native history cannot be read, the deletion takes effect and fails with `ErrTimeout`.

**Test.** `cell.TestNamespaceReturnsNoDiscardedValue`, `etcdapi.TestDeletionOnFullDisksReturnsValuesWithoutKeepingThem`, `simulation.TestExpiryOfEtcdLeaseCopiesValuesOnlyWithDiskSpace`.
