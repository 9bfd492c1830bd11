# A prefix filled the disk of its paused follower after a failover or a split

**Found by** independent testing of the [fix that pauses such a follower](full-mirror-or-follower-stops-puts-of-prefix-with-quota.md). Release 0.4 has no share, and fills that disk at once.

**Symptom.** A follower with less space than its leader paused for a prefix with a quota. After another node died, or the cell split, it copied the history that it had missed into its reserve. Other prefixes on it then refused puts.

**Cause.** The leader accepted history without a bound while the follower paused, and no share applies to a copy that its cell needs, or to that of a child.

**Fix.** A voter or a mirror beyond the share makes its cells refuse puts, so it misses nothing. Only a node that other data has nearly filled pauses instead. It
tells that from two signs: the others leave the prefix under a tenth of the disk, or the free space is far below the level at which the prefix stops.
A node that has stopped a prefix keeps doing so until the excess ends or it reaches its reserve: on real processes, the WAL and the pending flushes of 16 writers otherwise gave the second sign.
A paused node that loses that exemption stays paused, and stops the puts until the history fits.

| Rejected option | Reason |
| --- | --- |
| Refuse the puts while any replica exceeds its share (cc4b57a8) | One full follower or mirror then stops a cell with a healthy majority, which 0.4 does not. |
| Bound the history by the capacity of each disk | The disks of the reproduction have equal capacities, and differ in their other data. |
| Refuse such copies | The cell then has no majority after one failure, and a missed split must not hold back the parent. |

**Cost.** The replica with the least space bounds the history of a prefix with a quota, although not below a twentieth of its disk. The request of `MethodRefuseHistory`, which no release has, gains a flag.

**Test.** `TestPrefixKeepsDiskShareAfterFailoverOrSplit`, `TestStoppedPrefixResumesOnlyOnceFollowerReachesReserve` and `TestPausedFollowerWithInsufficientSpaceStaysPausedAndBoundsPrefix`.
`TestFollowerThatPausedForDiskShareResumes` required the bug: on a disk without other data, it demanded more history than fits and then a failover, which left 0.9 of 16 MiB.
Its follower now has the same free space on a nearly full disk.

## A node that is nearly full or down

Release 0.5 left this open. If the history exceeds the space of a voter, it gave up the space of the neighbours, to keep both the puts of the prefix and the
majority of its cell. A fourth choice keeps all three: the voter copies only the current state, which the quota bounds, and [defers the rest](../deferred-history.md) until that fits its share.

`TestPausedFollowerKeepsDiskShareAfterFailover` and `TestReturningFollowerKeepsDiskShare` test it.
