# `recover` of a child hid the loss in its parent

- **Found by:** Independent testing of recovery at 7bd288b.
- **Symptom:** The command recovered both halves of a missed split, exited 6 without output, and then listed only the child.
- **Cause:** The plan included the other cells of a source, and the list of finished recoveries did not. The client waited for a cell that no poll
  named.
- **Fix:** The list includes the cells of the same source and recovery. The client returns its response together with a timeout, and the command
  prints it.
- **Cost:** The output can have cells outside the prefix.
- **Test:** `TestRecoveryOfChildKeepsItsKeysAndReportsParent`, `TestUnfinishedRecoveryReturnsItsGroups`.
