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

## A split after the merge

The root refused each later split, because its generation followed that of the merge. No replica then had all keys that the directory gave the left cell, so it had no source.

| Option | Result |
| --- | --- |
| The root counts the lost merge as an empty step | Not built. The first part would need no recovery, but applying a report of splits changes, which needs a feature level. |
| The cell omits the merge from its generation for good | Not built. Merges and recoveries compare that generation with the length of its list of splits. |
| The cell omits it only when it reports the splits, and a recovery then corrects its generation | Chosen. The first part, which had accepted writes that reached no cut, now refuses them until that recovery. |

A recorded child with absorbed keys has the generation of the directory, so the refusal had to include that case. It also stops its reports, which would prevent its recovery.
`TestCellThatSplitAfterLostMergeIsRecovered` has nine sequences of splits and merges.

## A second merge

The left cell may also have absorbed a later cell that was not recovered. If the replicas of that cell were deleted, it seemed to have a majority, and neither cell could be recovered.
If they were still frozen, it was recovered from them, and lost the writes that the left cell had acknowledged since. A simulation of the first case found the second.

Such a cell now counts as lost, with the left cell as its donor. A frozen replica on that node is fenced, which lets the new one start. The left cell is planned only once the other has a leader,
because its own recovery drops those keys. That takes a second command. No format changes.

`TestCellThatAbsorbedAnotherAfterLostMergeIsRecovered` has both cases.
