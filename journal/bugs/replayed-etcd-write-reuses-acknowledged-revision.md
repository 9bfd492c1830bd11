# A replayed write can reuse an acknowledged revision (open)

**Found by** independent testing of the fix for [changed etcd revisions](recovery-changes-revision-of-etcd-write.md), which introduced it for etcd writes. Later testing found the native form, which release 0.4 has too.

**Symptom.** An isolated leader stores a put that it cannot commit. Its successor acknowledges another put of that key at the same etcd revision. Both other disks are lost, and the source
replays its put with that revision. A compare with the acknowledged revision then holds for another value. Two native puts get one revision in that way if both have an `after_revision` that is ahead of the clock for longer than the failover.

**Why no answer is right in both runs.** Take a leader that stores a put at revision 3 and loses power. In one run the other voters have the put, and it is acknowledged. In another they lack it, and
acknowledge another value at revision 3. The disk of the source and the later compare are the same in both. Either the compare holds for the wrong value in the second run, or the key loses its acknowledged revision in the first.

| Attempt | Result |
| --- | --- |
| A leader that has kept running knows that it has acknowledged none of its tail, and replays it above the lost interval. | Kept. It misses a restarted leader, its followers and its mirrors. |
| Replay with the former revisions, and then renumber the keys (c5a2455e). | Removed. It changed acknowledged revisions after every power loss of a region, which is the usual disaster. Independent testing then saw two leaders of one `concurrency.Election`, and a `Resign` that succeeded without effect. |
| Renumber only the modification revisions. | [Kept](../renumbered-keys.md). Create revisions and the native form remain. |
| A durable record of the end of a leadership | Not built. It misses a replica that loses power before it notices. |
| A second fsync with the commit index before each response | Not built. It doubles the latency, and the source may be the replica that lacks that record. |

**Tests.** `TestTailOfRunningDeposedLeaderReusesNoEtcdRevision`, `TestTailOfRestartedDeposedLeaderReusesNoEtcdRevision` and `TestKnownBugTailOfDeposedLeaderReusesNativeRevision`.
