# A slow watch never passed a large revision

- **Found by:** `TestFeedsPassRevisionAboveMessageLimit`, once, with the race detector on a busy machine. That run was not reproduced, so its cause is inferred.
  The simulation shows the same symptom on links of 1 MiB/s.
- **Symptom:** The watch delivered nothing of a large revision, and ended with "the watch has made no progress".
- **Cause:** The unit of progress was a part of 8 MiB. A call to a peer and the client's attempt both end after 4 s, and the next one started that part again.
- **Fix:** A small page ends after 1 MiB of a revision. A cursor starts with such pages, and cursors and polls return to them after a failure.
- **Cost:** A revision above 1 MiB can take several reads. The rounds of very many overlapping watches are as small, so those watches read such a revision by themselves.
- **Test:** `TestSlowWatchAdvancesThroughLargeRevision`.
