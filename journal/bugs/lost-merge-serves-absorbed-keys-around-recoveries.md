# A cell with a lost merge still served the absorbed keys in two cases

**Symptom.** `TestCellWithLostMergeListsNoOutdatedRowAndIsRecovered` failed in 2 of 200 seeds at b378fbb2, and in 1 of 300 on release 0.5. The reports named writes that later reads omitted.
Those writes were lost on purpose, by `--allow-empty`. The wrong answer was an earlier read that had returned them, which made the checker count them as survivors.

Both causes are gaps in the [first fix](lost-merge-lists-outdated-rows.md), and both new tests fail on 0.5 too. Quorum reads and follower commit have no part in them.

## During the recovery of the left cell

In seed 88, a list returned the overwritten value of an absorbed key. The refusal used `HasLostMerge`, which answers whether a cell still needs a recovery. It is false as soon as the directory has that recovery.
The source starts its epoch only once the root has saved the decision, 230 ms later in that seed, and has the absorbed rows until then. It served linearizable lists until the last other voter was fenced, and lists with a staleness bound throughout.
Writes had the same check.

**Fix.** `checkRecoveredKeys` refuses lists, transactions, writes and splits until the source has applied the last entry that starts its epoch. That includes the entries between its new membership and the split that drops the keys.

## After the return of the left cell

In seed 153, a scan as of a time returned the former rows of the absorbed cell. The first fix assumed that reads of history stay within the routes of a node. But a scan chooses its ranges once, on its origin,
and this one began 0.4 s after the lost regions restarted. Each page is then routed by its first key alone, and continued to the end of the replica.

**Fix.** `getServedRange` ends the keys of a replica at the first cell that the directory has in a later epoch. A page ends there, and its scan continues in that cell. A read of changes beyond it is refused, as after a split.

| Option | Result |
| --- | --- |
| Extend `HasLostMerge` | Not built. The planner uses it, and would take a cell whose recovery has begun for one that needs another. |
| Refuse all reads of history in such a cell | Not built. Its own keys would be unreadable in cuts and backups until an operator recovers it. |
| Plan a scan again when the directory changes | Not built. The origin may learn of the recovery last, and may run 0.5. |
| The replica limits each read by its own directory | Chosen. No format or message changes. |

**Tests.** `TestCellWithLostMergeListsNoOutdatedRowDuringItsRecovery`, `TestCellWithLostMergeServesNoHistoryOfAbsorbedKeys` and `directory.TestOmitRecoveredKeys`.
