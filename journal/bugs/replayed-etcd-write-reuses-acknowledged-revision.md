# A replayed etcd write reused an acknowledged revision

**Found by** independent testing of the fix for [changed etcd revisions](recovery-changes-revision-of-etcd-write.md), which introduced it.

**Symptom.** An isolated leader stores a put that it cannot commit. Its successor acknowledges another put of that key at the same etcd revision. Both other disks are lost, and the source
replays its put with that revision. A compare with the acknowledged revision then holds for another value.

**Cause.** The source took its uncommitted entries for acknowledged ones. The derivation from a donor or a kept checkpoint did so in release 0.4 too.

**Why the revision cannot stay.** Take a leader that stores a put at revision 3 and loses power. In one run the other voters have the put, and it is acknowledged. In another they lack it, and
acknowledge another value at revision 3. The disk of the source and the later compare are the same in both. Either the compare holds for the wrong value in the second run, or it fails in the first.
Only the failure is safe: it is the answer after any rewrite of the key, and the outcome of a write in a lost interval is unknown.

**Fix.** The entries are still replayed with the revisions of their own epoch, so a transaction that compares or reads one of them is kept. The reopening then gives each revision from the lost
interval a new one above it, in the same order (`namespace.renumberKeys`). It needs `FeatureLevelCorrectedApply`.

A waiter of `concurrency.Mutex` lists the keys up to its own former revision, and would miss a renumbered holder. The namespace therefore records the former revisions, and refuses such an upper bound as compacted.

| Other option | Why not |
| --- | --- |
| Only a leader that has kept running gives new revisions | It was the first attempt, and misses a restarted leader, its followers and its mirrors. |
| A durable record of the end of a leadership | It misses a replica that loses power before it notices. |
| A second fsync with the commit index before each response | It doubles the latency, and the source may be the replica that lacks that record. |
| New revisions only at the first compare | A read still shows another value at the acknowledged revision. |

**Cost.** A write that was acknowledged just before the loss, and that the source does not know as committed, changes its revision, as in release 0.4. A fenced source knows no write as committed.
The reopening of a namespace with such a write reads the metadata of all its keys twice, in one command.

**Tests.** `TestTailOfRestartedDeposedLeaderReusesNoEtcdRevision`, `TestRecoveryRenumbersOnlyUncommittedEtcdRevisions`, `TestEtcdRangeWithRenumberedUpperBoundIsCompacted`, and
`TestReopeningOfEarlierFeatureLevelRenumbersNoKey` for old logs.
