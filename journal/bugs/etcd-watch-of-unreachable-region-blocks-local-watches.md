# An etcd watch of an unreachable region blocked the later watches and locks of its client

**Found by** independent testing of the etcd API at 75c281f.

**Symptom.** After a `Watch` without a start on a key of an isolated region, the client's local `Watch` and `Mutex.Lock` blocked for all 40 s of the partition. At 7437957 they took 1 s.

**Cause.** The first version of the [fix for lagging ranges](watch-without-start-misses-lagging-range.md) withheld `created` until every cell had answered. clientv3 creates its watches in order,
and repeats the unanswered request first on each new stream.

**Fix.** The watch is created without the silent cell, at the position of that cell in the latest cut. That version still [expired in long partitions](etcd-watch-without-start-fails-as-compacted.md), and
[blocked on a node without a cut](etcd-local-watches-block-in-isolated-region-without-root-replica.md).

**Cost.** The header of `created` is older, and the watch can deliver writes from before its creation.

**Test.** `TestEtcdWatchOfUnreachableCellStartsAtItsLastCutAndBlocksNoOther`.
