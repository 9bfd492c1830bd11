# A recovered root forgot the recoveries of cells

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** `recover` said that there was nothing to recover in a cell that had a lost interval.
- **Cause:** The list depended on a record in the directory, which the recovery of the root had lost.
- **Fix:** The list comes from the epochs and intervals of the replicas. The leader of a cell also reports its intervals whenever the directory lacks
  them.
- **Cost:** The source of such a recovery is not named.
- **Test:** `TestEarlierRecoveryIsListedWithoutLeaderOrDirectoryRecord`.
