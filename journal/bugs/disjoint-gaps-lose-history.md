# Replicas with disjoint gaps lose history

A replica filled its [gap](../deferred-history.md) only from a peer without one. A cell without such a peer gave up the gap of one voter, and the others
then replaced their files with those of that voter, even if they had the missing interval.

## Fixed: the last whole history was discarded

| Sequence | Cause | Fix | Test |
| --- | --- | --- | --- |
| Each of three voters falls behind the log in turn, before the first has filled its gap. | The third deferred what it had missed, like the others. | A replica without a gap defers nothing if its source has one. It may then exceed the disk share of its prefix. | `TestSuccessiveRestartsKeepHistory` |
| The only replica without a gap gets a transient I/O error, while it loads or runs. | It replaced its files with a copy from a peer that had a gap. | After an I/O error, a replica copies everything, and only from a peer without a gap. | `TestUnreadableReplicaKeepsLastCopyOfHistory` |

The first sequence lost a pin on three processes, with `--memory-budget 48MiB`, `--move-bandwidth 1MiB` and 80 MiB of writes during each outage.

## Fixed: the last whole history is lost

1. Follower B misses interval 1, and returns with that gap.
2. Follower C misses interval 2, and returns before B has filled its gap. Only the leader A has the whole history.
3. The disk of A is lost, and its replica is replaced.
4. C had the later gap, so it gave up interval 2. B then took the files of C, and deleted its own copy of interval 2.

Three rules replace the refusal of every source with a gap.

| Rule | Reason |
| --- | --- |
| After eight failed attempts, a replica accepts a source with a gap. | C keeps its files before its gap, and takes the later ones from B. A source without a gap stays preferred, because it needs no second copy. |
| A copy must narrow the gap, and the new gap must contain no file of the receiver. | The copy replaces the own files, which may be the last. The plan is checked before any file is fetched, and again before the manifest changes. |
| The leader gives up its gap only if that of every other replica includes it. | All gaps converge on their intersection, and only that is lost. A heartbeat reply has both ends of the gap for that. |

A manifest has one gap, which spans all missed intervals. If B misses intervals 1 and 3, and C misses 2, the gap of B includes that of C although B has interval 2.
A replica therefore reports only the part of its gap after its last file in it. In that case no copy narrows a gap, so both stay open until the retention has passed them. Each read goes to the replica that has
its interval, `status` warns, and nothing is given up. The same holds if the receiver has collected the chain at the start of its gap.

A planned move counted only whole histories, so it removed such a replica, and its interval was then `EXPIRED`. The leader now removes no replica that answers while none has the whole history
(`TestMoveKeepsLastCopyOfIntervalBetweenGaps`). A heartbeat has only the last missed interval, so it cannot show that another replica has everything that the removed one has.
Pins in both gaps, with a split between the outages, after them or after the loss of the leader, lost nothing in three seeds each.

| Other option | Why not |
| --- | --- |
| Never give up a gap while the gaps differ, and copy nothing | No loss either, but each interval would keep a single copy for as long as a pin needs it. |
| Insert only the missing files between the own ones | It repairs the case above too, and copies less. It needs a peer's progress and late versions at an earlier head, which no manifest has. |

Tests: `TestReplicasWithDisjointGapsFillEachOther` and `TestReplicaKeepsHistoryBetweenTwoMissedIntervals`. Both ended with `EXPIRED` before the fix.

An interval is now given up only if no replica has it. A majority had it once, so that takes a second lost disk before the successor of the first has the history. One corrupt file counts as a lost
disk here, because its replica discards all its files.

## Input and output errors

A replica with the last whole history fell behind, and two transient errors made its copy fail to link the local files. The retry then ignored those files, and replaced them by the checkpoint of a peer with a gap.
The first fix retried the local files for 30 failed copies, in case the file system had no hard links. A review found two faults in that limit. `LinkOrCopy` already copies such files, and the count included
every other failure, and each tick without a source. An error that lasted 30 s still lost the history (`TestLastingLinkFailureKeepsLastCopyOfHistory`).

There is now no limit. After a failed link, the replica tries a whole copy from a source without a gap, and then its own files again, in turn. With such a source it catches up although the error lasts
(`TestReplicaThatCannotLinkItsFilesCopiesWholeHistory`). Two cases remain open.

- If its files stay unreadable, the replica refuses every peer with a gap. In a simulation it still served nothing after 10 minutes, and recovered once the errors ended.
- By the code, the child of a split that fails to link the files of its ancestor copies from any peer. That was not reproduced.
