# An etcd watch without a start failed with ErrCompacted in a long partition

**Found by** independent testing of the etcd API at e9bd1ab. Open for a stream that breaks before the first event.

**Symptom.** With a retention of 10 s and a region isolated for 35 s, a new watch of all regions ended at once with `ErrCompacted`. 7437957 created it at the current revision.

**Cause.** To [avoid blocking its stream](etcd-watch-of-unreachable-region-blocks-local-watches.md), such a watch started all cells at the last position of the silent one. The healthy cells had collected that revision.

**Fix.** After that expiry, the watch continues from the token of its first update, and restarts from it after each stall. The floor of the silent cell has not moved. A node that reaches no cell ends the
stream instead, since its cut may be old.

Limiting the rewind to 3 s was rejected: it misses the writes of a cell that is further behind, without an error.

**Cost.** A watch with an expired header does not move to another node.

**What remains.** An etcd client resumes from the header. No revision is both below all later writes of the silent cell and retained by the others, so
a stream that breaks before the first event of such a watch yields `ErrCompacted`.

**Tests.** `TestEtcdWatchWithoutStartSurvivesPartitionLongerThanRetention`. `TestKnownBugEtcdWatchWithoutStartResumesFromExpiredHeader` shows the open case.
