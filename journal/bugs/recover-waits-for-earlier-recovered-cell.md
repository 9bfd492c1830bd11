# `recover` waited for a cell of an earlier recovery

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** The command exited 6 without any interval, because a cell that had been recovered long before had no leader.
- **Cause:** Every recovered group without a leader counted as `starting`, and the client dropped its response at the timeout.
- **Fix:** A group is `starting` only in the first membership of its epoch, or while its interval is unknown. The command prints its groups at a
  timeout too.
- **Cost:** None.
- **Test:** `TestEarlierRecoveryIsListedWithoutLeaderOrDirectoryRecord`, `TestUnfinishedRecoveryReturnsItsGroups`.
