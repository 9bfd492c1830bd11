# Callers of a late cell failed with "no leader", and slowed the etcd calls of all cells

**Found by.** Independent testing of the etcd API at 8663d7a. A regression of the [revision slots](etcd-transactions-of-distant-cells-share-revision.md).

**Symptom.** With 820 cells, 19 calls of 64 callers on the newest cell failed in 8 s. A put to another cell took 64 ms instead of 2.6 ms.

**Cause.** The leader refused transactions above the rate of the slot, and new calls overtook the retries. It also let revisions lead its clock by 66 ms, which each survey waited out.

**Fix.** The leader queues them in order, and proposes each at most 4 ms before the time of its revision. Behind a backlog of 1 s, a call fails at once with `ErrTooManyRequests`.
In the same run no call failed, the slowest took 544 ms, and the other put took 14 ms instead of 5 ms when idle.

**Cost.** The rate is unchanged. Native leased puts shared the queue at first, which [failed native locks](etcd-backlog-fails-native-locks.md).

**Test.** `TestEtcdTransactionsWaitInTurnForTheirSlot`.
