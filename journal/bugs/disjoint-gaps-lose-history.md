# Replicas with disjoint gaps lose history

A replica fills its [gap](../deferred-history.md) only from a peer without one. A cell without such a peer gives up the gap of one voter, and the others
then replace their files with those of that voter, even if they had the missing interval.

## Fixed: the last whole history was discarded

| Sequence | Cause | Fix | Test |
| --- | --- | --- | --- |
| Each of three voters falls behind the log in turn, before the first has filled its gap. | The third deferred what it had missed, like the others. | A replica without a gap defers nothing if its source has one. It may then exceed the disk share of its prefix. | `TestSuccessiveRestartsKeepHistory` |
| The only replica without a gap gets a transient I/O error, while it loads or runs. | It replaced its files with a copy from a peer that had a gap. | After an I/O error, a replica copies everything, and only from a peer without a gap. | `TestUnreadableReplicaKeepsLastCopyOfHistory` |

The first sequence lost a pin on three processes, with `--memory-budget 48MiB`, `--move-bandwidth 1MiB` and 80 MiB of writes during each outage.

## Open: the last whole history is lost

1. Follower B misses interval 1, and returns with that gap.
2. Follower C misses interval 2, and returns before B has filled its gap. Only the leader A has the whole history.
3. The disk of A is lost, and its replica is replaced.
4. C has the later gap, so it gives up interval 2. B then takes the files of C, and deletes its own copy of interval 2.

`TestKnownBugDisjointGapsLoseHistory` shows that. One corrupt file on A also loses the older history, because A then discards all its files.

C could fill its gap from B, whose gap ends before that of C starts, and `planGapCopy` already plans such a copy. The source would have to accept it, and the
leader would have to delay `AbandonGap` while it runs or waits for space.

## Input and output errors

A replica with the last whole history fell behind, and two transient errors made its copy fail to link the local files. The retry then ignored those files, and replaced them by the checkpoint of a peer with a gap.
The first fix retried the local files for 30 failed copies, in case the file system had no hard links. A review found two faults in that limit. `LinkOrCopy` already copies such files, and the count included
every other failure, and each tick without a source. An error that lasted 30 s still lost the history (`TestLastingLinkFailureKeepsLastCopyOfHistory`).

There is now no limit. After a failed link, the replica tries a whole copy from a source without a gap, and then its own files again, in turn. With such a source it catches up although the error lasts
(`TestReplicaThatCannotLinkItsFilesCopiesWholeHistory`). Two cases remain open.

- If its files stay unreadable, the replica refuses every peer with a gap. In a simulation it still served nothing after 10 minutes, and recovered once the errors ended.
- By the code, the child of a split that fails to link the files of its ancestor copies from any peer. That was not reproduced.
