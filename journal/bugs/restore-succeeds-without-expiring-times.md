# A restore exited 0 although the revisions of its source stayed valid

**Found by.** Independent testing of restores at a0d31dd, for `--resume` and the node that is cut off. A review of the code found the pin and the clock.

**Symptom.** After the restore, `get --as-of` with a revision of the source exited 3, and `scan` returned no rows. That followed `--resume` once a client had written a key,
and any restore through a node that was cut off. c5dc526 only printed a message.

**Cause.** [The expiry](source-revision-is-valid-on-restored-cluster.md) was optional. A resumed restore skipped it in a cluster with keys. Unconfirmed nodes, a missing grant and an unfinished upgrade
became messages. A pin of a time, or a backup whose time was ahead of the target, lowered the bound without one.

**Fix.** A restore of all keys into another cluster sets nothing and writes no row until every node has confirmed a bound above the backup. It repeats the call until its timeout.
Each call raises the bound, so the last one also expires the etcd watches that had advanced on a node that missed the first. `--resume` first skipped the step if the bound was above the backup
and the cluster held a restored row. That [was wrong](repeated-resume-expires-history-after-rows-change.md); it now confirms such a bound.

**Options.** Expiring at each `--resume` is simpler, but a repetition on a live cluster would expire its history each time, and need every node. Refusing `--resume` in a cluster with keys
would leave no way to set the bound there. A dead node cannot be told from one that is cut off, so `--allow-source-revisions` lets the operator decide.

**Cost.** A restore needs that flag while a node is down, with a pin of a time, without `admin` on all keys, and before the upgrade is finished. `--resume` can expire the target's own times
while it holds keys; its cuts stay readable. A failure in the settings exits 6, because the expiry precedes them.

**Tests.** `tests.TestResumedRestoreExpiresTimesOnceAfterWriteOfClient`, `tests.TestRestoreWritesNoRowUntilEveryNodeHasExpiredTimes`, `tests.TestRestoreThatCannotExpireTimesIsRefused`.
