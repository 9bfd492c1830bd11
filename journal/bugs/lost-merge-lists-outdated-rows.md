# A cell with a lost merge listed outdated rows

**Symptom.** `recover --root` loses a merge, and `--allow-empty` restarts only the right cell. The left cell then returns. This sequence had been
reasoned but not run, and was listed as a lag in cuts. Its first simulation also gave a wrong answer, in both seeds: a get returned the new value of a
key of the right cell, and a linearizable list that started in the left cell returned the value from before the recovery.

**Cause.** Routes select a cell by the first key of a request. A list or a batch of rows then continues to the end of that cell, which still had the
absorbed keys. The root refused the merge, and no mechanism removed those keys. `recover` left the cell alone, because it had a majority.

| Option | Result |
| --- | --- |
| After a recovery of the root, refuse to recover a cell without its lost predecessor | Not built. The lost root may also have changed the rules, so this must hold for every pair of cells. A region that will return would block the recovery of a destroyed one. |
| Fence the left cell | Not built. Its own keys would be left only in `fenced/`. |
| Let the left cell split the keys off by itself | Not built. It needs a new record in the root, and still a refusal until the split. |
| Refuse requests while the ranges overlap, and let `recover` treat the cell as lost | Chosen. The source of a recovery already drops the keys of cells that have newer replicas. No format or message changes. |

**Test.** `TestCellWithLostMergeListsNoOutdatedRowAndIsRecovered`.

**What remains.** If the left cell has split since the merge, no single replica has all the keys that the directory gives it, so it has no source.
`TestKnownBugCellThatSplitAfterLostMergeCannotBeRecovered` shows that outage, and that the list is still refused.
