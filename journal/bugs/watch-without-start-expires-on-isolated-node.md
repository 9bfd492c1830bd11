# A watch without a start failed as expired on an isolated node

**Found by** independent testing of watches at 75c281f.

**Symptom.** A Go client's first endpoint was an isolated node without a root replica. Its watch got position 0 after 3 s and ended as expired, although five healthy
nodes were listed. With a long retention it replayed old writes instead. 7437957 moved to another node.

**Cause.** The first version of the [fix for lagging ranges](watch-without-start-misses-lagging-range.md) started a silent range at 0 if the lookup of the latest cut failed, and put that position into the resume token.

**Fix.** Without a cut, the watch fails as `UNAVAILABLE` before its first update, so the client starts it on another node.

**Cost.** A node that reaches no cut starts no such watch on a silent range. For etcd clients, that refusal at first [blocked the stream](etcd-local-watches-block-in-isolated-region-without-root-replica.md).

**Test.** `TestWatchWithoutStartIsRefusedWithoutCut`.
