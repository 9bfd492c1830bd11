# A watch without a start missed writes to a lagging range

**Found by.** A review of the documented limits at 7bd288b.

**Symptom.** Writes were missing if the range was silent at the first update, and its time was over 2 s behind the node's. An etcd watch
without `start_revision` had the same gap.

**Cause.** The watch started at the node's time, and those writes got lower revisions.

**Fix.** Before the first update, each range that has not answered restarts at its position in the latest cut of the nearest root replica. That
position is committed, so all later writes are above it, whatever the clocks are. If no replica has a cut within 1 s, the watch is refused.
The other ranges lack their writes up to the node's time, so a scan at a lower revision would leave a gap. Updates therefore have
the revision 0 until all ranges have passed that time, and their tokens carry it.

An etcd client resumes from one revision, so all cells of its watch restart at the lowest of those positions, which is the header of `created`.

**Failed attempts.** Withholding the first update until each cell has answered: an isolated region could no longer start a watch that includes
remote keys, which failed `TestUnorderedWatchDeliversBothSidesOfPartition` and two more tests. Starting all ranges at the lowest position was
rejected without a try: it replays the whole outage for healthy cells, and expires if that exceeds their retention.

The first two versions caused these regressions:

- A watch [expired on an isolated node](watch-without-start-expires-on-isolated-node.md).
- An etcd watch [blocked the later ones of its client](etcd-watch-of-unreachable-region-blocks-local-watches.md), and then still did so [without a cut](etcd-local-watches-block-in-isolated-region-without-root-replica.md).
- An etcd watch [failed with `ErrCompacted`](etcd-watch-without-start-fails-as-compacted.md) in a long partition. One case is open.
- An earlier release [rejected the resume token](old-node-rejects-token-of-lagging-watch.md).

A review of the second version also found that a clock error during the wait for a `start_revision` canceled the watch permanently. It now ends the stream, and the client resumes.

**Cost.** A lagging range also delivers its writes since the cut. The watch expires once that range answers, if
those are collected.

**Tests.** `TestWatchWithoutStartHasWritesOfLaggingRange`, `TestWatchWithoutStartAnnouncesRevisionOnceLaggingRangeReturns`,
`TestTransientClockErrorCancelsNoWatch`. The checker's `feed_complete` no longer excepts lagging ranges.
