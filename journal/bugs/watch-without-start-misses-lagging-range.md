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

Independent testing of the second version found three more, and a review a fourth:

| Symptom | Fix |
| --- | --- |
| An etcd watch failed at once with `ErrCompacted` if the partition was older than the retention, because healthy cells had collected the header revision. | After that expiry, the watch continues from the token of its first update, and restarts from it after each stall. The floor of the silent cell has not moved. A node that reaches no cell ends the stream instead, since its cut may be old. |
| Without a cut, the stream ended before `created`, and clientv3 repeated that request ahead of all others. | A node that is disconnected from a cell of the watch, but not from all cells, refuses only that watch. |
| An earlier release rejected the token of an update with revision 0. | Below `FeatureLevelCheckedState`, all ranges start at the lowest position, which needs no extension. Omitting it would announce revisions with gaps. |
| A clock error during the wait for a `start_revision` canceled the watch permanently. | It ends the stream, and the client resumes. |

Limiting the rewind to 3 s was rejected: it misses the writes of a cell that is further behind, without an error.

**Open.** An etcd client resumes from the header. No revision is both below all later writes of the silent cell and retained by the others, so
a stream that breaks before the first event of such a watch yields `ErrCompacted`. `TestKnownBugEtcdWatchWithoutStartResumesFromExpiredHeader` shows it.

**Cost.** A lagging range also delivers its writes since the cut. The watch expires once that range answers, if
those are collected. During an upgrade, it replays the outage for all ranges. An etcd watch with an expired header does not move to another node.

**Tests.** `TestWatchWithoutStartHasWritesOfLaggingRange`, `TestWatchWithoutStartAnnouncesRevisionOnceLaggingRangeReturns`,
`TestWatchWithoutStartIsRefusedWithoutCut`, `TestEtcdWatchOfUnreachableCellStartsAtItsLastCutAndBlocksNoOther`,
`TestEtcdWatchWithoutStartSurvivesPartitionLongerThanRetention`, `TestEtcdWatchWithoutCutIsRefusedAndBlocksNoOther`,
`TestWatchWithoutStartHasCommonStartDuringUpgrade`, `TestTransientClockErrorCancelsNoWatch`. The checker's `feed_complete` no longer excepts lagging ranges.
