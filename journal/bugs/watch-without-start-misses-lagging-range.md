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

Independent testing of the first version found two regressions. Without a cut it started at 0, so a watch through an isolated node expired
instead of moving to another. And it withheld `created` from an etcd watch until all cells had answered, which blocked all later watches and
locks of that client for the whole partition.

**Cost.** A lagging range also delivers its writes since the cut. The watch expires once that range answers, if
those are collected. An earlier release rejects the token of an update with revision 0 as invalid.

**Tests.** `TestWatchWithoutStartHasWritesOfLaggingRange`, `TestWatchWithoutStartAnnouncesRevisionOnceLaggingRangeReturns`,
`TestWatchWithoutStartIsRefusedWithoutCut`, `TestEtcdWatchOfUnreachableCellStartsAtItsLastCutAndBlocksNoOther`. The checker's `feed_complete` no longer excepts lagging ranges.
