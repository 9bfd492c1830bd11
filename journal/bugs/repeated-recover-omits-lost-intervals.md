# A repeated `recover` omitted lost intervals

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** After a split, no interval was listed for the keys of the child. A second recovery hid the interval of the first.
- **Cause:** The list came from the directory's record of the last recovery, which a child does not inherit.
- **Fix:** Every cell of a later epoch is listed, with all intervals that its replicas or the directory hold.
- **Cost:** The command can print several rows for one group.
- **Test:** `TestRepeatedRecoveryListsEveryIntervalAfterSplit`.
