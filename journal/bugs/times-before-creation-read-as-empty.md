# Times before the creation of a cluster read as empty

**Symptom.** On a restored cluster, `scan --as-of` with a revision of the source cluster exited 0 without rows. An etcd watch from such a revision
continued without an error, so its client kept keys that the restore had discarded.

**Cause.** Floors start at 0, and first rise one retention window after the first cut. Until then every earlier time counted as retained.

**Options.** Only the last was built.

| Lower bound | Assessment |
| --- | --- |
| The positions of the first cut | A write can precede them, and an as-of read must not need the root. |
| The first revision of each cell | It changes the cell state's format. The bounds differ, so a scan as of one cell's first write could fail in another. |
| The clock of `cutline init` | If that clock is ahead, reads at current revisions fail as expired. |
| The clocks of the nodes | Revisions come from them. |

**Fix.** `init` stores the lowest cluster time at which a node can start in the directory, as `created_at`. Each node has a durable copy, so the check
needs no root. As-of reads, pins, cut lookups, watches and key histories below it fail as expired. Revision 0 (etcd's `start_revision` 1) names no time, and
still selects the first write.

A cluster that 33a7810 created has no `created_at`. Once all nodes are upgraded, the root records its first watermark minus 2 minutes, which is
how long the `init` of that release waited for it, or the time of an earlier pin (`TestClusterOfFirstReleaseGetsCreationTime`). The root also refuses new
pins below it, because a node with an older directory could otherwise create one that no node reads.

The watermark itself was tried first. The simulation then wrote before the first cut, and could not read as of those writes, so 14cca3b kept the 2 minutes, which read as empty.
The next release raises such an estimate to the watermark (`TestEstimatedCreationTimeIsRaisedToFirstWatermark`). A refusal is better than a guess: only a write that preceded the
end of `init` loses its as-of reads, and stays in cuts and in `history`. Asking every cell for its first write would keep those, but needs all cells and their oldest history.

**Limits.** A whole restore now [expires all earlier times](source-revision-is-valid-on-restored-cluster.md), those 2 minutes included. Without a restore, the empty state is the true one of the cluster.

**Tests.** `tests.TestTimesBeforeClusterCreationAreExpired` and `provision.TestCreationTimeIsLowestPossibleClusterTime`.
