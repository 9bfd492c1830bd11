# A repeated `restore --resume` expired the history of its target

**Found by.** Independent testing of restores at 4437820. All cases came from [96eb51c](restore-succeeds-without-expiring-times.md).

**Symptoms.**

| Case | Result | Test |
| --- | --- | --- |
| `--resume` after clients had rewritten or deleted every restored row | The target's own times since the restore expired | `tests.TestResumedRestoreKeepsHistoryAfterRestoredRowsChange` |
| `--resume` after an unconfirmed attempt and a `restore --prefix` | Exit 0, although a node still answered the revisions of the source | `tests.TestResumedRestoreNeedsEveryNodeAfterRestoreOfPrefix` |
| A pin created while the restore began | Exit 0, although the revisions stayed valid | `bulk.TestRestoreReportsUnconfirmedExpiry` |
| A pin schedule in the target, even one that the restore had set | Exit 4 | `tests.TestPinScheduleDoesNotRefuseRestore` |
| `--resume` with a key group that the target refuses | The history had already expired | `tests.TestResumedRestoreWithRefusedKeyGroupKeepsHistory` |

**Cause.** The client inferred the state of the expiry: an earlier attempt from rows with a `source_revision`, and the effect of its own call from the list of pins.

**Fix.** The recorded `restored_at` decides. `--resume` never moves one that is above the time of the backup, and every attempt has all nodes confirm it (`checks_nodes`). After raising it,
the client reads it back, which shows a concurrent pin. Applying an entry is unchanged.

Because that bound is final, an attempt first checks the nodes and the pins of past times, and raises nothing if they refuse it. The attempt that succeeds then sets a current bound, which also ends
the etcd watches that had advanced on a node that was cut off. `--resume` sets the rules before it raises the bound. A restore without `--resume` has an empty target, and always raises it.

**Failed attempt.** The query first read the directory with `Sync`, which an isolated root replica answers. With `--allow-source-revisions`, the client then raised the bound again through another endpoint
(`tests.TestResumedRestoreThroughIsolatedRegionKeepsHistory`). The query now commits a restore time of -1, which changes nothing, and waits for the version that it returns.

**Cost.** Each attempt takes one more root entry and one more confirmation. Every `--resume` needs a majority of the root. Without the flag it also needs every node, and an endpoint that is later than c5dc526.
`tests.TestResumedRestoreExpiresTimesOnceAfterWriteOfClient` had required a repetition to succeed without a node; it now requires the refusal, and the history after a repetition with the flag.

**What remains.** The directory does not record which restore set the bound, or whether it was confirmed; that would need a feature level. So `--resume` keeps any bound above the backup. It may be that of an earlier
restore of a source that kept running (`tests.TestKnownBugResumedRestoreKeepsExpiryOfEarlierRestore`). Raising it in an empty cluster would fix that, but would expire the history of a target whose clients have deleted the restored rows, which has the same state.
By the code, it may also be that of an attempt that met a new pin of a time after the backup, or lost a node, between its check and its expiry.
